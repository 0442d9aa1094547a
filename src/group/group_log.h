// A member's term, vote and entries. Changes show at once, and reach the disk in order on another thread.
#pragma once

#include <algorithm>
#include <array>
#include <set>

#include "group/context.h"
#include "group/member_files.h"

namespace tidemark::group {

class GroupLog {
 public:
  // `on_synced` is called after each write, and when the disk has failed.
  GroupLog(const GroupContext& context, MemberFiles& files, Executor& writer,
           std::function<void()> on_synced);

  [[nodiscard]] const MemberState& state() const { return state_; }
  [[nodiscard]] Term term() const { return state_.term; }
  [[nodiscard]] const Base& base() const { return state_.base; }
  // Whether state() is on disk, apart from its base. Until then the member must say nothing.
  [[nodiscard]] bool promised() const { return promises_synced_ == promises_ && !failed_; }
  // Why the last write failed, or nothing.
  [[nodiscard]] const std::string& trouble() const { return trouble_; }
  // Whether that is for good, and not a full disk.
  [[nodiscard]] bool failed() const { return failed_; }
  // About how long the disk takes for a small write. A passing stall does not count.
  [[nodiscard]] Duration write_time() const { return std::ranges::min(write_times_); }
  [[nodiscard]] Instant write_timed_at() const { return write_timed_at_; }
  void promise(const std::function<void(MemberState&)>& change);
  // For a change that the member need not wait for.
  void note(const std::function<void(MemberState&)>& change);
  // Whether a term or a seat waits for its entries, so that they may use the room that is set aside.
  void note_urgent(bool urgent) { urgent_ = urgent; }

  [[nodiscard]] Index last() const { return base().index + entries_.size(); }
  [[nodiscard]] Index synced() const { return synced_; }
  // From the base to last().
  [[nodiscard]] Term term_at(Index index) const {
    return index == base().index ? base().term : at(index)->term;
  }
  [[nodiscard]] Version version_at(Index index) const {
    return index == base().index ? base().version : at(index)->version;
  }
  [[nodiscard]] Chain chain_at(Index index) const {
    return index == base().index ? base().chain : at(index)->chain;
  }
  [[nodiscard]] EntryId end() const { return {{term_at(last()), last()}, chain_at(last())}; }
  [[nodiscard]] const Config& config_at(Index index) const;
  [[nodiscard]] Base base_at(Index index) const;
  [[nodiscard]] const EntryPtr& at(Index index) const { return entries_.at(index - base().index - 1).entry; }
  [[nodiscard]] const Config& config() const { return config_at(last()); }
  [[nodiscard]] Index config_index() const { return configs_.empty() ? base().index : configs_.back(); }
  // Counted from some earlier entry, which stays the same.
  [[nodiscard]] uint64_t bytes_to(Index index) const;
  // Of the entries after the first, up to the second. Those that the base stands for have none.
  [[nodiscard]] uint64_t bytes_between(Index after, Index up_to) const {
    return up_to <= after ? 0 : bytes_to(up_to) - bytes_to(after);
  }
  // What those take of memory. A tiny one takes twice as much as it counts for on a disk or a link.
  [[nodiscard]] uint64_t memory_between(Index after, Index up_to) const {
    return up_to <= after ? 0 : memory_to(up_to) - memory_to(after);
  }
  // The entry that made this version, or the base. Nothing if neither did.
  [[nodiscard]] std::optional<Index> index_of(Version version) const;
  // Whether it has every entry that this stands for, or its own base does.
  [[nodiscard]] bool holds(const Base& base) const;
  // Whether it has that very entry. One from before its base cannot be checked, and passes.
  [[nodiscard]] bool has(const EntryId& entry) const;
  // Whether that entry is of its own last term, and yet not in this log.
  [[nodiscard]] bool misses_in_its_term(const EntryId& entry) const {
    return entry.place.term == term_at(last()) && !has(entry);
  }

  // Whether it has another entry at that place, so that the term had two primaries.
  [[nodiscard]] bool rivals(const EntryId& entry) const { return has({entry.place}) && !has(entry); }

  // For a primary, with an entry that it has made.
  void append(EntryPtr entry);
  // It replaces any entries from `index` on.
  void put(Index index, EntryPtr entry);
  // Lets go of the oldest entries up to `applied`, once those are a quarter beyond either limit.
  void trim(Index applied, uint64_t kept_bytes, uint64_t kept_memory);
  // It also lets go of a large one that every member has, since that takes memory beside the next.
  void note_everywhere(Index index) { everywhere_ = index; }
  // Entries give their room back only as whole files.
  void limit_files(uint64_t bytes);
  // About what trim() and the least limit on files would give back of the disk.
  [[nodiscard]] uint64_t returnable_bytes(Index applied, uint64_t kept_bytes) const;
  // The store has come to hold this. Later entries stay if they follow it.
  void move_to(const Base& base);

 private:
  struct Held {
    EntryPtr entry;
    uint64_t bytes_so_far = 0;
    uint64_t memory_so_far = 0;
  };

  [[nodiscard]] uint64_t memory_to(Index index) const;
  void add(EntryPtr entry);
  void drop_up_to(Index index);
  void write();
  void hand_to_writer(std::shared_ptr<MemberFiles::Change> change, uint64_t promises);

  const GroupContext& context_;
  MemberFiles& files_;
  Executor& writer_;
  const std::function<void()> on_synced_;

  MemberState state_;
  std::deque<Held> entries_;
  std::deque<Index> configs_;  // the entries that have one
  std::set<Index> large_;
  Index everywhere_ = 0;
  uint64_t base_bytes_ = 0;
  uint64_t base_memory_ = 0;
  uint64_t file_bytes_ = UINT64_MAX;
  bool squeezed_ = false;  // its files, and no entry has been written since

  bool urgent_ = false;
  bool state_changed_ = false;
  bool entries_dropped_ = false;
  uint64_t promises_ = 0;
  uint64_t promises_synced_ = 0;
  Index synced_ = 0;
  Index handed_ = 0;                       // to the writer
  std::array<Duration, 3> write_times_{};  // of the latest small ones
  Instant write_timed_at_;
  bool writing_ = false;
  bool failed_ = false;
  std::string trouble_;
};

}  // namespace tidemark::group
