// Records in one circular buffer, which cannot fragment as a heap would. New ones go in at the head. One that
// reaches the tail goes round again, unless the ring is full and it is among the least worth keeping.
// Winning back a byte thus copies about ten, so a new record takes an erased one's gap if one has its size.
//
// A miss costs one read whatever the size, so what counts is a record's size times its age: how far back
// one must look to find its last few uses.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <optional>
#include <vector>

#include "store/disk/place_map.h"

namespace tidemark {

class RecordRing {
 public:
  // Of the caller's clock. It may wrap.
  using Time = uint32_t;
  static constexpr Time kOldest = Time{1} << 30;
  // For a record that is being read. It is taken, and is the first to go unless it is used again.
  static constexpr Time kUnknown = kOldest + 1;

  void set_time(Time now) { now_ = now; }
  // As in PlaceMap.
  void expect(Place place) const { slots_.expect(place); }
  // Empty if it is not there. Valid until the next change. A use halves the age.
  Bytes find(Place place, bool use);
  [[nodiscard]] bool contains(Place place) const;
  // As find(), without a use, and for a record that has been cut too.
  [[nodiscard]] Bytes find_start(Place place) const;
  // Asks the processor for its age, and for up to that many of its bytes.
  void prefetch(Place place, size_t most_bytes) const;
  // Keeps only its first bytes. It then counts as absent, except for find_start().
  void cut(Place place, size_t bytes);
  // Sets the age of a record that is there. A full ring refuses one that it would only evict.
  void offer(Place place, Bytes record, Time age);
  // Whether it would take such a record.
  bool wants(size_t record_bytes, Time age);
  // kUnknown if it is not there.
  [[nodiscard]] Time age(Place place) const;
  // Returns whether it is there. With kOldest it is the first to go.
  bool set_age(Place place, Time age);
  void erase(Place place);
  void resize(size_t bytes);
  [[nodiscard]] size_t bytes() const { return bytes_; }
  [[nodiscard]] size_t spare_bytes() const;

 private:
  struct [[gnu::packed]] Header {
    Place place;
    uint16_t size;  // 0 where the rest of the buffer is unused
    Time since;
  };

  struct Slot {
    uint32_t offset;
    uint16_t bytes;  // with the header
    bool cut;
  };

  // What a record takes of the buffer, given its size with the header.
  static size_t span(size_t bytes);
  [[nodiscard]] bool full() const { return bytes_ > capacity_ / 16 * 15; }
  [[nodiscard]] Bytes bytes_at(const Slot& slot) const;
  // Null if it has been cut.
  [[nodiscard]] const Slot* whole_slot(Place place) const;
  [[nodiscard]] Time age_of(const Slot& slot) const;
  void set_age(const Slot& slot, Time age);
  static uint64_t cost(Time age, size_t bytes);
  void review_cutoff();
  void insert(Place place, Bytes record, Time age, bool in_a_gap);
  std::optional<size_t> take_gap(size_t record_bytes);
  void put(size_t offset, const Header& header, const char* record);
  [[nodiscard]] size_t skip_for(size_t record_bytes) const;
  [[nodiscard]] bool has_room(size_t record_bytes) const;
  size_t append(const Header& header, const char* record);
  size_t pop(bool second_chance);

  std::unique_ptr<char[]> buffer_;  // NOLINT(*-avoid-c-arrays): a vector would touch all of it at once
  size_t capacity_ = 0;
  size_t bytes_ = 0;   // without erased records that the tail has not reached
  uint64_t head_ = 0;  // both count the bytes that have ever gone by
  uint64_t tail_ = 0;
  Time now_ = 0;
  uint64_t cutoff_ = 0;  // a record that costs this much is not worth keeping
  unsigned offers_until_review_ = 0;
  PlaceMap<Slot> slots_;
  // Where they start, counted as the tail is, by their span. Those that the tail has passed are gone.
  boost::unordered_flat_map<size_t, std::vector<uint64_t>> gaps_;
};

}  // namespace tidemark
