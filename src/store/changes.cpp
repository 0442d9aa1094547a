#include "store/changes.h"

#include "store/tree/tree_reader.h"

namespace tidemark {
namespace {

constexpr size_t kLeavesAhead = 16;

std::string just_after(const Key& key) { return key.str() + '\0'; }

// Each step returns whether to go on.
class ChangeWalk {
 public:
  ChangeWalk(const Snapshot& snapshot, const ChangesQuery& query, Access access, const BeforeValue& before)
      : snapshot_(snapshot), query_(query), access_(access), before_(before) {}

  Changes run() && {
    const auto& [low, high] = query_.range;
    // Every other birth is under the signed hash, but a source can give the root any.
    if (is_new(snapshot_.version()) && (high.empty() || low < high)) walk(snapshot_.root(), {});
    return std::move(found_);
  }

 private:
  [[nodiscard]] bool is_new(Version version) const { return version > query_.since; }

  bool walk(const Ref& ref, const KeyRange& own) {
    const PageHandle page = reader_.load(ref, {own.low, {}});
    return page->is_leaf() ? walk_leaf(*page, own) : walk_children(*page, own);
  }

  bool walk_children(const Page& page, const KeyRange& own) {
    const auto& [low, high] = query_.range;
    std::vector<size_t> changed;
    const size_t end = high.empty() ? page.count() : page.lower_bound(high) + 1;
    for (size_t i = page.child_for(low); i < end; ++i) {
      if (is_new(page.ref(i).birth)) changed.push_back(i);
    }
    const size_t ahead =
        waits_for_disk(access_) && page.level() == 1 ? std::min<uint64_t>(kLeavesAhead, query_.limit) : 0;
    for (size_t step = 0, asked = 1; step < changed.size(); ++step) {
      for (; asked < changed.size() && asked <= step + ahead; ++asked)
        snapshot_.pages().prefetch(page.ref(changed[asked]));
      if (!walk(page.ref(changed[step]), page.child_range(changed[step], own))) return false;
    }
    return true;
  }

  // A stamp stands for the gap on its cell's left too, since a put hides whether a delete stamped the cell
  // before. No stamp covers the gap after the last cell, so that one counts whenever the leaf is new.
  bool walk_leaf(const Page& leaf, const KeyRange& own) {
    const auto gap_before = [&](size_t index) {
      return index == 0 ? own.low : just_after(leaf.key(index - 1));
    };
    for (size_t i = leaf.lower_bound(query_.range.low); i < leaf.count(); ++i) {
      const bool beyond = !query_.range.high.empty() && leaf.key(i).compare(query_.range.high) >= 0;
      if (is_new(leaf.stamp(i))) {
        const Cell cell = leaf.cell(i);
        if (!erase({gap_before(i), cell.key.str()})) return false;
        if (!beyond && is_new(cell.value_version()) && !put(cell)) return false;
      }
      if (beyond) return false;
    }
    return erase({gap_before(leaf.count()), own.high});
  }

  // Gaps with only new cells between them make one range, which is listed before those cells.
  bool erase(KeyRange gap) {
    const auto& [low, high] = query_.range;
    if (gap.low < low) gap.low = low;
    if (!high.empty() && (gap.high.empty() || gap.high > high)) gap.high = high;
    if (!gap.high.empty() && gap.low >= gap.high) return true;
    if (!last_erase_ || gap.low != erase_reaches_) {
      if (!admit(gap.low, gap.high.size())) return false;
      last_erase_ = found_.list.size();
      found_.list.push_back({Change::Kind::kEraseRange, std::move(gap.low)});
    }
    found_.list[*last_erase_].value = erase_reaches_ = std::move(gap.high);
    return true;
  }

  bool put(const Cell& cell) {
    std::string key = cell.key.str();
    if (!admit(key, cell.large() ? cell.large_size : cell.value.size())) return false;
    if (key == erase_reaches_) erase_reaches_ += '\0';
    std::string value(cell.value);
    if (cell.large()) snapshot_.append_value(key, access_, {}, value);
    found_.list.push_back({Change::Kind::kPut, std::move(key), std::move(value)});
    return true;
  }

  bool admit(const std::string& key, size_t value_bytes) {
    if (found_.list.size() >= query_.limit || bytes_ >= query_.most_bytes) {
      found_.next = key;
      return false;
    }
    if (before_) before_(key.size() + value_bytes);
    bytes_ += key.size() + value_bytes;
    return true;
  }

  const Snapshot& snapshot_;
  const ChangesQuery& query_;
  const Access access_;
  const BeforeValue& before_;
  const TreeReader reader_ = snapshot_.reader(access_);
  Changes found_;
  size_t bytes_ = 0;
  std::optional<size_t> last_erase_;
  std::string erase_reaches_;  // where a gap must begin to join it
};

}  // namespace

Changes list_changes(const Snapshot& snapshot, const ChangesQuery& query, Access access,
                     const BeforeValue& before) {
  return ChangeWalk(snapshot, query, access, before).run();
}

bool has_changes(const Snapshot& snapshot, Version since, const KeyRange& range, Access access) {
  return list_changes(snapshot, {.since = since, .range = range, .limit = 0}, access).next.has_value();
}

}  // namespace tidemark
