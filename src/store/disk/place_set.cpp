#include "store/disk/place_set.h"

#include <bit>

namespace tidemark {

void PlaceSet::set_word(size_t index, uint64_t value) {
  if (value == word(index)) return;
  if (index >= words_.size()) words_.resize(index + 1);
  size_ += std::popcount(value) - std::popcount(words_[index]);
  words_[index] = value;
}

void PlaceSet::insert(Place first, uint64_t count) {
  for (Place place = first; place < first + count; ++place) {
    set_word(place / 64, word(place / 64) | uint64_t{1} << place % 64);
  }
}

void PlaceSet::erase(Place first, uint64_t count) {
  for (Place place = first; place < first + count; ++place) {
    set_word(place / 64, word(place / 64) & ~(uint64_t{1} << place % 64));
  }
}

void PlaceSet::insert(const PlaceSet& other) {
  for (size_t i = 0; i < other.words_.size(); ++i) set_word(i, word(i) | other.words_[i]);
}

void PlaceSet::erase(const PlaceSet& other) {
  for (size_t i = 0; i < other.words_.size(); ++i) set_word(i, word(i) & ~other.words_[i]);
}

Place PlaceSet::end() const {
  for (size_t i = words_.size(); i-- > 0;) {
    if (words_[i] != 0) return i * 64 + std::bit_width(words_[i]);
  }
  return 0;
}

Place PlaceSet::next_absent(Place from) const {
  for (;; from = (from / 64 + 1) * 64) {
    if (const uint64_t absent = ~word(from / 64) >> from % 64; absent != 0)
      return from + std::countr_zero(absent);
  }
}

Place PlaceSet::next_present(Place from) const {
  for (; from / 64 < words_.size(); from = (from / 64 + 1) * 64) {
    if (const uint64_t present = words_[from / 64] >> from % 64; present != 0)
      return from + std::countr_zero(present);
  }
  return kNone;
}

void PlaceSet::write(std::string& out) const {
  const size_t words = (end() + 63) / 64;
  put_varint(out, words);
  for (size_t i = 0; i < words; ++i) put_fixed(out, words_[i]);
}

PlaceSet PlaceSet::read(ByteReader& reader) {
  PlaceSet set;
  for (uint64_t i = 0, words = reader.varint(); i < words; ++i) set.set_word(i, reader.fixed<uint64_t>());
  return set;
}

}  // namespace tidemark
