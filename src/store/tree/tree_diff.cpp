#include "store/tree/tree_diff.h"

#include <bitset>
#include <boost/unordered/unordered_flat_map.hpp>

namespace tidemark {
namespace {

// Neighbouring places share a word, so that the pages of a whole file take little memory.
class PageSet {
 public:
  bool insert(const Ref& ref) {
    uint64_t& word = words_[ref.where / 64];
    return (std::exchange(word, word | bit(ref)) & bit(ref)) == 0;
  }
  [[nodiscard]] bool contains(const Ref& ref) const {
    const auto found = words_.find(ref.where / 64);
    return found != words_.end() && (found->second & bit(ref)) != 0;
  }

 private:
  static uint64_t bit(const Ref& ref) { return uint64_t{1} << ref.where % 64; }
  boost::unordered_flat_map<uint64_t, uint64_t> words_;
};

// A new interior page has most of its predecessor's children at the same positions. Walking the two side by
// side settles those without a look-up; the others are looked up in the set of all that the new pages point
// to.
class TreeDiff {
 public:
  TreeDiff(const PageSource& pages, TreeChange& change, const std::function<bool(const Ref&)>& visit_if_new)
      : pages_(pages), change_(change), visit_if_new_(visit_if_new) {}

  // `old` is a guess at the page that `ref` replaces. A wrong one costs only time.
  void note_new(const Ref& ref, const Ref* old) {
    if (!reached_.insert(ref)) fail(Code::kCorrupt, "the new tree points to one page twice");
    if (!visit_if_new_(ref) || ref.childless()) return;
    const PageHandle page = pages_.load(ref, Access::kOnce);
    const PageHandle before = old != nullptr && page->ref_count() > 0 ? try_load(*old) : PageHandle();
    const size_t paired = before ? std::min(page->ref_count(), before->ref_count()) : 0;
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

  void drop_old(const Ref& old) {
    const auto kept = children_kept_.find(old.where);
    const PageHandle page = kept != children_kept_.end() ? pages_.load(old, Access::kOnce) : PageHandle();
    if (!page) {
      change_.drop_tree(old, [&](const Ref& ref) {
        if (!children_kept_.contains(ref.where)) return reached_.contains(ref);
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

  [[nodiscard]] PageHandle try_load(const Ref& old) const {
    try {
      return old.childless() ? PageHandle() : pages_.load(old, Access::kOnce);
    } catch (const Error&) {
      return {};
    }
  }

  const PageSource& pages_;
  TreeChange& change_;
  const std::function<bool(const Ref&)>& visit_if_new_;
  PageSet reached_;
  boost::unordered_flat_map<uint64_t, Positions> children_kept_;  // by the old parent's Ref::where
};

}  // namespace

void drop_replaced(const PageSource& pages, const Ref& old_root, const Ref& root, TreeChange& change,
                   const std::function<bool(const Ref&)>& visit_if_new) {
  TreeDiff diff(pages, change, visit_if_new);
  diff.note_new(root, &old_root);
  diff.drop_old(old_root);
}

}  // namespace tidemark
