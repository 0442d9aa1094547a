#include "store/commit_ids.h"

namespace tidemark {

CommitIds::CommitIds(Log& log, LogSpan saved, size_t window,
                     const std::function<void(const Error&)>& accept_damage)
    : log_(log), window_(window) {
  index_.reserve(std::min<uint64_t>(window, (saved.end - saved.start) / sizeof(Entry)));
  try {
    log_.replay(saved.start, saved.end, [&](std::span<const Bytes> payloads) {
      const Bytes payload = payloads.front();
      records_.push_back({log_.end(), payload.size() / sizeof(Entry)});
      saved_entries_ += records_.back().entries;
      for (ByteReader reader(payload); !reader.done();) remember(reader.fixed<Entry>());
      return size_t{1};
    });
  } catch (const Error& error) {
    accept_damage(error);
  }
  log_.resume();
  unsaved_ = 0;
}

std::optional<Version> CommitIds::find(const CommitId& id) const {
  const auto found = index_.find(id);
  return found == index_.end() ? std::nullopt : std::optional(entry(*found).version);
}

void CommitIds::remember(const Entry& entry) {
  // An id can come twice, if it had left the window in between.
  if (const auto old = index_.find(entry.id); old != index_.end()) index_.erase(old);
  entries_.push_back(entry);
  index_.insert(static_cast<uint32_t>(first_number_ + entries_.size() - 1));
  if (entries_.size() > window_) {
    if (const auto oldest = index_.find(first_number_); oldest != index_.end() && *oldest == first_number_) {
      index_.erase(oldest);
    }
    entries_.pop_front();
    ++first_number_;
  }
  unsaved_ = std::min(unsaved_ + 1, entries_.size());
}

void CommitIds::clear() {
  if (entries_.empty()) return;
  index_.clear();
  entries_.clear();
  unsaved_ = 0;
  cleared_ = true;
}

CommitIds::Capture CommitIds::capture() {
  Capture capture{.cleared = std::exchange(cleared_, false)};
  capture.entries.reserve(unsaved_ * sizeof(Entry));
  for (; unsaved_ > 0; --unsaved_) put_fixed(capture.entries, entries_[entries_.size() - unsaved_]);
  return capture;
}

LogSpan CommitIds::save(Capture& capture) {
  if (std::exchange(capture.cleared, false)) {
    records_.clear();
    saved_entries_ = 0;
  }
  if (!capture.entries.empty()) {
    const LogOffset start = log_.end();
    log_.append(capture.entries);
    records_.push_back({start, std::exchange(capture.entries, {}).size() / sizeof(Entry)});
    saved_entries_ += records_.back().entries;
  }
  log_.sync();
  for (; !records_.empty() && saved_entries_ - records_.front().entries >= window_; records_.pop_front()) {
    saved_entries_ -= records_.front().entries;
  }
  return {records_.empty() ? log_.end() : records_.front().start, log_.end()};
}

}  // namespace tidemark
