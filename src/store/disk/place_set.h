// A set of places, as a bitmap: 6 MB for a file of 200 GB.
#pragma once

#include <vector>

#include "page/ref.h"

namespace tidemark {

class PlaceSet {
 public:
  [[nodiscard]] bool contains(Place place) const { return (word(place / 64) >> place % 64 & 1) != 0; }
  void insert(Place first, uint64_t count = 1);
  void erase(Place first, uint64_t count = 1);
  void insert(const PlaceSet& other);
  void erase(const PlaceSet& other);

  [[nodiscard]] uint64_t size() const { return size_; }
  // One past the highest member.
  [[nodiscard]] Place end() const;
  // The first place at or after `from` that is not a member.
  [[nodiscard]] Place next_absent(Place from) const;

  // Calls visit(first, count) for each run of members, in order.
  template <class Visit>
  void for_each_run(const Visit& visit) const {
    for (Place first = next_present(0); first != kNone;) {
      const Place last = next_absent(first);
      visit(first, last - first);
      first = next_present(last);
    }
  }

  void write(std::string& out) const;
  static PlaceSet read(ByteReader& reader);

 private:
  static constexpr Place kNone = ~Place{0};
  [[nodiscard]] uint64_t word(size_t index) const { return index < words_.size() ? words_[index] : 0; }
  [[nodiscard]] Place next_present(Place from) const;
  void set_word(size_t index, uint64_t value);

  std::vector<uint64_t> words_;
  uint64_t size_ = 0;
};

}  // namespace tidemark
