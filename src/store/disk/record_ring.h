// Records in one circular buffer, which cannot fragment as a heap would. New ones go in at the head. One that
// reaches the tail goes round again if it has been used or there is room, and is otherwise evicted.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>

#include "page/ref.h"

namespace tidemark {

class RecordRing {
 public:
  // Empty if it is not there. Valid until the next change.
  Bytes find(Place place, bool use);
  [[nodiscard]] bool contains(Place place) const { return slots_.contains(place); }
  void insert(Place place, Bytes record);
  // Once it is nearly full, it takes only that share of such records.
  void offer(Place place, Bytes record, double chance);
  void erase(Place place);
  void erase_if(const std::function<bool(Place)>& unwanted);
  void resize(size_t bytes);
  [[nodiscard]] size_t bytes() const { return bytes_; }
  [[nodiscard]] size_t spare_bytes() const;

 private:
  struct [[gnu::packed]] Header {
    Place place;
    uint16_t size;  // 0 where the rest of the buffer is unused
    uint8_t turns;  // that it may still go round
  };

  struct Slot {
    uint32_t offset;
    uint32_t bytes;  // with the header
  };

  [[nodiscard]] size_t skip_for(size_t record_bytes) const;
  [[nodiscard]] bool has_room(size_t record_bytes) const;
  size_t append(const Header& header, const char* record);
  size_t pop(bool second_chance);

  std::unique_ptr<char[]> buffer_;  // NOLINT(*-avoid-c-arrays): a vector would touch all of it at once
  size_t capacity_ = 0;
  double credit_ = 0;
  size_t bytes_ = 0;   // without erased records that the tail has not reached
  uint64_t head_ = 0;  // both count the bytes that have ever gone by
  uint64_t tail_ = 0;
  boost::unordered_flat_map<Place, Slot> slots_;
};

}  // namespace tidemark
