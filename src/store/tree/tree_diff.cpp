#include "store/tree/tree_diff.h"

#include <bitset>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>

namespace tidemark {
namespace {

PageHandle try_load(const PageSource& pages, const Ref& ref) {
  try {
    return ref.childless() ? PageHandle() : pages.load(ref, Access::kOnce);
  } catch (const Error&) {
    return {};
  }
}

bool is_above(const Page& page, unsigned level) { return page.is_interior() && page.level() > level; }

// A new interior page has most of its predecessor's children at the same positions. Walking the two side by
// side settles those without a look-up; the others are looked up in the set of all that the new pages point
// to.
class TreeDiff {
 public:
  TreeDiff(const PageSource& pages, TreeChange& change, const std::function<bool(const Ref&)>& visit_if_new)
      : pages_(pages), change_(change), visit_if_new_(visit_if_new) {}

  // `old` is a guess at the page that `ref` replaces. A wrong one costs only time, but none is given twice.
  void note_new(const Ref& ref, const Ref* old) {
    const bool is_new = visit_if_new_(ref);
    // A staged tree may have a whole database of new pages, and its records may be counted twice.
    if ((!is_new || ref.unsaved() != nullptr) && !reached_.insert(ref.where).second)
      fail(Code::kCorrupt, "the new tree points to one page twice");
    if (!is_new || ref.childless()) return;
    const PageHandle page = pages_.load(ref, Access::kOnce);
    const PageHandle before = old != nullptr && page->ref_count() > 0 ? try_load(pages_, *old) : PageHandle();
    const size_t paired = before ? std::min(page->ref_count(), before->ref_count()) : 0;
    if (ref.unsaved() == nullptr && is_above(*page, 1)) prefetch_changed(*page, before.get(), paired);
    Positions same;
    for (size_t i = 0; i < page->ref_count(); ++i) {
      if (i < paired && page->where(i) == before->where(i)) {
        same.set(i);
      } else {
        const Ref old_child = i < paired ? before->ref(i) : Ref();
        note_new(page->ref(i), i < paired ? &old_child : nullptr);
      }
    }
    if (same.any()) children_kept_.emplace(old->where, same);
  }

  void leave_alone(const Ref& old) { reached_.insert(old.where); }

  void drop_old(const Ref& old) {
    const auto kept = children_kept_.find(old.where);
    const PageHandle page = kept != children_kept_.end() ? pages_.load(old, Access::kOnce) : PageHandle();
    if (!page) {
      change_.drop_tree(old, [&](const Ref& ref) {
        if (!children_kept_.contains(ref.where)) return reached_.contains(ref.where);
        drop_old(ref);
        return true;
      });
      return;
    }
    for (size_t i = 0; i < page->ref_count(); ++i) {
      if (!kept->second[i]) drop_old(page->ref(i));
    }
    change_.drop(old);
  }

 private:
  using Positions = std::bitset<Geometry::kLargestPage / sizeof(Ref)>;

  // The interior pages of a large staged tree have left the cache by now.
  void prefetch_changed(const Page& page, const Page* before, size_t paired) const {
    for (size_t i = 0; i < paired; ++i) {
      if (page.ref(i).birth == before->ref(i).birth) continue;
      pages_.prefetch(page.ref(i));
      pages_.prefetch(before->ref(i));
    }
  }

  const PageSource& pages_;
  TreeChange& change_;
  const std::function<bool(const Ref&)>& visit_if_new_;
  boost::unordered_flat_set<uint64_t> reached_;
  boost::unordered_flat_map<uint64_t, Positions> children_kept_;  // by the old parent's Ref::where
};

struct Bounded {
  std::string low;
  Ref ref;
};
// Neighbouring pages of one level.
using Row = std::vector<Bounded>;
// Over the same keys.
struct Rows {
  Row old;
  Row now;

  [[nodiscard]] bool share_a_page() const {
    return std::ranges::find_first_of(old, now, [](const Bounded& a, const Bounded& b) {
             return a.ref.where == b.ref.where;
           }) != old.end();
  }
  [[nodiscard]] Stretch stretch() const {
    Stretch both;
    for (const Bounded& each : old) both.old_roots.push_back(each.ref);
    for (const Bounded& each : now) both.new_roots.push_back(each.ref);
    return both;
  }
};

struct Children {
  Row row;
  unsigned level = 0;  // of their parents
};

// Nothing, if a page is low in the tree or cannot be read.
std::optional<Children> children_of(const PageSource& pages, const Row& parents) {
  // A page of this level has thousands of leaves below it.
  constexpr unsigned kStretchLevel = 2;
  Children children;
  for (const auto& [low, ref] : parents) {
    const PageHandle page = try_load(pages, ref);
    if (!page || !is_above(*page, kStretchLevel)) return std::nullopt;
    children.level = page->level();
    for (size_t i = 0; i < page->count(); ++i)
      children.row.push_back({i == 0 ? low : page->key(i).str(), page->ref(i)});
  }
  return children;
}

// Cuts them at the bounds that both have.
std::vector<Rows> cut(const Row& before, const Row& row) {
  std::vector<Rows> parts;
  for (size_t old = 0, now = 0; old < before.size() || now < row.size();) {
    const int order = old == before.size() ? 1
                      : now == row.size()  ? -1
                                           : compare(before[old].low, row[now].low);
    if (order == 0) parts.emplace_back();
    if (order <= 0) parts.back().old.push_back(before[old++]);
    if (order >= 0) parts.back().now.push_back(row[now++]);
  }
  return parts;
}

}  // namespace

void drop_replaced(const PageSource& pages, const Stretch& stretch, TreeChange& change,
                   const std::function<bool(const Ref&)>& visit_if_new, std::span<const Ref> accounted) {
  TreeDiff diff(pages, change, visit_if_new);
  for (const Ref& old : accounted) diff.leave_alone(old);
  const auto& [old_roots, new_roots] = stretch;
  for (size_t i = 0; i < new_roots.size(); ++i)
    diff.note_new(new_roots[i], i < old_roots.size() ? &old_roots[i] : nullptr);
  for (const Ref& root : old_roots) diff.drop_old(root);
}

std::vector<Stretch> drop_replaced_top(const PageSource& pages, const Ref& old_root, const Ref& root,
                                       TreeChange& change,
                                       const std::function<bool(const Ref&)>& visit_if_new) {
  std::vector<Stretch> rest;
  for (std::deque<Rows> uncut{{{{"", old_root}}, {{"", root}}}}; !uncut.empty(); uncut.pop_front()) {
    const Rows& rows = uncut.front();
    const bool shared = rows.share_a_page();
    if (shared && rows.old.size() == 1 && rows.now.size() == 1) continue;
    const auto now = shared ? std::nullopt : children_of(pages, rows.now);
    const auto old = now ? children_of(pages, rows.old) : std::nullopt;
    if (!old) {
      rest.push_back(rows.stretch());
      continue;
    }
    // Where one tree is higher, only that goes down a level.
    const bool opens_new = now->level >= old->level;
    const bool opens_old = old->level >= now->level;
    for (const Bounded& each : rows.now) {
      if (opens_new && !visit_if_new(each.ref))
        fail(Code::kCorrupt, "the new tree has an old page out of place");
    }
    for (const Bounded& each : rows.old) {
      if (opens_old) change.drop(each.ref);
    }
    for (Rows& below : cut(opens_old ? old->row : rows.old, opens_new ? now->row : rows.now)) {
      if (!below.share_a_page()) pages.prefetch(below.now[0].ref);
      uncut.push_back(std::move(below));
    }
  }
  return rest;
}

}  // namespace tidemark
