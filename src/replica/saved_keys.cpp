#include "replica/saved_keys.h"

#include <spdlog/spdlog.h>

#include "replica/node_files.h"

namespace tidemark {
namespace {

constexpr std::string_view kKeyListFile = "keys";
constexpr std::string_view kStagedKeyFile = "primary.key.next";
constexpr Envelope kKeyListEnvelope{"TIDEKEYS"};

std::string encode_ring(const KeyRing& ring) {
  std::string out;
  put_sized(out, ring.list()->encode());
  for (const PublicKey& key : ring.unlisted()) put_fixed(out, key);
  return out;
}

KeyRing decode_ring(Bytes bytes) {
  ByteReader reader(bytes);
  const KeyListPtr list = KeyList::decode(reader.sized());
  std::vector<PublicKey> unlisted;
  while (!reader.done()) unlisted.push_back(reader.fixed<PublicKey>());
  KeyRing ring(list->database_key, list);
  ring.add_unlisted(unlisted);
  return ring;
}

std::optional<PrimaryKey> key_if_sound(Disk& disk, const Path& file) try {
  return disk.exists(file) ? std::optional(read_primary_key(disk, file)) : std::nullopt;
} catch (const Error& error) {
  if (error.code() != Code::kInvalid) throw;
  return std::nullopt;
}

}  // namespace

SavedKeys::SavedKeys(Disk& disk, const ReplicaOptions& options, const PublicKey& database_key)
    : disk_(disk),
      database_key_(database_key),
      files_(both_copies(disk, options, database_key, kKeyListFile)) {}

KeyRing SavedKeys::read(const Path& file) const try {
  if (!disk_.exists(file)) return KeyRing(database_key_);
  const auto content = read_wrapped(disk_, file, kKeyListEnvelope);
  if (!content) fail(Code::kCorrupt, "it is damaged");
  const KeyRing ring = decode_ring(*content);
  return ring.database_key() == database_key_ ? ring : KeyRing(database_key_);
} catch (const Error& error) {
  if (error.code() == Code::kInvalid) throw;
  spdlog::error("the list of keys in {} cannot be read, and must come from its copy or a peer: {}",
                file.string(), error.what());
  return KeyRing(database_key_);
}

KeyRing SavedKeys::ring() const {
  KeyRing ring = read(files_[0]);
  KeyRing copy = read(files_[1]);
  if (supersedes(ring.list(), copy.list())) std::swap(ring, copy);
  ring.adopt(copy.list());
  ring.add_unlisted(copy.unlisted());
  return ring;
}

KeyRing SavedKeys::ring_with(const KeyListPtr& given) const {
  const PublicKey root = KeyRing(database_key_, given).root();
  KeyRing saved = ring();
  if (!saved.adopt(given) && saved.list() && saved.root() != root) {
    fail(Code::kInvalid,
         "{} names another root than this node's token or key: get one that was made since the root was "
         "replaced",
         files_[0].string());
  }
  return saved;
}

void SavedKeys::add(const KeyListPtr& list) const {
  KeyRing later = ring();
  later.adopt(list);
  std::optional<Error> failure;
  for (const Path& file : files_) {
    try {
      if (rank_of(read(file).list()) == rank_of(later.list())) continue;
      disk_.make_directory(file.parent_path());
      replace_file(disk_, file, kKeyListEnvelope.wrap(encode_ring(later)));
    } catch (const Error& error) {
      failure = error;
    }
  }
  if (failure) throw Error(*failure);
}

KeyListPtr key_list_in(Disk& disk, const Path& directory) {
  const auto content = read_wrapped(disk, directory / kKeyListFile, kKeyListEnvelope);
  if (!content) fail(Code::kInvalid, "{} has heard of no rotation", directory.string());
  return decode_ring(*content).list();
}

void stage_primary_key(Disk& disk, const Path& directory, const PrimaryKey::Secret& secret) {
  replace_file(disk, directory / kStagedKeyFile, PrimaryKey(secret).text());
}

std::optional<PrimaryKey> current_primary_key(Disk& disk, const Path& directory, const PrimaryKey& key,
                                              const KeyRing& ring) {
  const KeyListPtr list = ring.list();
  if (!list) return key;
  const auto is_current = [&](const std::optional<PrimaryKey>& one) {
    return one && one->public_key() == list->current;
  };
  auto own = key_if_sound(disk, directory / kKeyFile);
  if (is_current(own)) return own;
  const auto found = is_current(key) ? key : key_if_sound(disk, directory / kStagedKeyFile);
  if (!is_current(found)) return std::nullopt;
  PrimaryKey current(found->secret(), list);
  // A directory without one is a follower's, until it is promoted or joins a group.
  if (!own || own->database_key() != list->database_key) return current;
  try {
    replace_file(disk, directory / kKeyFile, current.text());
    disk.remove(directory / kStagedKeyFile);
  } catch (const Error& error) {
    spdlog::error("{} still has the retired key, until the next start: {}", kKeyFile, error.what());
  }
  return current;
}

PrimaryKey require_current_key(Disk& disk, const ReplicaOptions& options, const PrimaryKey& key) {
  const SavedKeys saved(disk, options, key.database_key());
  const auto own = key_if_sound(disk, options.directory / kKeyFile);
  const bool own_is_later =
      own && own->database_key() == key.database_key() && supersedes(own->list(), key.list());
  KeyRing ring = saved.ring();
  ring.adopt(own_is_later ? own->list() : key.list());
  const auto current = current_primary_key(disk, options.directory, key, ring);
  if (!current)
    fail(Code::kInvalid, "this primary.key has been retired by a rotation; {}", kRetiredKeyRemedy);
  return *current;
}

}  // namespace tidemark
