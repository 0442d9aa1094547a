#include "replica/saved_keys.h"

#include <spdlog/spdlog.h>

#include "replica/node_files.h"

namespace tidemark {
namespace {

constexpr std::string_view kKeyListFile = "keys";
constexpr std::string_view kStagedKeyFile = "primary.key.next";
constexpr Envelope kKeyListEnvelope{"TIDEKEYS"};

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

KeyListPtr SavedKeys::read(const Path& file) const try {
  if (!disk_.exists(file)) return nullptr;
  const auto content = read_wrapped(disk_, file, kKeyListEnvelope);
  if (!content) fail(Code::kCorrupt, "it is damaged");
  const KeyListPtr list = KeyList::decode(*content);
  return list->database_key == database_key_ ? list : nullptr;
} catch (const Error& error) {
  if (error.code() == Code::kInvalid) throw;
  spdlog::error("the list of keys in {} cannot be read, and must come from its copy or a peer: {}",
                file.string(), error.what());
  return nullptr;
}

KeyListPtr SavedKeys::read() const {
  const KeyListPtr first = read(files_[0]);
  const KeyListPtr second = read(files_[1]);
  return supersedes(second, first) ? second : first;
}

KeyRing SavedKeys::ring_with(const KeyListPtr& given) const {
  KeyRing ring(database_key_, given);
  const KeyListPtr saved = read();
  if (saved && saved->root != ring.root() && !supersedes(given, saved)) {
    fail(Code::kInvalid,
         "{} names another root than this node's token or key: get one that was made since the root was "
         "replaced",
         files_[0].string());
  }
  ring.adopt(saved);
  return ring;
}

void SavedKeys::add(const KeyListPtr& list) const {
  const KeyListPtr saved = read();
  const KeyListPtr& later = supersedes(list, saved) ? list : saved;
  std::optional<Error> failure;
  for (const Path& file : files_) {
    try {
      if (rank_of(read(file)) == rank_of(later)) continue;
      disk_.make_directory(file.parent_path());
      replace_file(disk_, file, kKeyListEnvelope.wrap(later->encode()));
    } catch (const Error& error) {
      failure = error;
    }
  }
  if (failure) throw Error(*failure);
}

KeyListPtr key_list_in(Disk& disk, const Path& directory) {
  const auto content = read_wrapped(disk, directory / kKeyListFile, kKeyListEnvelope);
  if (!content) fail(Code::kInvalid, "{} has heard of no rotation", directory.string());
  return KeyList::decode(*content);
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
