// Encrypted files and their keys.
#include "fuzz/targets/specimen.h"
#include "replica/encrypted_file.h"
#include "replica/offline/offline.h"
#include "replica/offline/signed_file.h"
#include "support/sim_environment.h"

namespace tidemark::fuzz {
namespace {

const FileKey& file_key() {
  static const FileKey key = [] {
    SimEnvironment world;
    return FileKey::generate(world.random);
  }();
  return key;
}

std::string encrypted(Bytes backup, Bytes label = {}) {
  std::string file;
  FileEncrypter encrypter([&](Bytes bytes) { file += bytes; }, BodyFileKind::kBackup,
                          {&file_key().recipient(), 1}, label);
  encrypter.write(backup);
  encrypter.finish();
  return file;
}

void restore_encrypted(Bytes input) {
  SimEnvironment world;
  replace_file(world.disk, "/backup", input);
  BackupSource source("/backup");
  source.keys = {file_key()};
  const ReplicaOptions options{sim::kDataDirectory, sim::kStateDirectory, {.cache_bytes = 1 << 20}};
  restore_directory(world, options, source);
  TIDEMARK_CHECK(verify_directory(world, options).problems.empty());
}

// Without a key, as an archive's writer does.
void check_outside(Bytes input) {
  SimEnvironment world;
  replace_file(world.disk, "/backup", input);
  SignedFile(world.disk, "/backup", BodyFileKind::kBackup, SignedFile::kLabelOnly)
      .check([](uint64_t /*read*/) {});
}

Samples labelled_samples() {
  const std::string& backup = Specimen::get().backup;
  const BodyFileReader plain(
      [rest = Bytes(backup)](std::span<char> into) mutable {
        const size_t size = rest.copy(into.data(), into.size());
        rest.remove_prefix(size);
        return size;
      },
      BodyFileKind::kBackup);
  return {encrypted(backup, plain.header())};
}

}  // namespace

Targets encryption_targets() {
  return {
      {"encrypted_backup", {[] { return Samples{encrypted(Specimen::get().backup)}; }, restore_encrypted}},
      // Anyone can encrypt to a public key, so what is inside needs no less care.
      {"encrypted_content",
       {[] { return Samples{Specimen::get().backup}; },
        [](Bytes input) { restore_encrypted(encrypted(input)); }}},
      {"encrypted_label", {labelled_samples, check_outside}},
      {"file_key", {[] { return Samples{file_key().text()}; }, FileKey::parse}},
      {"public_file_key", {[] { return Samples{file_key().recipient().text()}; }, Recipient::parse}},
  };
}

}  // namespace tidemark::fuzz
