// What a primary knows of its followers: how far each has shown, which is kept in a file, and what each
// holds now, which is not. Thread-safe.
#pragma once

#include <map>
#include <mutex>

#include "base/evictions.h"
#include "replica/primary/primary.h"

namespace tidemark {

class FollowerNotes {
 public:
  static constexpr std::string_view kFile = "followers";
  // Leaves room below 2^53 for the ids that follow one that a follower reports.
  static constexpr uint64_t kHighestRestoreId = kVersionLimit - kVersionLimit / 4;

  // Starts empty if the file is missing or damaged. `quorum` is the N of --sync-followers.
  FollowerNotes(Environment environment, const Path& directory, unsigned quorum);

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

  // Returns the newest version that a quorum has held, if this report raises it.
  std::optional<Version> count(std::string_view name, uint64_t follower_id, Version held);
  // For a follower that has restarted, perhaps empty and with a new id: what it held no longer counts.
  void discount(const Challenge& challenge, Version current);
  void recount();

 private:
  struct Confirmed {
    uint64_t follower_id = 0;
    std::string name;
    Version held = 0;
  };

  void load();

  Environment environment_;
  Path path_;
  unsigned quorum_;
  std::mutex mutex_;
  std::map<uint64_t, FollowerNote> notes_;
  std::map<uint64_t, FollowerNote> inherited_;
  Evictions<uint64_t> evictions_;
  bool changed_ = false;
  std::vector<Confirmed> leaders_;  // the furthest `quorum_` of them, in descending order
  Version quorum_held_ = 0;
  // Up to this version, two ids with one name may be one follower, before and after it lost its witness.
  Version last_newcomer_at_ = 0;
};

}  // namespace tidemark
