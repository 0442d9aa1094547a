#include "transfer/pack/column.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>

#include "page/geometry.h"

namespace tidemark {
namespace {

enum Coding : uint8_t { kForms, kStrings, kSortedStrings };

constexpr size_t kMaxDigits = 20;
constexpr size_t kMaxForms = 4096;
constexpr uint8_t kNoDigit = 255;
constexpr std::array<Bytes, 3> kDigits{"0123456789", "0123456789abcdef", "0123456789ABCDEF"};

constexpr auto kDigitValues = [] {
  std::array<std::array<uint8_t, 256>, kDigits.size()> tables{};
  for (size_t radix = 0; radix < kDigits.size(); ++radix) {
    tables[radix].fill(kNoDigit);
    for (uint8_t value = 0; const char digit : kDigits[radix])
      tables[radix][static_cast<uint8_t>(digit)] = value++;
  }
  return tables;
}();

struct Tail {
  uint64_t number = 0;
  uint8_t digits = 0;
};

Tail trailing_number(Bytes field, Radix radix) {
  const auto& values = kDigitValues[static_cast<size_t>(radix)];
  const uint64_t base = radix == Radix::kDecimal ? 10 : 16;
  const size_t most = std::min<size_t>(field.size(), radix == Radix::kDecimal ? 19 : 16);
  Tail tail;
  for (uint64_t weight = 1; tail.digits < most; ++tail.digits, weight *= base) {
    const uint8_t value = values[static_cast<uint8_t>(field[field.size() - 1 - tail.digits])];
    if (value == kNoDigit) break;
    tail.number += value * weight;
  }
  return tail;
}

// Hexadecimal if that takes in clearly more of the fields; the last letters of words are not enough.
Radix choose_radix(std::span<const Bytes> fields) {
  std::array<size_t, kDigits.size()> covered{};
  for (size_t row = 0; row < fields.size(); row += fields.size() / 16 + 1) {
    for (size_t radix = 0; radix < covered.size(); ++radix) {
      const size_t digits = trailing_number(fields[row], static_cast<Radix>(radix)).digits;
      if (radix == 0 || digits >= std::min<size_t>(fields[row].size(), 8)) covered[radix] += digits;
    }
  }
  const size_t hex = covered[1] >= covered[2] ? 1 : 2;
  return static_cast<Radix>(covered[hex] > covered[0] * 3 / 2 ? hex : 0);
}

struct FormHash {
  size_t operator()(const Form& form) const { return std::hash<Bytes>{}(form.prefix) + form.digits; }
};

struct FormedColumn {
  Radix radix = Radix::kDecimal;
  std::vector<Form> forms;
  Numbers form_of;
  Numbers numbers;  // a row without one repeats the last
};

// Nothing if the fields have too little in common.
std::optional<FormedColumn> find_forms(std::span<const Bytes> fields) {
  FormedColumn column{choose_radix(fields), {}, Numbers(fields.size()), Numbers(fields.size())};
  // Fields padded with zeros share a form with those that fill the width by themselves.
  uint8_t width = 1;
  for (size_t row = 0; row < fields.size(); ++row) {
    const Tail tail = trailing_number(fields[row], column.radix);
    column.numbers[row] = tail.digits == 0 && row > 0 ? column.numbers[row - 1] : tail.number;
    column.form_of[row] = tail.digits;
    if (tail.digits > width && fields[row][fields[row].size() - tail.digits] == '0') width = tail.digits;
  }
  const size_t most_forms = std::min(kMaxForms, fields.size() / 4 + 1);
  boost::unordered_flat_map<Form, uint64_t, FormHash> known;
  uint64_t last = 0;
  for (size_t row = 0; row < fields.size(); ++row) {
    const auto digits = static_cast<uint8_t>(column.form_of[row]);
    const Form form{fields[row].substr(0, fields[row].size() - digits), std::min(digits, width)};
    if (row == 0 || form != column.forms[last]) {
      const auto [entry, added] = known.try_emplace(form, column.forms.size());
      if (added) column.forms.push_back(form);
      if (column.forms.size() > most_forms) return std::nullopt;
      last = entry->second;
    }
    column.form_of[row] = last;
  }
  return column;
}

bool has_number(const Form& form) { return form.digits != 0; }

// The numbers of some rows only, and the related series cut down to the same rows.
class NumberedRows {
 public:
  NumberedRows(std::span<const Form> forms, const Numbers& form_of, RelatedSeries related) {
    for (size_t row = 0; row < form_of.size(); ++row) {
      if (has_number(forms[form_of[row]])) rows_.push_back(row);
    }
    kept_.reserve(related.size());
    for (const Numbers* series : related) related_.push_back(&kept_.emplace_back(select(*series)));
  }

  [[nodiscard]] size_t count() const { return rows_.size(); }
  [[nodiscard]] RelatedSeries related() const { return related_; }
  [[nodiscard]] Numbers select(const Numbers& series) const {
    Numbers selected(rows_.size());
    for (size_t i = 0; i < rows_.size(); ++i) selected[i] = series[rows_[i]];
    return selected;
  }
  [[nodiscard]] Numbers spread(const Numbers& selected, size_t rows) const {
    Numbers series(rows);
    for (size_t row = 0, taken = 0; row < rows; ++row) {
      if (taken < rows_.size() && rows_[taken] == row) ++taken;
      if (taken > 0) series[row] = selected[taken - 1];
    }
    return series;
  }

 private:
  std::vector<size_t> rows_;
  std::vector<Numbers> kept_;
  std::vector<const Numbers*> related_;
};

Numbers put_forms(PackedWriter& out, FormedColumn column, RelatedSeries related) {
  out.numbers.put_number(kForms);
  out.numbers.put_number(static_cast<uint64_t>(column.radix));
  out.numbers.put_number(column.forms.size() - 1);
  for (const Form& form : column.forms) {
    out.put_sized_text(form.prefix);
    out.numbers.put_number(form.digits);
  }
  if (column.forms.size() > 1) put_series(out.numbers, column.form_of);
  if (std::ranges::none_of(column.forms, has_number)) return {};
  if (std::ranges::all_of(column.forms, has_number)) {
    put_series(out.numbers, column.numbers, related);
  } else {
    const NumberedRows numbered(column.forms, column.form_of, related);
    put_series(out.numbers, numbered.select(column.numbers), numbered.related());
  }
  return std::move(column.numbers);
}

void put_strings(PackedWriter& out, std::span<const Bytes> fields, bool sorted) {
  out.numbers.put_number(sorted ? kSortedStrings : kStrings);
  Numbers shared(sorted ? fields.size() : 0);
  Numbers sizes(fields.size());
  out.change_subject();
  for (size_t row = 0; row < fields.size(); ++row) {
    if (sorted && row > 0) shared[row] = common_prefix(fields[row], fields[row - 1]);
    sizes[row] = fields[row].size();
    out.put_text(fields[row].substr(sorted ? shared[row] : 0));
  }
  out.change_subject();
  put_series(out.numbers, sizes);
  put_series(out.numbers, shared, std::array<const Numbers*, 1>{&sizes});
}

}  // namespace

Numbers put_column(PackedWriter& out, std::span<const Bytes> fields, bool sorted, RelatedSeries related) {
  if (auto formed = find_forms(fields)) return put_forms(out, std::move(*formed), related);
  put_strings(out, fields, sorted);
  return {};
}

ColumnReader::ColumnReader(PackedReader& in, size_t rows, RelatedSeries related) {
  const uint64_t coding = in.numbers.number(kSortedStrings);
  if (coding == kForms) {
    read_forms(in, rows, related);
  } else {
    read_strings(in, rows, coding == kSortedStrings);
  }
}

void ColumnReader::read_forms(PackedReader& in, size_t rows, RelatedSeries related) {
  radix_ = static_cast<Radix>(in.numbers.number(kDigits.size() - 1));
  forms_.resize(in.numbers.number(std::min(kMaxForms, rows) - 1) + 1);
  for (Form& form : forms_) {
    form = {in.sized_text(), static_cast<uint8_t>(in.numbers.number(kMaxDigits))};
    longest_ = std::max(longest_, form.prefix.size() + kMaxDigits);
  }
  if (forms_.size() > 1) {
    form_of_ = read_series(in.numbers, rows);
    if (std::ranges::max(form_of_) >= forms_.size()) RangeDecoder::malformed();
  }
  if (std::ranges::all_of(forms_, has_number)) {
    numbers_ = read_series(in.numbers, rows, related);
  } else if (std::ranges::any_of(forms_, has_number)) {
    const NumberedRows numbered(forms_, form_of_, related);
    numbers_ = numbered.spread(read_series(in.numbers, numbered.count(), numbered.related()), rows);
  }
}

void ColumnReader::read_strings(PackedReader& in, size_t rows, bool sorted) {
  sizes_ = read_series(in.numbers, rows);
  shared_ = read_series(in.numbers, sorted ? rows : 0, std::array<const Numbers*, 1>{&sizes_});
  uint64_t total = 0;
  for (size_t row = 0; row < rows; ++row) {
    const uint64_t shared = sorted ? shared_[row] : 0;
    if (sizes_[row] > kMaxValueBytes || shared > (row == 0 ? 0 : std::min(sizes_[row], sizes_[row - 1]))) {
      RangeDecoder::malformed();
    }
    longest_ = std::max(longest_, sizes_[row]);
    total += sizes_[row] - shared;
  }
  text_ = in.text(total);
}

char* ColumnReader::write_string(size_t row, char* out) {
  const size_t shared = shared_.empty() ? 0 : shared_[row];
  const Bytes field = text_.substr(0, sizes_[row] - shared);
  text_.remove_prefix(field.size());
  if (shared_.empty()) return copy_with_slack(field, out);
  previous_.erase(shared).append(field);
  return out + previous_.copy(out, previous_.size());
}

}  // namespace tidemark
