// A source's side of finding out which rewritten rows a receiver has. It first tries a few leaves, and goes
// on only if those promise to save much. The receiver then sends sums of each rewritten range until they
// show which rows differ, so the cost follows what has really changed: journal/equal-puts.md.
#pragma once

#include <deque>

#include "transfer/equal_rows.h"
#include "transfer/rewritten_ranges.h"
#include "transfer/row_prints.h"

namespace tidemark {

// One thread at a time uses it. Each call may read a newer version.
class RowComparison {
 public:
  // It asks nothing unless the rewritten rows pack to `least_bytes`.
  RowComparison(const Floors& floors, Version base, uint64_t least_bytes)
      : floors_(floors), base_(base), least_bytes_(least_bytes), finder_(floors, base) {}

  // Before the first advance(), if the delta will have little of those.
  void leave_out_large_values() { with_large_values_ = false; }
  // Works for some megabytes of reading, and returns whether it now waits or is done. It may leave questions.
  // Throws LocalDamage, or Error(kCorrupt) for a malformed answer.
  bool advance(const TargetTree& target);
  // For a RowPrinter. There are no more until these have been answered.
  std::string take_questions() { return std::exchange(questions_, {}); }
  // The next bytes from that printer.
  void add_answers(Bytes bytes) { answers_ += bytes; }

  [[nodiscard]] bool done() const { return stage_ == Stage::kDone; }
  // What has been found so far. A body may use it whether or not the rest is.
  [[nodiscard]] const EqualRows& equal() const { return equal_; }

  // The most that the answers to one batch of questions come to.
  static constexpr size_t kMostAnswerBytes = size_t{4} << 20;

 private:
  enum class Stage : uint8_t { kSampling, kProbing, kComparing, kDone };
  struct Asked {
    RowQuestion question;
    double rows = 0;  // that it stands for
    std::vector<uint64_t> sums{};
    unsigned failures = 0;
  };

  void ask(Asked asked);
  void ask_about_sample(const TargetTree& target);
  void ask_about_ranges(const TargetTree& target);
  // Returns the bytes that it read.
  uint64_t judge(const TargetTree& target, Asked asked, const RowPrint& print);
  [[nodiscard]] double bytes_saved(double shared, double apart) const;

  const Floors floors_;
  const Version base_;
  const uint64_t least_bytes_;
  RewriteFinder finder_;
  Stage stage_ = Stage::kSampling;
  bool with_large_values_ = true;
  RewriteSample sample_;
  double promised_bytes_ = 0;  // by the sample's leaves
  std::deque<Asked> awaited_;
  std::deque<Asked> unasked_;
  std::string questions_;
  std::string answers_;
  size_t ranges_at_once_ = 2;
  double apart_per_row_ = 0;  // of late
  EqualRows equal_{base_};
};

}  // namespace tidemark
