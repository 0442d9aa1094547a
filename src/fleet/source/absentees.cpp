#include "fleet/source/absentees.h"

#include <algorithm>
#include <set>

#include "replica/known_fleet.h"

namespace tidemark {

void Absentees::add(FollowerRow row) {
  const std::scoped_lock lock(mutex_);
  const uint64_t id = row.id;
  entries_[id] = {std::move(row), context_.now()};
  if (entries_.size() <= kMostKnownFollowers) return;
  entries_.erase(evictions_.next(entries_, &Entry::added));
}

void Absentees::erase(uint64_t id) {
  const std::scoped_lock lock(mutex_);
  entries_.erase(id);
}

void Absentees::erase_if(const std::function<bool(uint64_t, Duration)>& gone) {
  const Instant now = context_.now();
  const std::scoped_lock lock(mutex_);
  std::erase_if(entries_, [&](const auto& each) { return gone(each.first, now - each.second.added); });
}

std::vector<FollowerRow> Absentees::with(std::vector<FollowerRow> rows) const {
  std::set<uint64_t> listed;
  for (const FollowerRow& row : rows) listed.insert(row.id);
  const Instant now = context_.now();
  const std::scoped_lock lock(mutex_);
  for (const auto& [id, entry] : entries_) {
    if (listed.contains(id)) continue;
    FollowerRow& row = rows.emplace_back(entry.row);
    row.lag_ms += to_millis(now - entry.added);
    row.last_contact_ms += to_millis(now - entry.added);
  }
  return rows;
}

}  // namespace tidemark
