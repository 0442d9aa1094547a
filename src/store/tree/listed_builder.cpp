#include "store/tree/listed_builder.h"

#include "page/page_writer.h"

namespace tidemark {

bool ListedBuilder::may_lead_to_listed(const Ref& ref) const {
  return is_listed(ref) ||
         (manner_.in_use && ref.unsaved() != nullptr && !ref.childless() && ref.unsaved()->is_interior());
}

std::pair<size_t, size_t> ListedBuilder::children_of(const Page& page) const {
  if (!page.is_interior()) return {};
  return {page.child_for(from_), until_ ? page.lower_bound(*until_) + 1 : page.count()};
}

PageHandle ListedBuilder::load(const Ref& ref) {
  if (!is_listed(ref)) return PageHandle::borrow(ref.unsaved());
  if (const auto found = loaded_.find(ref.where); found != loaded_.end()) return found->second;
  // The base's parents are needed again: to count what has been dropped, and to be patched.
  return loaded_[ref.where] = pages_.load(ref, ref.childless() ? Access::kOnce : Access::kKeep);
}

PageHandle ListedBuilder::try_load(const Ref& ref) try { return load(ref); } catch (const Error&) {
  return {};  // build() tries again
}

void ListedBuilder::gather(const Ref& ref, const KeyRange& range, size_t most, std::vector<Ref>& parents) {
  const PageHandle page = try_load(ref);
  if (!page || page->is_leaf()) return;
  if (page->level() == 1) return parents.push_back(ref);
  const size_t first = page->child_for(from_);
  for (size_t i = first; page->level() > 2 && i < page->count(); ++i) {
    if (is_listed(page->ref(i))) pages_.prefetch(page->ref(i));
  }
  for (size_t i = first; i < page->count() && !until_; ++i) {
    const Ref child = page->ref(i);
    if (!may_lead_to_listed(child)) continue;
    KeyRange own = page->child_range(i, range);
    page->level() > 2 ? gather(child, own, most, parents) : parents.push_back(child);
    if (!until_ && parents.size() >= most && !own.high.empty()) until_ = std::move(own.high);
  }
}

void ListedBuilder::prepare_leaves(const Page& parent, std::vector<Ref>& to_read) {
  for (size_t i = 0; i < parent.count(); ++i) {
    if (!FileLayout::is_listed(parent.where(i))) continue;
    const Ref leaf = parent.ref(i);
    auto patch = manner_.blind ? tree_.as_patch(leaf) : std::nullopt;
    patch ? static_cast<void>(patches_.emplace(leaf.where, std::move(*patch))) : to_read.push_back(leaf);
  }
}

void ListedBuilder::prepare(const Ref& root, std::string from, size_t most_parents) {
  from_ = std::move(from);
  std::vector<Ref> parents;
  if (may_lead_to_listed(root)) gather(root, {}, most_parents, parents);
  pages_.prefetch_all(parents);
  std::vector<Ref> leaves;
  for (const Ref& ref : parents) {
    if (const PageHandle parent = try_load(ref)) prepare_leaves(*parent, leaves);
  }
  pages_.prefetch_all(leaves);
  for (const Ref& leaf : leaves) try_load(leaf);
}

std::optional<Ref> ListedBuilder::build_pending(const Ref& leaf, Building& building) {
  const auto patch = patches_.find(leaf.where);
  if (patch == patches_.end()) return std::nullopt;
  PatchedLeaf patched{
      .held = patch->second.base, .birth = leaf.birth, .patch = patch->second.bytes, .hash = leaf.hash};
  return building.patcher.add(patched);
}

Ref ListedBuilder::build_page(const Ref& ref, const Key& low, Building& building) {
  if (!may_lead_to_listed(ref)) return ref;
  PageHandle page;
  try {
    if (const auto pending = build_pending(ref, building)) return *pending;
    page = load(ref);
  } catch (const Error& error) {
    return building.on_damage(ref, low, error);
  }
  std::vector<Amendment> amendments;
  for (auto [i, end] = children_of(*page); i < end; ++i) {
    const Ref child = page->ref(i);
    const Ref built = build_page(child, i == 0 ? low : page->key(i), building);
    if (built.where != child.where) amendments.push_back({i, built});
  }
  if (!is_listed(ref) && amendments.empty()) return ref;
  Page* copy = building.change.make_page();
  PageWriter(*copy).copy(*page);
  PageWriter(*copy).amend(amendments);
  is_listed(ref) ? file_.cache().erase(ref.place()) : building.change.drop(ref);
  return Ref::to_unsaved(copy, ref.birth);
}

Ref ListedBuilder::build(const Ref& root, TreeChange& change, const OnDamage& on_damage) {
  Building building{change, {file_, change}, on_damage};
  const Ref built = build_page(root, {}, building);
  building.patcher.flush();
  // Now, while the pages are in the processor's cache, and not in the next step.
  static_cast<void>(hash_of(built));
  return built;
}

}  // namespace tidemark
