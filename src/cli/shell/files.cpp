#include "cli/shell/files.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <set>

#include "base/attempt.h"
#include "history/root_key.h"
#include "io/environment.h"
#include "io/local_path.h"
#include "io/state_directory.h"
#include "replica/file_key.h"

namespace tidemark::cli {
namespace {

namespace fs = std::filesystem;

constexpr size_t kBlockBytes = size_t{1} << 20;
constexpr size_t kWriteBackBytes = size_t{8} << 20;

[[noreturn]] void fail_on_file(std::string_view action, const Path& path) {
  const int cause = errno;
  const bool is_full = cause == ENOSPC || cause == EDQUOT || cause == EFBIG;
  const bool is_wrong_path = cause == ENOENT || cause == EISDIR || cause == ENOTDIR || cause == EACCES;
  fail(is_full         ? Code::kNoSpace
       : is_wrong_path ? Code::kInvalid
                       : Code::kIo,
       "cannot {} {}: {}", action, path == "-" ? "standard output" : path.string(),
       std::generic_category().message(cause));
}

Path from_environment(const char* name) {
  const char* value = std::getenv(name);
  if (value == nullptr) return "";
  refuse_url(name, value);
  return value;
}

std::set<int>& inherited_descriptors() {
  static std::set<int> descriptors;
  return descriptors;
}

// The descriptor of this process that a path such as /dev/stdout or /dev/fd/3 stands for.
std::optional<int> descriptor_named_by(Path path) {
  if (!fs::exists(path)) return {};  // which also rules out a loop of links
  for (path = fs::absolute(path); fs::is_symlink(path); path = path.parent_path() / fs::read_symlink(path)) {
    std::error_code no_proc;
    if (fs::equivalent(path.parent_path(), "/proc/self/fd", no_proc)) return std::stoi(path.filename());
  }
  return {};
}

bool has_name(int descriptor, const Path& path) {
  struct stat opened{};
  struct stat named{};
  return fstat(descriptor, &opened) == 0 && lstat(path.c_str(), &named) == 0 &&
         opened.st_dev == named.st_dev && opened.st_ino == named.st_ino;
}

// Any other file that a command writes can be made again.
bool is_secret_key(const Path& path) {
  const auto text = attempt([&] { return read_small_file(path); });
  return text && (attempt([&] { FileKey::parse(*text); }) || attempt([&] { PrimaryKey::parse(*text); }) ||
                  attempt([&] { RootKey::parse(*text); }));
}

}  // namespace

void note_inherited_descriptors() {
  std::error_code no_proc;
  for (const auto& entry : fs::directory_iterator("/proc/self/fd", no_proc))
    inherited_descriptors().insert(std::stoi(entry.path().filename()));
  // One of them was the listing's own.
  std::erase_if(inherited_descriptors(), [](int descriptor) { return fcntl(descriptor, F_GETFD) < 0; });
}

void CloseStream::operator()(std::FILE* stream) const {
  if (stream != stdin && stream != stdout) std::fclose(stream);
}

InputFile::InputFile(const Path& path)
    : name_(path == "-" ? "standard input" : path.string()),
      stream_(path == "-" ? stdin : std::fopen(path.c_str(), "re")),
      block_(kBlockBytes, '\0') {
  if (!stream_) fail_on_file("read", name_);
  if (path != "-" && fs::is_regular_file(path)) size_ = fs::file_size(path);
}

Bytes InputFile::next_block() {
  const size_t count = std::fread(block_.data(), 1, block_.size(), stream_.get());
  if (std::ferror(stream_.get()) != 0) fail_on_file("read", name_);
  bytes_read_ += count;
  return {block_.data(), count};
}

std::optional<double> InputFile::fraction() const {
  if (size_ == 0) return {};
  return static_cast<double>(bytes_read_) / static_cast<double>(size_);
}

bool OutputFile::is_regular(const Path& path) {
  return path != "-" && !descriptor_named_by(path) && (!fs::exists(path) || fs::is_regular_file(path));
}

OutputFile::OutputFile(const Path& path, std::optional<uint64_t> resume_at)
    : path_(path), size_(resume_at.value_or(0)), kept_(resume_at.has_value()) {
  // A file behind a descriptor belongs to whoever opened it, and is written where that left off.
  const std::optional<int> given = path == "-" ? STDOUT_FILENO : descriptor_named_by(path);
  if (given > STDERR_FILENO && !inherited_descriptors().contains(*given))
    fail(Code::kInvalid, "cannot write {}: that descriptor was not passed to this command", path.string());
  if (!is_regular(path)) {
    if (resume_at) fail(Code::kInvalid, "{} is not a plain file: run again without --resume", path.string());
    stream_.reset(given == STDOUT_FILENO ? stdout
                  : given                ? fdopen(dup(*given), "w")
                                         : std::fopen(path.c_str(), "we"));
    if (!stream_) fail_on_file("write", path);
    return;
  }
  if (is_secret_key(path))
    fail(Code::kInvalid, "{} exists, and is a secret key; choose another name", path.string());
  path_ = fs::weakly_canonical(fs::absolute(path));
  partial_ = path_.string() + ".partial";
  const int descriptor =
      ::open(partial_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_NOFOLLOW | O_CLOEXEC, 0600);
  if (descriptor < 0) fail_on_file("write", partial_);
  stream_.reset(fdopen(descriptor, "a"));
  // Before the lock, its last holder may have given this file its final name.
  if ((flock(descriptor, LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) ||
      !has_name(descriptor, partial_)) {
    fail(Code::kInvalid, "another command is writing {}", path_.string());
  }
  fchmod(descriptor, 0600);  // in case it was there already; a USB disk may have no modes
  if (fs::file_size(partial_) < size_) {
    fail(Code::kInvalid, "{} is missing or cut short: run again without --resume", partial_.string());
  }
  if (ftruncate(descriptor, static_cast<off_t>(size_)) != 0) fail_on_file("write", partial_);
}

OutputFile::~OutputFile() {
  if (is_regular() && !kept_) ::unlink(partial_.c_str());
}

void OutputFile::write(Bytes bytes) {
  if (bytes.empty()) return;
  if (std::fwrite(bytes.data(), 1, bytes.size(), stream_.get()) != bytes.size()) fail_on_file("write", path_);
  const bool begins_block = (size_ + bytes.size()) / kWriteBackBytes > size_ / kWriteBackBytes;
  size_ += bytes.size();
  // Otherwise the disk sits idle until the next sync, which then waits for all of it.
  if (begins_block && is_regular()) sync_file_range(fileno(stream_.get()), 0, 0, SYNC_FILE_RANGE_WRITE);
}

void OutputFile::flush() {
  if (std::fflush(stream_.get()) != 0) fail_on_file("write", path_);
  // Standard output may be a file too, and only a sync reports a write that failed late.
  if (fdatasync(fileno(stream_.get())) == 0) return;
  const bool has_no_sync = errno == EINVAL || errno == EROFS;  // a pipe or a terminal, but a failed disk too
  struct stat status{};
  if (!has_no_sync || fstat(fileno(stream_.get()), &status) != 0 || S_ISREG(status.st_mode))
    fail_on_file("write", path_);
}

void OutputFile::keep() {
  flush();
  kept_ = true;
}

void OutputFile::finish() {
  keep();
  if (!is_regular()) return;
  Disk& disk = system_environment().disk;
  disk.rename(partial_, path_);
  disk.sync_directory(path_.parent_path());
}

std::string read_small_file(const Path& path) {
  InputFile file(path);
  const Bytes content = file.next_block();
  if (content.size() == kBlockBytes)
    fail(Code::kInvalid, "{} is too large: is it the right file?", file.name());
  return std::string(content);
}

std::string read_password(const Path& path) {
  if (path.empty()) return {};
  std::string password = read_small_file(path);
  if (password.starts_with(kByteOrderMark)) password.erase(0, kByteOrderMark.size());
  password.erase(password.find_last_not_of("\r\n") + 1);
  if (password.empty() || password.find_first_of(Bytes("\n\0", 2)) != Bytes::npos) {
    fail(Code::kInvalid, "{} must hold the password as one line of UTF-8", path.string());
  }
  return password;
}

void write_whole_file(const Path& path, Bytes content) {
  OutputFile file(path);
  file.write(content);
  file.finish();
}

Path temp_directory_or_default(const Path& given) {
  const Path chosen = given.empty() ? from_environment("TMPDIR") : given;
  return chosen.empty() ? "/var/tmp" : chosen;  // on a disk, unlike many a /tmp
}

Path state_directory_or_default(const Path& given) {
  if (!given.empty()) return given;
  if (Path usual = default_state_directory(); !usual.empty()) return usual;
  fail(Code::kInvalid, "HOME is not set: give --state-dir");
}

}  // namespace tidemark::cli
