// One field of many records of the same shape, coded in whichever of two ways suits it:
// as one of a few forms, each some text and perhaps a number after it, or else as strings.
#pragma once

#include "transfer/pack/digits.h"
#include "transfer/pack/series.h"
#include "transfer/pack/streams.h"

namespace tidemark {

struct Form {
  Bytes prefix;
  uint8_t digits = 0;  // the least number of them, or 0 if no number follows
  bool operator==(const Form&) const = default;
};

// `related` are the earlier series of the same records. Returns the column's own, if it has one.
// `sorted` says that neighbours are likely to begin alike.
Numbers put_column(PackedWriter& out, std::span<const Bytes> fields, bool sorted, RelatedSeries related);

class ColumnReader {
 public:
  ColumnReader(PackedReader& in, size_t rows, RelatedSeries related);

  // As put_column returned.
  [[nodiscard]] const Numbers& series() const { return numbers_; }
  // No field is longer.
  [[nodiscard]] size_t longest() const { return longest_; }
  // Writes a row's field, and returns its end. Rows are taken in order. It may spoil the next kCopySlack
  // bytes.
  char* write(size_t row, char* out) {
    if (forms_.empty()) return write_string(row, out);
    const Form& form = forms_[form_of_.empty() ? 0 : form_of_[row]];
    out = copy_with_slack(form.prefix, out);
    return form.digits == 0 ? out : write_number(out, numbers_[row], radix_, form.digits);
  }

 private:
  void read_strings(PackedReader& in, size_t rows, bool sorted);
  void read_forms(PackedReader& in, size_t rows, RelatedSeries related);
  char* write_string(size_t row, char* out);

  std::vector<Form> forms_;  // empty for strings
  Numbers form_of_;
  Numbers numbers_;
  Radix radix_ = Radix::kDecimal;

  Numbers shared_;  // with the string before, if sorted
  Numbers sizes_;
  Bytes text_;
  std::string previous_;
  size_t longest_ = 0;
};

}  // namespace tidemark
