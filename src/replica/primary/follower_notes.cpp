#include "replica/primary/follower_notes.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "replica/known_fleet.h"

namespace tidemark {
namespace {

constexpr Envelope kEnvelope{"TIDEFOLL", 2, 1};
// In place of a first id, which is never 0. Each note then ends with its tag.
constexpr uint64_t kHasTags = 0;
constexpr size_t kLongestName = 256;

}  // namespace

FollowerNotes::FollowerNotes(Environment environment, const Path& directory)
    : environment_(environment), path_(directory / kFile) {
  try {
    if (environment.disk.exists(path_)) load();
  } catch (const Error& error) {
    if (error.code() == Code::kInvalid) throw;
    spdlog::warn("forgot how far each follower got, because {} cannot be read: {}", path_.string(),
                 error.what());
  }
}

void FollowerNotes::note(std::string_view name, const FollowerProgress& progress) {
  const std::lock_guard lock(mutex_);
  if (notes_.size() >= kMostKnownFollowers && !notes_.contains(progress.follower_id)) {
    notes_.erase(evictions_.next(notes_, &FollowerNote::unix_ms));
  }
  FollowerNote& note = notes_[progress.follower_id];
  note.follower_id = progress.follower_id;
  note.name = name.substr(0, kLongestName);
  note.unix_ms = environment_.clock.unix_micros() / 1000;
  // A follower that has seen its note goes on below that restore id only if the note is forged.
  const bool disowned = std::exchange(note.shown_to_it, false) && progress.restore_id < note.restore_id;
  const auto order =
      std::tie(progress.restore_id, progress.held.version) <=> std::tie(note.restore_id, note.shown.version);
  if (!disowned && (order < 0 || (order == 0 && note.tag == progress.tag))) return;
  note.tag = progress.tag;
  note.shown = progress.held;
  note.restore_id = progress.restore_id;
  changed_ = true;
}

void FollowerNotes::inherit(FollowerNote note) {
  if (note.shown.none() || note.restore_id >= kHighestRestoreId) return;
  const std::lock_guard lock(mutex_);
  inherited_.emplace(note.follower_id, std::move(note));
}

std::optional<FollowerNote> FollowerNotes::find(const Challenge& challenge) {
  const std::lock_guard lock(mutex_);
  if (const auto own = notes_.find(challenge.follower_id); own != notes_.end()) {
    own->second.shown_to_it = true;
    return own->second;
  }
  if (const auto own = inherited_.find(challenge.follower_id); own != inherited_.end()) return own->second;
  std::optional<FollowerNote> furthest;
  for (const auto& [id, note] : notes_) {
    if (note.name == challenge.name && (!furthest || note.shown.version > furthest->shown.version)) {
      furthest = note;
    }
  }
  return furthest;
}

std::vector<FollowerNote> FollowerNotes::all() {
  const std::lock_guard lock(mutex_);
  std::vector<FollowerNote> all;
  all.reserve(notes_.size());
  for (const auto& [id, note] : notes_) all.push_back(note);
  return all;
}

Version FollowerNotes::furthest() {
  const std::lock_guard lock(mutex_);
  Version furthest = 0;
  for (const auto& [id, note] : notes_) furthest = std::max(furthest, note.shown.version);
  return furthest;
}

std::string FollowerNotes::encode() {
  std::string out;
  put_fixed(out, kHasTags);
  for (const FollowerNote& note : all()) {
    put_fixed(out, note.follower_id);
    put_sized(out, note.name);
    put_fixed(out, note.shown);
    put_varint(out, note.restore_id);
    put_varint(out, note.unix_ms);
    put_varint(out, note.tag ? uint64_t{*note.tag} + 1 : 0);
  }
  return out;
}

void FollowerNotes::save() {
  if (const std::lock_guard lock(mutex_); !std::exchange(changed_, false)) return;
  try {
    replace_file(environment_.disk, path_, kEnvelope.wrap(encode()));
  } catch (const Error&) {
    const std::lock_guard lock(mutex_);
    changed_ = true;
    throw;
  }
}

void FollowerNotes::load() {
  const auto content = read_wrapped(environment_.disk, path_, kEnvelope);
  if (!content) fail(Code::kCorrupt, "it is damaged");
  merge(*content);
  changed_ = false;
}

void FollowerNotes::merge(Bytes encoded) {
  const std::lock_guard lock(mutex_);
  const bool has_tags = encoded.starts_with(bytes_of(kHasTags));
  for (ByteReader reader(encoded.substr(has_tags ? sizeof(kHasTags) : 0)); !reader.done();) {
    FollowerNote note{reader.fixed<uint64_t>(), std::string(reader.sized()), reader.fixed<Point>(),
                      reader.varint(), reader.varint()};
    if (const uint64_t tag = has_tags ? reader.varint() : 0; tag != 0) note.tag = tag - 1;
    if (notes_.size() >= kMostKnownFollowers && !notes_.contains(note.follower_id)) continue;
    FollowerNote& held = notes_[note.follower_id];
    if (std::tie(note.restore_id, note.shown.version) <= std::tie(held.restore_id, held.shown.version))
      continue;
    held = std::move(note);
    changed_ = true;
  }
}

}  // namespace tidemark
