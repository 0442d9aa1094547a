// A member's promises on disk: DIR/member, the entries in DIR/entries.*, and marks beside the witness that
// show when those are an old copy. One thread at a time.
//
// A write ends only when a mark of it is durable too. The two are synced side by side, so a power loss can
// leave the mark ahead, just as an old copy would. The mark therefore carries the entries, to put them back.
#pragma once

#include <array>
#include <deque>
#include <mutex>

#include "group/entry.h"
#include "history/witness_record.h"
#include "io/environment.h"
#include "io/reserve.h"
#include "status/group_status.h"
#include "store/disk/log.h"

namespace tidemark::group {

struct MemberState {
  uint64_t id = 0;  // of these files, and of their marks
  uint64_t group = 0;
  bool may_found = false;  // its data was a single primary's
  Term term = 0;
  RunId voted_for = 0;
  bool refilling = false;  // the store may lack commit ids, until a refill ends
  Base base;
  // These are saved at the file's end, where earlier releases have less.
  MemberId seat = 0;
  bool partial = false;  // as in Memory
  bool stood = false;    // for primary, in this term

  static auto fields(auto& v) {
    return std::tie(v.id, v.group, v.may_found, v.term, v.voted_for, v.refilling, v.base);
  }
};

class MemberFiles {
 public:
  // The caller has locked the directory. It only reads, and begin() must come before any write().
  MemberFiles(Environment environment, const Path& directory, const Path& witness, uint64_t segment_bytes);
  // Before its store is moved on by other means than entries, which bring no commit ids.
  static void note_refilling(Disk& disk, const Path& directory);
  // Removes them all, so that the directory is no member's any more.
  static void destroy(Disk& disk, const Path& directory, const Path& witness);

  // Whether any of them shows that it was in a group.
  [[nodiscard]] bool was_member() const { return was_member_; }
  // Why they may lack a promise that the member has made, or nothing.
  [[nodiscard]] const std::string& doubt() const { return doubt_; }
  // Why entries that were synced in this directory cannot be read, or nothing.
  [[nodiscard]] const std::string& damage() const { return damage_; }
  // The last unbroken run of entries beyond damage, or nothing if the very last cannot be read.
  [[nodiscard]] std::vector<EntryPtr> entries_past_damage();
  // As they were found, whether or not they are trusted. Any thread may ask.
  [[nodiscard]] const LastSynced& last_found() const { return last_found_; }
  // As found, and after each write. Any thread may ask.
  [[nodiscard]] EntriesEnd synced_end() const;
  // By the last entry that has one.
  [[nodiscard]] const Config& config() const;
  // For a reason that the files do not show.
  void distrust(std::string why);

  // With a doubt, it has no seat and no entries, but only in memory: the files stay as they are until
  // a write says that a refill has come. One that `may_found` a group replaces them at
  // once.
  void begin(bool may_found);
  // Whether state() is the files'. Until then the member counts toward no majority.
  [[nodiscard]] bool settled() const { return log_.has_value(); }

  // As found. The entries follow the base.
  [[nodiscard]] const MemberState& state() const { return saved_.state; }
  std::vector<EntryPtr> take_entries() { return std::exchange(found_, {}); }

  struct Change {
    std::optional<MemberState> state;
    bool drop_entries = false;  // even those past the new base
    Index first = 0;            // entries from here on are replaced, if there are new ones
    std::vector<EntryPtr> entries;
    uint64_t file_bytes = UINT64_MAX;  // if less than usual, for a short disk
    bool urgent = false;               // a vote or a seat waits for the entries
  };
  // Durably. It can be repeated after kNoSpace. On a full disk, one that is urgent or has no entries uses
  // room that was set aside.
  void write(const Change& change);
  // After a write. Leaves nothing of the entries up to the base in any of its files.
  void erase_old_entries();
  // What the entries' files take of the disk. Any thread may ask.
  [[nodiscard]] uint64_t entry_bytes() const { return entry_bytes_; }
  // How many bytes of urgent entries a full disk can take. Any thread may ask.
  [[nodiscard]] uint64_t most_urgent_bytes() const { return reserved_bytes() / 2; }

 private:
  struct Saved {
    MemberState state;
    uint64_t sequence = 0;
    uint32_t salt = 0;
    LogOffset log_start = 0;
    std::optional<Version> unused;  // release 0.3.0 saved one here

    static auto fields(auto& v) { return std::tie(v.state, v.sequence, v.salt, v.log_start); }
    // In place of the first, release 0.3.0 saved that it was a clone.
    static auto added_fields(auto& v) {
      return std::tie(v.state.partial, v.unused, v.state.seat, v.state.stood, v.state.base.chain);
    }
  };
  struct Mark {
    uint64_t id = 0;
    uint64_t sequence = 0;
    LogOffset log_end = 0;
  };
  struct Record {
    LogOffset offset = 0;
    std::string bytes;

    static auto fields(auto& v) { return std::tie(v.offset, v.bytes); }
  };
  struct LiveMark {
    Mark mark;
    std::vector<Record> records;  // none if they were synced before it

    static auto fields(auto& v) { return std::tie(v.mark.id, v.mark.sequence, v.mark.log_end, v.records); }
  };

  // Throws kCorrupt, in words, unless they hold every promise that this member has made.
  void load();
  [[nodiscard]] MemberId id_without_a_log();
  void replace_old_files();
  // The writes of a start, which can wait for room until the first promise.
  void finish_start();
  void write_once(const Change& change);
  bool give_room_to(const Change& change, int tries);
  void fill_reserves();
  void save_state();
  void note_synced(LogOffset end);
  void take_record(LogOffset offset, Bytes record);
  [[nodiscard]] std::vector<LiveMark> read_live_marks() const;
  void sync_with_mark(std::vector<Record> records);
  [[nodiscard]] Mark mark() const { return {saved_.state.id, saved_.sequence, log_->end()}; }
  [[nodiscard]] uint64_t most_carried_bytes() const { return segment_bytes_ / 32; }
  [[nodiscard]] uint64_t reserved_bytes() const { return std::max<uint64_t>(segment_bytes_ / 8, 64 << 10); }

  Environment environment_;
  Path directory_;
  std::array<Path, 4> mark_paths_;
  uint64_t segment_bytes_;
  Reserve reserve_;
  Reserve marks_reserve_;
  Health health_;
  Saved saved_;
  std::optional<Log> log_;
  std::deque<LogOffset> offsets_;  // of the entries after the base
  std::vector<EntryPtr> found_;
  LastSynced last_found_;
  std::deque<std::string> carried_;  // records that only the live marks have so far
  LogOffset marked_end_ = 0;         // the furthest that a mark of this member names
  std::atomic<uint64_t> entry_bytes_ = 0;
  mutable std::mutex synced_mutex_;
  EntriesEnd synced_end_;
  bool was_member_ = false;
  bool started_ = false;
  std::string doubt_;
  std::string damage_;
  // They take turns, the first next, so that a torn one leaves the one before.
  std::array<std::unique_ptr<File>, 2> live_marks_;
};

}  // namespace tidemark::group
