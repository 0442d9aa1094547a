#include "transfer/pack/columns/pattern.h"

#include <chrono>
#include <optional>

#include "transfer/pack/columns/coder.h"

namespace tidemark::columns {
namespace {

constexpr size_t kMostDecimalDigits = 18;
constexpr size_t kMostHexDigits = 16;
constexpr size_t kFewestHexDigits = 4;
constexpr uint64_t kSecondsPerDay = 86'400;
constexpr std::array<uint32_t, 7> kTicksPerSecond{1, 10, 100, 1000, 10'000, 100'000, 1'000'000};
constexpr std::chrono::sys_days kFirstDay{std::chrono::year(0) / 1 / 1};
constexpr uint64_t kDays = (std::chrono::sys_days{std::chrono::year(10'000) / 1 / 1} - kFirstDay).count();

enum Letter : uint8_t { kDigit = 1, kLowerDigit = 2, kUpperDigit = 4, kOtherLetter = 8 };

constexpr auto kLetters = [] {
  std::array<uint8_t, 256> letters{};
  for (size_t byte = '0'; byte <= '9'; ++byte) letters[byte] = kDigit;
  for (size_t i = 0; i < 26; ++i) {
    letters['a' + i] = i < 6 ? kLowerDigit : kOtherLetter;
    letters['A' + i] = i < 6 ? kUpperDigit : kOtherLetter;
  }
  return letters;
}();

bool is_digit(char byte) { return byte >= '0' && byte <= '9'; }

// The size of the word at the front, and the kinds of its letters.
std::pair<size_t, unsigned> word_at(Bytes text) {
  size_t size = 0;
  unsigned kinds = 0;
  for (; size < text.size() && kLetters[static_cast<uint8_t>(text[size])] != 0; ++size)
    kinds |= kLetters[static_cast<uint8_t>(text[size])];
  return {size, kinds};
}

uint64_t hex_value(Bytes digits) {
  uint64_t number = 0;
  for (const char digit : digits) number = number << 4 | ((digit & 15) + 9 * (digit >> 6));
  return number;
}

// 100 or more if they are not digits.
unsigned two_digits(Bytes text, size_t at) {
  return is_digit(text[at]) && is_digit(text[at + 1]) ? (text[at] - '0') * 10 + text[at + 1] - '0' : 100;
}

std::optional<uint64_t> day_at(Bytes text) {
  if (text.size() < 10 || text[4] != '-' || text[7] != '-') return std::nullopt;
  const unsigned century = two_digits(text, 0);
  const unsigned year = two_digits(text, 2);
  const std::chrono::year_month_day date{std::chrono::year(static_cast<int>(100 * century + year)),
                                         std::chrono::month(two_digits(text, 5)),
                                         std::chrono::day(two_digits(text, 8))};
  if (century >= 100 || year >= 100 || !date.ok()) return std::nullopt;
  return (std::chrono::sys_days(date) - kFirstDay).count();
}

// Just after a date.
std::optional<uint64_t> second_at(Bytes text) {
  if (text.size() < 9 || (text[0] != 'T' && text[0] != ' ') || text[3] != ':' || text[6] != ':')
    return std::nullopt;
  const std::array parts{two_digits(text, 1), two_digits(text, 4), two_digits(text, 7)};
  if (parts[0] >= 24 || parts[1] >= 60 || parts[2] >= 60) return std::nullopt;
  return (parts[0] * 60 + parts[1]) * 60 + parts[2];
}

char* write_two(char* out, char before, unsigned number) {
  out[0] = before;
  out[1] = static_cast<char>('0' + number / 10);
  out[2] = static_cast<char>('0' + number % 10);
  return out + 3;
}

char* write_day(char* out, uint64_t day) {
  const std::chrono::year_month_day date(kFirstDay + std::chrono::days(day % kDays));
  out = write_up_to_eight(out, static_cast<uint64_t>(int{date.year()}), Radix::kDecimal, 4);
  return write_two(write_two(out, '-', unsigned{date.month()}), '-', unsigned{date.day()});
}

char* write_time(char* out, uint64_t number, uint8_t width) {
  const unsigned digits = width % Slot::kSpaced;
  if (digits == Slot::kDateOnly) return write_day(out, number);
  const uint64_t seconds = number / kTicksPerSecond[digits];
  const auto second = static_cast<unsigned>(seconds % kSecondsPerDay);
  out =
      write_two(write_day(out, seconds / kSecondsPerDay), width >= Slot::kSpaced ? ' ' : 'T', second / 3600);
  out = write_two(write_two(out, ':', second / 60 % 60), ':', second % 60);
  if (digits == 0) return out;
  *out = '.';
  return write_up_to_eight(out + 1, number - seconds * kTicksPerSecond[digits], Radix::kDecimal, digits);
}

}  // namespace

Slot Slot::of(uint8_t byte) {
  const Slot slot{static_cast<Kind>(byte >> 5), static_cast<uint8_t>(byte & 31)};
  if (slot.kind > kFixed || (slot.kind == kFixed && slot.width > 8) ||
      (slot.kind <= kUpperHex && slot.width == 0))
    malformed();
  return slot;
}

char* Slot::write_other(char* out, uint64_t number) const {
  if (kind == kTime) return write_time(out, number, width);
  if (kind == kFixed) return store_fixed(out, number), out + width;
  for (; number >= 0x80; number >>= 7) *out++ = static_cast<char>(number | 0x80);
  *out = static_cast<char>(number);
  return out + 1;
}

Notation notation_of_text(Bytes field) {
  while (!field.empty()) {
    const auto [size, kinds] = word_at(field);
    if (size >= kFewestHexDigits && kinds == (kDigit | kLowerDigit)) return Notation::kLowerHex;
    if (size >= kFewestHexDigits && kinds == (kDigit | kUpperDigit)) return Notation::kUpperHex;
    field.remove_prefix(std::max<size_t>(size, 1));
  }
  return Notation::kDecimal;
}

void PatternFinder::add(Bytes text, const Found& found) {
  pattern_[size_++] = static_cast<char>(text.size());
  for (const char byte : text) pattern_[size_++] = byte;
  pattern_[size_++] = static_cast<char>(found.slot.byte());
  numbers_[slots_++] = found.number;
}

PatternFinder::Found PatternFinder::decimal_at(Bytes field, size_t at) {
  const Bytes text = field.substr(at);
  if (const auto day = day_at(text)) {
    const auto second = second_at(text.substr(10));
    if (!second) return {{Slot::kTime, Slot::kDateOnly}, *day, 10};
    Found time{
        {Slot::kTime, text[10] == ' ' ? Slot::kSpaced : uint8_t{0}}, *day * kSecondsPerDay + *second, 19};
    if (text.size() < 21 || text[19] != '.' || !is_digit(text[20])) return time;
    for (time.size = 20; time.size < std::min<size_t>(text.size(), 26) && is_digit(text[time.size]);
         ++time.slot.width)
      time.number = time.number * 10 + (text[time.size++] - '0');
    return time;
  }
  Found found;
  for (const size_t most = std::min(text.size(), kMostDecimalDigits);
       found.size < most && is_digit(text[found.size]);)
    found.number = found.number * 10 + (text[found.size++] - '0');
  const auto digits = static_cast<uint8_t>(found.size);
  if (slots_ == 1 && at + digits == field.size() && field[at - 1] == '.') {
    found.slot = {Slot::kFraction, digits};
  } else {
    uint8_t& padded_to = padded_to_[slots_];
    if (text[0] == '0' && digits > 1) padded_to = digits;
    found.slot = {Slot::kInteger, padded_to != 0 && digits >= padded_to ? padded_to : uint8_t{1}};
  }
  return found;
}

void PatternFinder::split_text(Bytes& field) {
  const bool lower = notation_ == Notation::kLowerHex;
  const unsigned not_hex = kOtherLetter | (lower ? kUpperDigit : kLowerDigit);
  size_t done = 0;
  size_t word_end = notation_ == Notation::kDecimal ? field.size() : 0;
  bool hex = false;
  for (size_t at = 0; at < field.size() && slots_ < most_slots_;) {
    if (at >= word_end) {
      const auto [size, kinds] = word_at(field.substr(at));
      word_end = at + size;
      hex = size >= kFewestHexDigits && (kinds & not_hex) == 0;
    }
    if (!hex && !is_digit(field[at])) {
      ++at;
      continue;
    }
    const size_t digits = std::min(word_end - at, kMostHexDigits);
    const Found found = hex ? Found{{lower ? Slot::kLowerHex : Slot::kUpperHex, static_cast<uint8_t>(digits)},
                                    hex_value(field.substr(at, digits)),
                                    digits}
                            : decimal_at(field, at);
    add(field.substr(done, at - done), found);
    done = at += found.size;
  }
  field.remove_prefix(done);
}

Bytes PatternFinder::split(Bytes field) {
  slots_ = 0;
  if (field.size() > kLongestPatterned) return long_pattern_.assign(1, '\0').append(field);
  size_ = 1;
  if (is_binary()) {
    const Slot slot = notation_ == Notation::kVarint ? Slot{Slot::kVarint}
                                                     : Slot{Slot::kFixed, static_cast<uint8_t>(field.size())};
    add({}, {slot, number_of(std::exchange(field, {}))});
  } else {
    split_text(field);
  }
  pattern_[0] = static_cast<char>(slots_);
  for (const char byte : field) pattern_[size_++] = byte;
  return {pattern_.data(), size_};
}

}  // namespace tidemark::columns
