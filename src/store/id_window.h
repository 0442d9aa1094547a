// The outcomes of the most recent commits that carried an id, at 16 bytes each. They lie in the order of
// their arrival, so the oldest is dropped for nothing and a version is a small step from the one before.
// Those of one hash bucket form a chain, from the newest back. journal/commit-ids.md has the arithmetic.
#pragma once

#include <boost/container/deque.hpp>
#include <deque>
#include <functional>
#include <vector>

#include "store/commit.h"
#include "store/id_reach.h"

namespace tidemark {

struct IdOutcome {
  enum class Kind : uint8_t {
    kCommitted,
    kConflict,
    kAnyOperations,  // committed, and saved by a release that kept no checksum
  };

  Kind kind = Kind::kCommitted;
  Version version = 0;      // that it made, or at which it met its conflict
  uint32_t operations = 0;  // their checksum
};

using IdOutcomes = std::vector<std::pair<CommitId, IdOutcome>>;

class IdWindow {
 public:
  static constexpr size_t kSlotBytes = 16;

  // An id takes one slot, or two if its version is 64 or more past that of the id before.
  explicit IdWindow(size_t slots);

  [[nodiscard]] std::optional<IdOutcome> find(const CommitId& id) const;
  // Appends the new slots to `stored`, if given.
  void add(const CommitId& id, const IdOutcome& outcome, std::string* stored = nullptr);
  // Makes that version newest() again, after ids of earlier ones.
  void return_to(Version version, std::string* stored);
  // Adds slots that were stored when newest() was `before`.
  void load(Version before, Bytes stored);
  // Visits what load() would add, with as much of each id as a slot keeps.
  static void read(Version before, Bytes stored,
                   const std::function<void(const CommitId&, const IdOutcome&)>& visit);
  // Gives all slots as they were stored, oldest first, `slots` at a time, each time with what load() needs.
  void store_again(size_t slots,
                   const std::function<void(Version before, Bytes stored, Version newest)>& take) const;
  // The same in steps, for the slots that it had at begin() and has not dropped since. First find_buckets()
  // until it returns true, and then store_next() until the slots that it gives are none.
  void begin(IdCursor& cursor) const;
  bool find_buckets(IdCursor& cursor, size_t slots) const;
  struct Stored {
    Version before = 0;
    std::string slots;
    Version highest = 0;
  };
  Stored store_next(IdCursor& cursor, size_t slots) const;
  void clear();

  [[nodiscard]] bool empty() const { return slots_.empty(); }
  [[nodiscard]] bool full() const { return slots_.size() == capacity_; }
  [[nodiscard]] size_t stored_bytes() const { return slots_.size() * kSlotBytes; }
  [[nodiscard]] size_t bytes() const {
    return stored_bytes() + heads_.size() * sizeof(uint32_t) + marks_.size() * sizeof(Version);
  }
  [[nodiscard]] Version newest() const { return newest_; }
  // No commit that was sent at this version or a later one has been dropped.
  [[nodiscard]] Version dropped_before() const { return dropped_before_; }

 private:
  static constexpr unsigned kLinkBits = 24;
  static constexpr unsigned kStepBits = 6;
  static constexpr uint32_t kGap = 3;  // a kind of slot that only holds a long step
  static constexpr uint64_t kMarkEvery = 256;

  struct Slot {
    uint64_t id;  // its first half, or a gap's step
    uint32_t operations;
    // How many slots back the bucket's previous id lies, or 0. When stored, the bits that choose the bucket.
    uint32_t link : kLinkBits;
    uint32_t step : kStepBits;  // from the version of the slot before
    uint32_t kind : 2;

    [[nodiscard]] Version advance() const { return kind == kGap ? id : step; }
  };
  static_assert(sizeof(Slot) == kSlotBytes);

  // A std::deque's blocks of 512 bytes would scatter over the heap in time, each keeping a page of it in use.
  using LargeBlocks = boost::container::deque_options_t<boost::container::block_size<8192>>;

  void push(Slot slot, std::string* stored = nullptr);
  void drop_oldest();
  [[nodiscard]] Version version_at(size_t index) const;
  [[nodiscard]] uint64_t next_number() const { return first_number_ + slots_.size(); }
  [[nodiscard]] size_t bucket(uint64_t bits) const { return bits & (heads_.size() - 1); }
  // How many slots back the newest id of a bucket lies, or 0.
  [[nodiscard]] uint32_t age_of_head(uint64_t bits) const;

  size_t capacity_;
  boost::container::deque<Slot, void, LargeBlocks> slots_;
  uint64_t first_number_ = 1;
  // For each bucket, the low bits of its newest slot's number. One so stale that it has wrapped around only
  // leads into another chain.
  std::vector<uint32_t> heads_;
  std::deque<Version> marks_;  // the version of each slot whose number is a multiple of kMarkEvery
  Version before_oldest_ = 0;
  Version newest_ = 0;
  Version dropped_before_ = 0;
};

}  // namespace tidemark
