#include "cli/shell/file_keys.h"

#include "cli/commands.h"
#include "cli/shell/files.h"
#include "replica/encrypted_file.h"

namespace tidemark::cli {
namespace {

template <class Key>
std::vector<Key> read_each_key(const std::vector<Path>& files) {
  std::vector<Key> keys;
  for (const Path& file : files) {
    const std::string text = read_small_file(file);
    try {
      keys.push_back(Key::parse(text));
    } catch (const Error& error) {
      fail(error.code(), "{}: {}", file.string(), error.what());
    }
  }
  return keys;
}

}  // namespace

std::vector<Recipient> read_recipients(const std::vector<Path>& files) {
  if (files.size() > kMostRecipients)
    fail(Code::kInvalid, "--encrypt-to may be given at most {} times", kMostRecipients);
  return read_each_key<Recipient>(files);
}

std::vector<FileKey> read_file_keys(const std::vector<Path>& files) { return read_each_key<FileKey>(files); }

void run_generate_key(const GenerateKeyCommand& command) {
  const Path& secret_path = command.output;
  const Path public_path = secret_path.string() + ".pub";
  if (!OutputFile::is_regular(secret_path))
    fail(Code::kInvalid, "a key is two files, so --output must be a new file's name");
  // The lock on the unfinished file keeps a second command out until this one has ended.
  OutputFile secret_file(secret_path);
  for (const Path& path : {secret_path, public_path}) {
    if (std::filesystem::exists(path)) {
      fail(Code::kInvalid, "{} exists, and files that were encrypted to it need it; choose another name",
           path.string());
    }
  }
  const FileKey key = FileKey::generate(system_environment().random);
  OutputFile public_file(public_path);
  secret_file.write(key.text());
  public_file.write(key.recipient().text());
  // First, so that there is never a public key whose secret is lost.
  secret_file.finish();
  public_file.finish();
  // The archiver may run as another user. A USB disk may have no modes.
  using std::filesystem::perms;
  std::error_code no_modes;
  std::filesystem::permissions(public_path, perms::group_read | perms::others_read,
                               std::filesystem::perm_options::add, no_modes);
  fmt::print(stderr,
             "Wrote the key {}. Give {} to --encrypt-to. Keep {} secret, and keep a copy: nothing else can "
             "decrypt those files.\n",
             to_hex(bytes_of(key.recipient().id())), public_path.string(), secret_path.string());
}

}  // namespace tidemark::cli
