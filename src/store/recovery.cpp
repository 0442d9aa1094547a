#include "store/recovery.h"

#include "store/disk/failed_reads.h"
#include "store/logged_commits.h"

namespace tidemark {
namespace {

// An empty commit without an id takes two lengths.
constexpr uint64_t kLeastCommitBytes = 2;
constexpr int kTriesOfAFailedRead = 3;

}  // namespace

void Recovery::replay(LogOffset start) {
  replay_once(start);
  for (int tries = 1; gap_ && gap_->read_failed && tries < kTriesOfAFailedRead; ++tries)
    replay_once(log_.end());
  if (gap_) survey(*gap_);
}

void Recovery::replay_once(LogOffset start) {
  gap_.reset();
  FailedReads failed_reads;
  const Version began_at = tip_.current()->version();
  try {
    const uint64_t torn = log_.replay(start, std::nullopt, [&](std::span<const Bytes> records) {
      // Only a tip that was mended can be ahead of the log. Any other has met one version twice.
      if (const Label label = tip_.current()->label();
          label.version != began_at && holds_commits(records.front()))
        LoggedCommits(records.front()).require_after(label);
      const size_t taken = replayer_.replay(records, options_);
      failed_reads = {};
      return taken;
    });
    if (torn == 0) return;
    gap_ = {.cause = fmt::format("the last {} bytes of the log cannot be read", torn),
            .torn = true,
            .most_versions = torn / kLeastCommitBytes};
  } catch (const Error& error) {
    if (error.code() != Code::kCorrupt) throw;
    gap_ = {.cause = error.what(), .read_failed = failed_reads.any()};
  }
}

void Recovery::survey(LogGap& gap) {
  std::optional<LogOffset> first;
  LogOffset next = 0;
  bool unbroken = true;
  gap.unreadable = !log_.search(log_.end(), [&](LogOffset offset, Bytes record) {
    const auto span = span_of(record);
    unbroken &= (!first || offset <= next) && !(span && span->label);
    if (span && unbroken) gap.unbroken_until = span->after;
    next = offset + RecordCoder::size_for(record);
    if (!first) first = offset;
    if (span && gap.resumes_after == 0) gap.resumes_after = span->before;
    if (span && span->label) gap.later_labels.push_back(*span->label);
    return true;
  });
  gap.records_follow = first.has_value();
  resumes_at_ = first.value_or(log_.end());
  gap.hole = resumes_at_ != log_.end();
  // The record itself is sound, so any version that includes it will do.
  if (first == log_.end()) gap.resumes_after = tip_.current()->version() + 1;
}

void Recovery::replay_on(bool may_cross) {
  if (!may_cross || !gap_ || gap_->resumes_after == 0 || tip_.current()->version() < gap_->resumes_after)
    return replay(log_.end());
  // A hole that holds no version may still hold conflicts.
  if (gap_->hole) {
    const auto lock = tip_.lock();
    ids_.skip_to(gap_->resumes_after + 1);
  }
  replay(resumes_at_);
}

Version Recovery::newest_unlogged(Version target) const {
  Version reached = tip_.current()->version();
  Version unlogged = 0;
  log_.search(log_.end(), [&](LogOffset /*offset*/, Bytes record) {
    const auto span = span_of(record);
    if (!span) return true;
    if (reached < target && span->before > reached) unlogged = std::min(span->before, target);
    reached = std::max(reached, span->after);
    return reached < target;
  });
  return reached < target ? target : unlogged;
}

}  // namespace tidemark
