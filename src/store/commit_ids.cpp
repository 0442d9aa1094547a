#include "store/commit_ids.h"

#include "store/disk/failed_reads.h"

namespace tidemark {
namespace {

// A record begins with this byte and a version, so its length is odd. One of format 1 has only FirstEntries.
constexpr uint8_t kFormat = 2;
constexpr size_t kRecordHeadBytes = sizeof kFormat + sizeof(Version);
// Unsaved slots are held twice, and three times while they are written. Only a flood of tiny commits gets
// here.
constexpr size_t kMostUnsavedBytes = size_t{5} << 20;
// A bad sector costs a whole record.
constexpr size_t kRecordBytes = size_t{128} << 10;

struct FirstEntry {
  CommitId id;
  Version version;
};

std::string record_head(Version before) {
  std::string head;
  put_fixed(head, kFormat);
  put_fixed(head, before);
  return head;
}

template <class... Args>
CommitResult refusal(Code code, fmt::format_string<Args...> format, Args&&... args) {
  return {.error = Error(code, fmt::format(format, std::forward<Args>(args)...))};
}

CommitResult answer_again(const IdOutcome& first, const Commit& commit) {
  // Release 0.2.0 saved a CRC.
  const bool same = first.kind == IdOutcome::Kind::kAnyOperations ||
                    first.operations == checksum_of(commit.encoded()) ||
                    first.operations == crc32c(commit.encoded());
  if (first.kind != IdOutcome::Kind::kConflict) {
    if (same) return {.version = first.version};
    return refusal(
        Code::kIdReused,
        "{} is the version of another commit with this ID; nothing changed, so give this one an ID "
        "of its own",
        first.version);
  }
  if (same) {
    return refusal(Code::kConflict,
                   "a condition of this commit did not hold at version {}, or could not be decided; read "
                   "again, and try with a new ID",
                   first.version);
  }
  return refusal(Code::kIdReused,
                 "{} is the version at which another commit with this ID met a conflict; nothing changed, so "
                 "give this one an ID of its own",
                 first.version);
}

std::string why_unknown(Version since, Version tip, Version complete_since) {
  // A primary puts 0 in place of a version that it does not find in its history.
  if (since == 0) return "its SINCE is 0, or is not known to be in this database's history";
  if (since > tip) return fmt::format("version {} is ahead of this node's {}", since, tip);
  return fmt::format("version {} is before {}, from which on every ID is known", since, complete_since);
}

}  // namespace

void CommitIds::Pending::add(const CommitId& id, const IdOutcome& outcome) {
  in_order_.emplace_back(id, outcome);
  by_id_.emplace(id, outcome);
}

CommitIds::CommitIds(Log& log, const Manifest& manifest, size_t window,
                     const std::function<void(const Error&)>& accept_damage)
    : log_(log), window_slots_(window), window_(window), complete_since_(manifest.commit_ids.complete_since) {
  const SavedIds& saved = manifest.commit_ids;
  const FailedReads failed_reads;
  bool any_hole = false;
  bool after_hole = false;
  for (LogOffset from = saved.start;;) {
    try {
      // The log goes on from the saved end even past a hole, so that no new record can pass for a lost one.
      log_.replay(from, saved.end, [&](std::span<const Bytes> payloads) {
        const size_t slots = load(payloads.front());
        note_saved(log_.end(), slots, window_.newest());
        if (std::exchange(after_hole, false)) skip_to(window_.newest() + 1);
        return size_t{1};
      });
      break;
    } catch (const Error& error) {
      accept_damage(error);
      any_hole = after_hole = true;
      // So the next header names the hole too, and the next start tries to read it.
      note_saved(log_.end(), 0, window_.newest());
      from = next_record(log_.end(), saved.end);
    }
  }
  if (after_hole) skip_to(manifest.label.version + 1);
  if (any_hole && !failed_reads.any()) save_again();
  bytes_ = window_.bytes();
  log_.resume();
}

LogOffset CommitIds::next_record(LogOffset hole, LogOffset end) {
  LogOffset next = end;
  log_.search(hole, [&](LogOffset offset, Bytes /*record*/) {
    if (offset > hole) next = std::min(offset, end);
    return offset <= hole;
  });
  return next;
}

size_t CommitIds::load(Bytes record) {
  ByteReader reader(record);
  if (record.size() % 2 == 0) {
    while (!reader.done()) {
      const auto entry = reader.fixed<FirstEntry>();
      window_.add(entry.id, {IdOutcome::Kind::kAnyOperations, entry.version});
    }
    return record.size() / sizeof(FirstEntry);
  }
  if (const auto format = reader.fixed<uint8_t>(); format != kFormat) {
    fail(Code::kInvalid,
         "the commit IDs have format {}, and this program reads format {}; use a newer release", format,
         kFormat);
  }
  const auto before = reader.fixed<Version>();
  window_.load(before, reader.rest());
  return reader.rest().size() / IdWindow::kSlotBytes;
}

CommitIds::Pending CommitIds::read(Bytes record, Version up_to) {
  Pending found;
  const auto add = [&](const CommitId& id, const IdOutcome& outcome) {
    if (outcome.version <= up_to) found.in_order_.emplace_back(id, outcome);
  };
  ByteReader reader(record);
  if (record.size() % 2 == 0) {
    while (!reader.done()) {
      const auto entry = reader.fixed<FirstEntry>();
      add(entry.id, {IdOutcome::Kind::kAnyOperations, entry.version});
    }
  } else {
    if (reader.fixed<uint8_t>() != kFormat) fail(Code::kInvalid, "the commit IDs have a newer format");
    const auto before = reader.fixed<Version>();
    IdWindow::read(before, reader.rest(), add);
  }
  return found;
}

void CommitIds::adopt(Bytes record, Version from, Version up_to) {
  Pending found = read(record, up_to);
  std::erase_if(found.in_order_, [&](const auto& each) {
    return each.second.version < from || (each.second.version == from && window_.find(each.first));
  });
  remember(found);
}

Version CommitIds::newest_in(Bytes record) {
  Version newest = 0;
  for (const auto& [id, outcome] : read(record, UINT64_MAX).in_order_)
    newest = std::max(newest, outcome.version);
  return newest;
}

std::optional<CommitResult> CommitIds::answer(const Commit& commit, Version tip,
                                              const Pending& pending) const {
  const CommitId& id = commit.id().value();  // NOLINT(bugprone-unchecked-optional-access)
  if (const auto found = pending.by_id_.find(id); found != pending.by_id_.end())
    return answer_again(found->second, commit);
  if (const auto first = window_.find(id)) return answer_again(*first, commit);
  const Version since = commit.since().value_or(0);
  if (since >= complete_since() && since <= tip) return std::nullopt;
  return refusal(
      Code::kUnknown,
      "whether this commit was made before, since {}; nothing changed now, so read what it writes, "
      "and if need be send it with a new ID and the version of that read",
      why_unknown(since, tip, complete_since()));
}

void CommitIds::remember(const Pending& pending) {
  if (pending.empty()) return;
  if (unsaved_.empty()) unsaved_ = record_head(window_.newest());
  Version newest = window_.newest();
  for (const auto& [id, outcome] : pending.in_order_) {
    window_.add(id, outcome, &unsaved_);
    newest = std::max(newest, outcome.version);
  }
  window_.return_to(newest, &unsaved_);
  bytes_ = window_.bytes();
  if (unsaved_.size() < kRecordBytes) return;
  const size_t bytes = unsaved_.size();
  to_save_again_.push_back({std::exchange(unsaved_, {}), window_.newest()});
  if (to_save_again_.size() * bytes >= kMostUnsavedBytes) piled_up_ = true;
}

std::optional<std::string> CommitIds::read_on(IdCursor& cursor, Version tip, size_t record_bytes) const {
  if (!cursor.edition) {
    cursor = {.edition = edition_, .reach = reach(tip)};
    window_.begin(cursor);
  }
  if (cursor.edition != edition_) fail(Code::kConflict, "the commit IDs were replaced meanwhile");
  const size_t slots = 1 + record_bytes / IdWindow::kSlotBytes;
  if (!window_.find_buckets(cursor, slots)) return std::nullopt;
  cursor.reach.since = complete_since();
  const IdWindow::Stored stored = window_.store_next(cursor, slots);
  return stored.slots.empty() ? std::string() : record_head(stored.before) + stored.slots;
}

void CommitIds::merge(const HeldIds& others, Version tip) {
  IdWindow merged(window_slots_);
  Version newest = 0;
  bool gained = false;
  const auto add = [&](const CommitId& id, const IdOutcome& outcome) {
    if (merged.find(id)) return;
    merged.add(id, outcome);
    newest = std::max(newest, outcome.version);
  };
  auto record = others.records.begin();
  IdOutcomes theirs;
  size_t next = 0;
  const auto add_theirs_up_to = [&](Version version) {
    while (next < theirs.size() ? theirs[next].second.version <= version : record != others.records.end()) {
      if (next == theirs.size()) {
        theirs = read(*record++, tip).in_order_;
        next = 0;
        continue;
      }
      const auto& [id, outcome] = theirs[next++];
      gained = gained || !window_.find(id);
      add(id, outcome);
    }
  };
  window_.store_again(kMostUnsavedBytes / IdWindow::kSlotBytes,
                      [&](Version before, Bytes stored, Version /*newest*/) {
                        IdWindow::read(before, stored, [&](const CommitId& id, const IdOutcome& outcome) {
                          add_theirs_up_to(outcome.version);
                          add(id, outcome);
                        });
                      });
  add_theirs_up_to(UINT64_MAX);
  merged.return_to(newest, nullptr);

  const Version since = complete_since();
  merged_before_ = std::max(merged_before_, since);
  // If they end before its own begin, those in between are missing.
  complete_since_ = others.reach.tip >= since ? std::min(since, others.reach.since) : since;
  if (gained && complete_since_ == since) ++gains_;
  if (!unsaved_.empty()) to_save_again_.push_back({std::exchange(unsaved_, {}), window_.newest()});
  window_ = std::move(merged);
  ++edition_;
  bytes_ = window_.bytes();
}

void CommitIds::clear(Version version) {
  ++edition_;
  merged_before_ = 0;
  complete_since_ = version;
  if (window_.empty()) return;
  window_.clear();
  bytes_ = 0;
  std::string().swap(unsaved_);
  to_save_again_.clear();
  cleared_ = true;
}

void CommitIds::save_again() {
  merged_before_ = 0;
  unsaved_.clear();
  to_save_again_.clear();
  window_.store_again(kRecordBytes / IdWindow::kSlotBytes,
                      [this](Version before, Bytes stored, Version newest) {
                        to_save_again_.push_back({record_head(before) += stored, newest});
                      });
  cleared_ = true;
}

CommitIds::Capture CommitIds::capture() {
  piled_up_ = false;
  Capture capture{std::exchange(to_save_again_, {}), std::max(complete_since(), merged_before_),
                  std::exchange(cleared_, false)};
  if (!unsaved_.empty()) capture.records.push_back({std::exchange(unsaved_, {}), window_.newest()});
  return capture;
}

void CommitIds::note_saved(LogOffset start, size_t slots, Version newest) {
  records_.push_back({start, slots, newest});
  saved_slots_ += slots;
}

SavedIds CommitIds::save(Capture& capture, uint64_t most_bytes) {
  if (std::exchange(capture.cleared, false)) {
    records_.clear();
    saved_slots_ = 0;
    saved_since_ = 0;
  }
  for (; !capture.records.empty(); capture.records.pop_front()) {
    const auto& [bytes, newest] = capture.records.front();
    const LogOffset start = log_.end();
    log_.append(bytes);
    note_saved(start, (bytes.size() - kRecordHeadBytes) / IdWindow::kSlotBytes, newest);
  }
  log_.sync();
  for (; !records_.empty() && saved_slots_ - records_.front().slots >= window_slots_; records_.pop_front()) {
    saved_slots_ -= records_.front().slots;
  }
  for (; exceed(most_bytes); records_.pop_front()) {
    saved_slots_ -= records_.front().slots;
    saved_since_ = records_.front().newest + 1;
  }
  some_left_the_disk_ = saved_since_ > capture.complete_since;
  return {records_.empty() ? log_.end() : records_.front().start, log_.end(),
          std::max(capture.complete_since, saved_since_)};
}

}  // namespace tidemark
