#include "store/logged_commits.h"

namespace tidemark {

bool holds_commits(Bytes record) {
  return record.starts_with(bytes_of(LogKind::kCommits)) ||
         record.starts_with(bytes_of(LogKind::kOldCommits));
}

std::optional<LoggedSpan> span_of(Bytes record) {
  if (holds_commits(record)) {
    LoggedCommits commits(record);
    LoggedSpan span{commits.first - 1, commits.first - 1};
    commits.for_each([&](Bytes id, Bytes) { span.after += id.size() == sizeof(LoggedConflict) ? 0 : 1; },
                     [](const Operation&) {});
    return span;
  }
  ByteReader reader(record);
  if (const auto kind = reader.fixed<LogKind>(); kind != LogKind::kLabel && kind != LogKind::kSkip)
    return std::nullopt;
  const Label label = read_label(reader);
  return LoggedSpan{label.version, label.version, label};
}

void read_operations(Bytes record, const std::function<void(Version, const Operation&)>& visit) {
  LoggedCommits commits(record);
  Version version = commits.first - 1;
  commits.for_each([&](Bytes id, Bytes) { version += id.size() == sizeof(LoggedConflict) ? 0 : 1; },
                   [&](const Operation& operation) { visit(version, operation); });
}

std::string record_of_no_commits(Version first, uint64_t time_ms) {
  std::string record(bytes_of(LogKind::kCommits));
  put_fixed(record, first);
  put_fixed(record, time_ms);
  return record;
}

void LoggedCommits::require_after(const Label& label) const {
  if (first == label.version + 1) return;
  fail(Code::kCorrupt, "the log goes on at version {}, but the data is at version {}", first, label.version);
}

}  // namespace tidemark
