#include "transfer/row_comparison.h"

#include <algorithm>

#include "transfer/row_sketch.h"

namespace tidemark {
namespace {

// Of the delta's bytes. Less is not worth a second reading of the rows, and a body that nobody can share.
constexpr double kLeastSavedShare = 0.25;
constexpr double kBytesPerEqualRow = 0.3;
// With a margin, since to ask again costs both ends another reading of the range.
constexpr double kSumsPerRowApart = 1.5;
constexpr uint64_t kSpareSums = 12;
constexpr uint64_t kSamplesOfLeaf = 4;
constexpr uint64_t kSamplesOfRange = 16;
constexpr size_t kMostRangesAtOnce = 256;
constexpr uint64_t kComparedPerCall = uint64_t{16} << 20;

uint64_t sums_for(double apart) {
  return std::min<uint64_t>(kSpareSums + static_cast<uint64_t>(kSumsPerRowApart * apart), kMostRowSums);
}

// Roughly, by the print's samples.
double rows_shared(const HashedRows& own, const RowPrint& print) {
  const auto is_own = [&](uint32_t sample) {
    return std::ranges::find(own.hashes, sample, RowPrint::sample_of) != own.hashes.end();
  };
  const auto found = static_cast<double>(std::ranges::count_if(print.samples, is_own));
  return std::min(found * print.rows / static_cast<double>(print.samples.size()),
                  static_cast<double>(own.hashes.size()));
}

}  // namespace

bool RowComparison::advance(const TargetTree& target) {
  for (uint64_t read = 0; !awaited_.empty();) {
    if (read >= kComparedPerCall) return false;
    Bytes rest = answers_;
    const std::optional<RowPrint> print = RowPrint::take(rest, awaited_.front().question);
    if (!print) return true;
    answers_.erase(0, answers_.size() - rest.size());
    Asked asked = std::move(awaited_.front());
    awaited_.pop_front();
    if (print->rows > 0) read += judge(target, std::move(asked), *print);
  }
  if (!answers_.empty()) fail(Code::kCorrupt, "it said more of its rows than it was asked");
  if (stage_ == Stage::kProbing) {
    const bool pays = sample_.share * promised_bytes_ >= kLeastSavedShare * sample_.bytes;
    stage_ = pays ? Stage::kComparing : Stage::kDone;
  }
  if (stage_ == Stage::kSampling) ask_about_sample(target);
  if (stage_ == Stage::kComparing) ask_about_ranges(target);
  return done() || !awaited_.empty();
}

void RowComparison::ask(Asked asked) {
  asked.question.encode(questions_);
  awaited_.push_back(std::move(asked));
}

void RowComparison::ask_about_sample(const TargetTree& target) {
  sample_ = RewriteSample::of(target, floors_, base_);
  if (!with_large_values_) sample_.share = sample_.share_of_small;
  const bool may_pay = sample_.bytes >= static_cast<double>(least_bytes_) &&
                       sample_.share * bytes_saved(1, 0) > kLeastSavedShare * sample_.bytes_per_row;
  stage_ = may_pay ? Stage::kProbing : Stage::kDone;
  if (!may_pay) return;
  for (auto& [keys, rows] : std::exchange(sample_.leaves, {})) ask({{keys.range, kSamplesOfLeaf}, rows});
}

// The first batches are small, since they show how many sums the later ones need.
void RowComparison::ask_about_ranges(const TargetTree& target) {
  if (unasked_.empty() || (!equal_.empty() && unasked_.size() < ranges_at_once_)) {
    for (auto& [range, count] : finder_.next(target, ranges_at_once_)) {
      const auto rows = static_cast<double>(count);
      unasked_.push_back({{std::move(range), kSamplesOfRange, 0, sums_for(apart_per_row_ * rows)}, rows});
    }
    ranges_at_once_ = std::min(4 * ranges_at_once_, kMostRangesAtOnce);
  }
  // Those that it keeps count too, and the last range may add kMostRowSums.
  for (size_t bytes = 0; !unasked_.empty() && bytes < kMostAnswerBytes / 2; unasked_.pop_front()) {
    const RowQuestion& question = unasked_.front().question;
    bytes += (question.end_sum + question.samples) * sizeof(uint64_t) + 2 * question.range.low.size();
    ask(std::move(unasked_.front()));
  }
  if (awaited_.empty() && finder_.done()) stage_ = Stage::kDone;
}

double RowComparison::bytes_saved(double shared, double apart) const {
  return shared * (sample_.bytes_per_row - kBytesPerEqualRow) - apart * kSumsPerRowApart * sizeof(uint64_t);
}

uint64_t RowComparison::judge(const TargetTree& target, Asked asked, const RowPrint& print) {
  const std::optional<HashedRows> own = HashedRows::of(target, asked.question.range);
  if (!own || own->hashes.empty()) return kComparedPerCall;
  const auto rows = static_cast<double>(own->hashes.size());
  const double shared = rows_shared(*own, print);
  const double likely_apart = rows + print.rows - 2 * shared;
  if (stage_ == Stage::kProbing) {
    if (2 * shared >= rows) promised_bytes_ += asked.rows * bytes_saved(shared, likely_apart) / rows;
    return own->read_bytes;
  }

  asked.sums.insert(asked.sums.end(), print.sums.begin(), print.sums.end());
  if (const auto apart = rows_apart(own->hashes, asked.sums)) {
    std::vector<uint32_t> exceptions;
    for (size_t i = 0; i < own->hashes.size(); ++i) {
      if (std::ranges::binary_search(*apart, own->hashes[i])) exceptions.push_back(own->key_checksums[i]);
    }
    const double weight = equal_.empty() ? 1 : std::min(0.25, rows / 65'536);
    apart_per_row_ += weight * (static_cast<double>(apart->size()) / rows - apart_per_row_);
    equal_.add(std::move(asked.question.range), target.version, std::move(exceptions));
    return own->read_bytes;
  }

  // The samples are too few to tell one row in a hundred from ten, so the sums grow by steps.
  const size_t had = asked.sums.size();
  const auto sums_had = static_cast<double>(had);
  const double next_apart = std::max({sums_had / kSumsPerRowApart * (1 + 0.15 * ++asked.failures),
                                      (likely_apart - rows / 4) / 2, rows / 64});
  const double next_shared = std::min(shared, (rows + print.rows - next_apart) / 2);
  if (2 * next_shared >= rows && bytes_saved(next_shared, std::max(next_apart, likely_apart / 2)) > 0 &&
      had < kMostRowSums) {
    asked.question.first_sum = had;
    asked.question.end_sum = sums_for(next_apart);
    unasked_.push_front(std::move(asked));
  }
  return own->read_bytes;
}

}  // namespace tidemark
