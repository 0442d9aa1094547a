// How far each follower of a primary has shown, which is kept in a file. Thread-safe.
#pragma once

#include <map>
#include <mutex>

#include "base/evictions.h"
#include "history/voucher.h"
#include "io/environment.h"

namespace tidemark {

// How far a follower is known to have got. It survives restarts, a moment behind.
struct FollowerNote {
  uint64_t follower_id = 0;
  std::string name;
  Point shown;
  uint64_t restore_id = 0;
  uint64_t unix_ms = 0;  // when it last reported
  // As in FollowerProgress. A note that an earlier release made, or an inherited one, has none.
  std::optional<uint32_t> tag{};
  bool shown_to_it = false;  // since its last report
};

class FollowerNotes {
 public:
  static constexpr std::string_view kFile = "followers";
  // Leaves room below 2^53 for the ids that follow one that a follower reports.
  static constexpr uint64_t kHighestRestoreId = kVersionLimit - kVersionLimit / 4;

  // Starts empty if the file is missing or damaged.
  FollowerNotes(Environment environment, const Path& directory);

  void note(std::string_view name, const FollowerProgress& progress);
  // What an earlier primary's list says of a follower. It names a version, but no epoch. Only find() uses it.
  void inherit(FollowerNote note);
  // Its own note, or else its inherited one, or else the furthest with its name.
  std::optional<FollowerNote> find(const Challenge& challenge);
  std::vector<FollowerNote> all();
  // The newest version that any has shown, or 0.
  Version furthest();
  std::string encode();
  // Takes those of another's encode() that are further. Throws Error(kCorrupt).
  void merge(Bytes encoded);
  // If anything has changed. One call at a time.
  void save();

 private:
  void load();

  Environment environment_;
  Path path_;
  std::mutex mutex_;
  std::map<uint64_t, FollowerNote> notes_;
  std::map<uint64_t, FollowerNote> inherited_;
  Evictions<uint64_t> evictions_;
  bool changed_ = false;
};

}  // namespace tidemark
