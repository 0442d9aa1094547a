#include "transfer/pack/fresh_bytes.h"

#include "transfer/instruction.h"
#include "transfer/pack/digits.h"

namespace tidemark {
namespace {

// The forms: that many bytes as one number, that many digits, or text.
constexpr uint64_t kMostBytesInNumber = 4;
constexpr uint64_t kMostDigitsAlone = 6;
constexpr uint64_t kTextForm = kMostBytesInNumber + kMostDigitsAlone + 1;

// In text, this byte is followed by a code: one of these, or that of a run of digits.
constexpr char kEscape = '\xfd';
constexpr uint8_t kEscapeItself = 0;
constexpr uint8_t kEndOfText = 32;
constexpr size_t kLongestRun = 16;
constexpr size_t kShortestRun = 3;
constexpr size_t kShortestHexRun = 6;

constexpr size_t kRunColumns = 256;
constexpr size_t kFreshColumns = kRunColumns + 2 * kTextForm;

size_t column_of_form(uint64_t form, bool after_long_copy) {
  return kRunColumns + 2 * form + (after_long_copy ? 1 : 0);
}

struct Run {
  Radix radix = Radix::kDecimal;
  size_t size = 0;

  [[nodiscard]] uint8_t code() const { return static_cast<uint8_t>(static_cast<size_t>(radix) << 5 | size); }
  [[nodiscard]] size_t column(char before) const {
    return (code() * 37U + static_cast<uint8_t>(before) * 11U) % kRunColumns;
  }
  [[nodiscard]] uint64_t number_in(Bytes text) const {
    uint64_t number = 0;
    for (const char digit : text.substr(0, size))
      number = number * (radix == Radix::kDecimal ? 10 : 16) + (digit & 15) + 9 * (digit >> 6);
    return number;
  }
  void append(uint64_t number, std::string& out) const {
    std::array<char, 40> digits{};
    const char* const end = write_number(digits.data(), number, radix, size);
    out.append(end - size, size);
  }
};

// A bit for each radix that has the byte as a digit.
constexpr auto kRadixesOf = [] {
  std::array<uint8_t, 256> radixes{};
  for (size_t i = 0; i < 10; ++i) radixes['0' + i] = 7;
  for (size_t i = 0; i < 6; ++i) radixes['a' + i] = 2, radixes['A' + i] = 4;
  return radixes;
}();

// The longest at the front. Letters count only among digits, or words like "added" would.
Run run_at(Bytes text) {
  const auto size_in = [&](Radix radix, size_t size) {
    const size_t most = std::min(text.size(), kLongestRun);
    while (size < most &&
           (kRadixesOf[static_cast<uint8_t>(text[size])] >> static_cast<unsigned>(radix) & 1) != 0)
      ++size;
    return size;
  };
  const Run decimal{Radix::kDecimal, size_in(Radix::kDecimal, 0)};
  if (decimal.size == text.size()) return decimal;
  const Radix radix = text[decimal.size] >= 'a' ? Radix::kLowerHex : Radix::kUpperHex;
  const Run hex{radix, size_in(radix, decimal.size)};
  return hex.size >= kShortestHexRun && hex.size > decimal.size ? hex : decimal;
}

}  // namespace

void NumberColumnsWriter::put(columns::Writer& out) const {
  for (const std::vector<uint64_t>& column : columns_) {
    out.put_number(column.size());
    put_binned(out, column);
  }
}

NumberColumnsReader::NumberColumnsReader(columns::Reader& in, size_t count) {
  while (columns_.size() < count) {
    const size_t start = numbers_.size();
    numbers_.resize(start + in.number(kMaxChunkItems - start));
    read_binned(in, std::span(numbers_).subspan(start));
    columns_.emplace_back(start, numbers_.size());
  }
}

FreshWriter::FreshWriter() : numbers_(kFreshColumns) {}

uint64_t FreshWriter::add(Bytes fresh, bool after_long_copy) {
  if (fresh.empty()) return 0;
  if (const Run run = run_at(fresh);
      run.size == fresh.size() && run.size <= kMostDigitsAlone && run.radix == Radix::kDecimal) {
    numbers_.add(column_of_form(kMostBytesInNumber + run.size, after_long_copy), run.number_in(fresh));
    return kMostBytesInNumber + run.size;
  }
  if (fresh.size() <= kMostBytesInNumber) {
    uint64_t number = 0;
    std::memcpy(&number, fresh.data(), fresh.size());
    numbers_.add(column_of_form(fresh.size(), after_long_copy), number);
    return fresh.size();
  }
  for (char before = 0; !fresh.empty();) {
    const Run run = kRadixesOf[static_cast<uint8_t>(fresh[0])] != 0 ? run_at(fresh) : Run();
    if (run.size >= kShortestRun) {
      numbers_.add(run.column(std::exchange(before, 0)), run.number_in(fresh));
      text_.append({kEscape, static_cast<char>(run.code())});
      fresh.remove_prefix(run.size);
      continue;
    }
    text_.push_back(before = fresh[0]);
    if (before == kEscape) text_.push_back(kEscapeItself);
    fresh.remove_prefix(1);
  }
  text_.append({kEscape, kEndOfText});
  return kTextForm;
}

void FreshWriter::put(columns::Writer& out, PackedWriter& text) const {
  numbers_.put(out);
  text.put_sized_text(text_);
}

FreshReader::FreshReader(columns::Reader& in, PackedReader& text)
    : numbers_(in, kFreshColumns), text_(text.sized_text()) {}

void FreshReader::append(uint64_t form, bool after_long_copy, std::string& out) {
  if (form == 0) return;
  if (form > kTextForm) columns::malformed();
  if (form < kTextForm) {
    const uint64_t number = numbers_.next(column_of_form(form, after_long_copy));
    if (form > kMostBytesInNumber) return Run{Radix::kDecimal, form - kMostBytesInNumber}.append(number, out);
    out.append(bytes_of(number).substr(0, form));
    return;
  }
  for (char before = 0; out.size() <= kMaxChunkBytes;) {
    const Bytes plain = text_.take(text_.rest().find(kEscape));
    out.append(plain);
    if (!plain.empty()) before = plain.back();
    const auto code = static_cast<uint8_t>(text_.take(2)[1]);
    if (code == kEndOfText) return;
    const Run run{static_cast<Radix>(code >> 5), code % 32U};
    if (code == kEscapeItself) {
      out.push_back(before = kEscape);
    } else if (run.radix <= Radix::kUpperHex && run.size >= kShortestRun && run.size <= kLongestRun) {
      run.append(numbers_.next(run.column(std::exchange(before, 0))), out);
    } else {
      break;
    }
  }
  columns::malformed();
}

}  // namespace tidemark
