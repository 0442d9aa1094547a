// A field as a pattern and some numbers: `HH-00042` is `HH-`, five digits, and 42.
// A pattern is sized text and a Slot's byte for each number, and then the rest of the text.
#pragma once

#include "transfer/pack/digits.h"

namespace tidemark::columns {

constexpr size_t kMostSlots = 12;
constexpr size_t kMostHeads = 4;  // parts of a key that are columns of their own
constexpr size_t kLongestPatterned = 127;
// No slot writes or spoils more.
constexpr size_t kMostSlotBytes = 48;

// How a number is written.
struct Slot {
  enum Kind : uint8_t {
    kInteger,   // with at least `width` digits
    kFraction,  // likewise, but numbers of different widths are not alike
    kLowerHex,
    kUpperHex,
    kTime,    // as in ISO 8601: `width` is kDateOnly, or the digits after the seconds, plus kSpaced
    kVarint,  // LEB128
    kFixed,   // of `width` bytes, little-endian
  };
  static constexpr uint8_t kDateOnly = 7;
  static constexpr uint8_t kSpaced = 8;  // it has a space for the T

  Kind kind = kInteger;
  uint8_t width = 0;

  [[nodiscard]] uint8_t byte() const { return kind << 5 | width; }
  // Throws Error(kCorrupt).
  static Slot of(uint8_t byte);
  // Names the series of its column that takes the numbers of a pattern's slot.
  [[nodiscard]] unsigned series(unsigned index) const { return index << 8 | (kind == kInteger ? 0 : byte()); }

  char* write(char* out, uint64_t number) const {
    if (kind > kUpperHex) return write_other(out, number);
    return kind <= kFraction
               ? write_number(out, number, Radix::kDecimal, width)
               : write_number(out, number, kind == kLowerHex ? Radix::kLowerHex : Radix::kUpperHex, width);
  }

 private:
  char* write_other(char* out, uint64_t number) const;
};

// What the numbers in a column's fields look like.
enum class Notation : uint8_t { kDecimal, kLowerHex, kUpperHex, kVarint, kFixed };

// kDecimal, unless the field has a word that can only be a hexadecimal number.
Notation notation_of_text(Bytes field);

// For the fields of one column.
class PatternFinder {
 public:
  explicit PatternFinder(Notation notation) : notation_(notation) {}

  // The result is valid until the next call.
  Bytes split(Bytes field);
  // Any further numbers stay in the pattern.
  void limit_slots(size_t most) { most_slots_ = most; }
  // Whether every field is one number, which number_of() gives, under one pattern.
  [[nodiscard]] bool is_binary() const { return notation_ >= Notation::kVarint; }
  [[nodiscard]] uint64_t number_of(Bytes field) const {
    if (notation_ == Notation::kVarint) return ByteReader(field).varint();
    return field.size() == 4 ? load_fixed<uint32_t>(field.data()) : load_fixed<uint64_t>(field.data());
  }
  [[nodiscard]] uint64_t number(size_t slot) const { return numbers_[slot]; }
  [[nodiscard]] size_t slots() const { return slots_; }

 private:
  struct Found {
    Slot slot;
    uint64_t number = 0;
    size_t size = 0;
  };

  void add(Bytes text, const Found& found);
  void split_text(Bytes& field);
  Found decimal_at(Bytes field, size_t at);

  Notation notation_;
  std::array<uint8_t, kMostSlots> padded_to_{};  // so that 042 and 942 have one pattern
  std::array<uint64_t, kMostSlots> numbers_{};
  size_t slots_ = 0;
  size_t most_slots_ = kMostSlots;
  std::array<char, kLongestPatterned + 2 * kMostSlots + 2> pattern_{};
  size_t size_ = 0;
  std::string long_pattern_;
};

// Calls `visit(text, slot)` for each slot, and returns the text after the last. Throws Error(kCorrupt).
Bytes for_each_slot(Bytes pattern, const auto& visit) {
  ByteReader reader(pattern);
  for (size_t left = reader.fixed<uint8_t>(); left > 0; --left) {
    const Bytes text = reader.take(reader.fixed<uint8_t>());
    visit(text, Slot::of(reader.fixed<uint8_t>()));
  }
  return reader.rest();
}

}  // namespace tidemark::columns
