#include "transfer/pack/columns/series_writer.h"

#include <numeric>

#include "base/give_way.h"
#include "transfer/pack/columns/bins.h"
#include "transfer/pack/columns/guess_chooser.h"

namespace tidemark::columns {
namespace {

constexpr size_t kFewestInPart = 16;

using Rows = std::vector<uint32_t>;

// Follows a series as the reader will have it.
class Latest {
 public:
  Latest(Source source, const Series& own, const Rows& rows) : source_(source), own_(own), rows_(rows) {}

  // Before that one of the rows. They must be taken in order.
  uint64_t before(size_t index) {
    if (source_.series == &own_) return rows_[index] == 0 ? 0 : own_.numbers[rows_[index] - 1];
    if (source_.series == nullptr)
      return source_.code == kLastOfPart && index > 0 ? own_.numbers[rows_[index - 1]] : 0;
    const std::vector<Position>& positions = source_.series->positions;
    const Position position = own_.positions[rows_[index]];
    while (count_ < positions.size() && positions[count_] < position) ++count_;
    return count_ == 0 ? 0 : source_.series->numbers[count_ - 1];
  }

 private:
  const Source source_;
  const Series& own_;
  const Rows& rows_;
  size_t count_ = 0;
};

std::vector<float> bits_of_labels(const Series& series) {
  std::vector<uint32_t> counts;
  for (const uint64_t label : series.numbers)
    ++(label == counts.size() ? counts.emplace_back() : counts[label]);
  std::vector<float> bits(counts.size());
  for (size_t i = 0; i < bits.size(); ++i)
    bits[i] = rough_log2(static_cast<float>(series.numbers.size()) / static_cast<float>(counts[i]));
  return bits;
}

// 0 for a label's first use, and otherwise one more than the label.
std::vector<uint64_t> with_new_marked(const Series& series) {
  std::vector<uint64_t> marked = series.numbers;
  for (uint64_t count = 0; uint64_t& label : marked) {
    const uint64_t fresh = label == count ? 1 : 0;
    label = (label + 1) & (fresh - 1);
    count += fresh;
  }
  return marked;
}

// Returns the indexes of the rows that it does not give.
Rows put_memo(Writer& out, const Series& series, const Rows& rows, Source source) {
  std::vector<uint64_t> hits;
  Rows missed;
  Memo memo(rows.size());
  Latest latest(source, series, rows);
  for (uint32_t i = 0; i < rows.size(); ++i) {
    const Memo::Item now{latest.before(i), series.numbers[rows[i]]};
    const Memo::Item then = std::exchange(memo.at(now.source), now);
    if (then.source != now.source || hits.emplace_back(then.number == now.number ? 1 : 0) == 0)
      missed.push_back(i);
  }
  out.put_number(rows.size());
  out.put_number(hits.size());
  put_binned(out, hits);
  return missed;
}

void put_part(Writer& out, const Series& series, std::span<const uint64_t> coded, const Rows& rows,
              const Guess& guess) {
  const bool has_memo = guess.memo_source.code != kNoGuess;
  out.put_number(guess.memo_source.code);
  const Rows missed = has_memo ? put_memo(out, series, rows, guess.memo_source) : Rows();
  const auto index_of = [&](size_t i) { return has_memo ? missed[i] : i; };
  std::vector<uint64_t> left(has_memo ? missed.size() : rows.size());
  for (size_t i = 0; i < left.size(); ++i) left[i] = coded[rows[index_of(i)]];
  out.put_number(left.size());
  out.put_number(guess.line_source.code);
  if (guess.line_source.code == kNoGuess) return put_binned(out, left);

  Latest latest(guess.line_source, series, rows);
  for (size_t i = 0; i < left.size(); ++i) left[i] -= guess.line.at(latest.before(index_of(i)));
  out.put_signed(static_cast<uint64_t>(guess.line.slope));
  out.put_number(guess.line.shift);
  out.put_signed(left.front());
  put_binned(out, std::span(left).subspan(1));
}

// Whether one guess and one distribution will do for both parts. Changes seldom spread alike in both.
bool are_alike(const Guess& a, const Guess& b) {
  return a.line_source.code == b.line_source.code && a.memo_source.code == b.memo_source.code &&
         a.memo_source.code != kZero && std::abs(a.bits - b.bits) < 0.7 &&
         (a.line_source.code == kNoGuess || a.line.shift != 0);
}

}  // namespace

void put_series(Writer& out, const Series& series, std::span<const Series* const> sources) {
  out.put_flag(!series.varies);
  if (!series.varies) return out.put_number(series.numbers.empty() ? 0 : series.numbers.front());
  give_way();
  const size_t count = series.numbers.size();
  const std::vector<float> label_bits = series.labels ? bits_of_labels(series) : std::vector<float>();
  const bool marks_new = label_bits.size() > 32 || label_bits.size() > count / 4;
  out.put_flag(marks_new);
  const std::vector<uint64_t> marked = marks_new ? with_new_marked(series) : std::vector<uint64_t>();
  const std::span coded = marks_new ? marked : series.numbers;

  size_t siblings = 0;
  for (const Position position : series.positions) siblings += position & 1;
  Guess guess;
  const bool may_split = std::min(siblings, count - siblings) >= kFewestInPart;
  if (may_split) {
    std::array parts{Rows(count - siblings), Rows(siblings)};
    std::array ends{parts[0].data(), parts[1].data()};
    for (uint32_t row = 0; row < count; ++row) *ends[series.positions[row] & 1]++ = row;
    const std::array guesses{choose_guess(series, parts[0], sources, label_bits),
                             choose_guess(series, parts[1], sources, label_bits)};
    if (!are_alike(guesses[0], guesses[1])) {
      out.put_flag(true);
      for (const size_t part : {0, 1}) put_part(out, series, coded, parts[part], guesses[part]);
      return;
    }
    guess = guesses[2 * siblings > count ? 1 : 0];
  }
  Rows rows(count);
  std::iota(rows.begin(), rows.end(), 0);
  out.put_flag(false);
  put_part(out, series, coded, rows, may_split ? guess : choose_guess(series, rows, sources, label_bits));
}

}  // namespace tidemark::columns
