#include "store/read_set.h"

#include <algorithm>

namespace tidemark {

using Kind = Operation::Kind;

ReadSet::ReadSet(std::span<const Commit> commits) {
  for (const Commit& commit : commits) {
    if (const auto& id = commit.id()) ids_.push_back(*id);
    if (!commit.has_conditions() && commit.count(Kind::kErase) == 0) continue;
    for (ByteReader reader(commit.encoded()); !reader.done();) {
      const auto [kind, key, value] = read_operation(reader);
      const bool blind = kind == Kind::kPut && commit.procedure() == nullptr;
      if (!blind && kind != Kind::kEraseRange && kind != Kind::kClearPage) keys_.push_back(key);
    }
  }
  std::ranges::sort(keys_);
  std::ranges::sort(ids_);
}

bool ReadSet::is_changed_by(const Operation& edit) const {
  const auto first = std::ranges::lower_bound(keys_, edit.key);
  if (first == keys_.end()) return false;
  return edit.kind == Kind::kEraseRange ? edit.range().contains(*first) : *first == edit.key;
}

bool ReadSet::has_id(Bytes logged) const {
  return !logged.empty() && std::ranges::binary_search(ids_, load_fixed<CommitId>(logged.data()));
}

}  // namespace tidemark
