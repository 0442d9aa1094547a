#include "store/sweep.h"

#include "page/page_writer.h"
#include "store/disk/record.h"

namespace tidemark {
namespace {

constexpr size_t kTracesPerPage = 8;

}  // namespace

bool Sweep::look(const Ref& ref, const Key& low) {
  if (ref.birth < plan_.oldest_birth) return true;
  PageHandle page;
  try {
    const ChainPlaces chain = ref.unsaved() == nullptr ? file_.records().trace(ref.where) : ChainPlaces();
    const size_t count = records_to_move(chain);
    // Even finding that a leaf stays may have taken a read of its patches, though most are cached.
    const bool counts = count > 0 || !ref.childless() || (ref.patch() && ++traced_ % kTracesPerPage == 0);
    if (counts && pages_left_ > 0) --pages_left_;
    if (count == 0 && ref.childless()) return true;
    moving_ += count > 0 ? 1 : 0;
    if (count > 0 && try_copy(ref, chain, count)) return true;
    page = file_.load(ref, Access::kOnce);
    if (ref.unsaved() == nullptr) seen_.emplace(ref.where, Seen{page, count > 0});
  } catch (const Error& error) {
    if (error.code() != Code::kCorrupt) throw;
    file_.suspect(low.str());
    return true;
  }
  if (page->level() != Page::kValueLevel) return look_below(*page, low);
  for (size_t i = 0; i < page->ref_count(); ++i) look(page->ref(i), low);
  return true;
}

// A patch names the record below it, so all above the lowest that moves must move too.
size_t Sweep::records_to_move(const ChainPlaces& chain) const {
  const FileLayout& layout = file_.layout();
  for (size_t count = chain.size(); count > 0; --count) {
    const Ref ref{.where = chain[count - 1]};
    for (unsigned copy = 0; copy < ref.copies(); ++copy) {
      if (plan_.victims.contains(layout.segment_at(layout.extent(ref.where, copy).offset))) return count;
    }
  }
  return 0;
}

// Copying records needs no unpacking, and no read of those that stay.
bool Sweep::try_copy(const Ref& ref, ChainPlaces chain, size_t count) {
  if (!ref.childless() || ref.bare() || (ref.patch() && ref.birth <= plan_.cold_until)) return false;
  // Only a checksum covers a place, and one outside the file must not size the count.
  const auto doubtful = [&](uint64_t where) {
    return file_.is_rotten(where) || !file_.space().may_hold(file_.layout().segment_of(where));
  };
  if (std::ranges::any_of(chain, doubtful)) return false;
  Chain records(count);
  for (size_t i = 0; i < count; ++i) {
    records[i].where = chain[i];
    if (!file_.records().read(records[i], {Access::kOnce})) return false;
  }
  for (size_t i = count; i-- > 0;) {
    if (i + 1 < chain.size()) set_earlier_record(records[i].bytes, chain[i + 1]);
    chain[i] = sink_.add_copy(std::move(records[i]), plan_.made);
  }
  copies_.emplace(ref.where, Copy{std::move(chain), count});
  return true;
}

bool Sweep::look_below(const Page& page, const Key& low) {
  if (page.ref_count() == 0) return true;
  Cells cells;
  page.append_cells(cells);
  const size_t first = page.is_leaf() ? page.lower_bound(plan_.from) : page.child_for(plan_.from);
  for (size_t i = first; i < cells.size(); ++i) {
    if (page.is_leaf() && !cells[i].large()) continue;
    if (pages_left_ == 0 && i > first) {
      until_ = cells[i].key.str();
      return false;
    }
    if (!look(cells[i].ref, cells[i].key.size() == 0 ? low : cells[i].key)) return false;
  }
  return true;
}

Ref Sweep::move(TreeChange& change, const Ref& ref, CopiedLeaves& copied) const {
  if (const auto found = copies_.find(ref.where); found != copies_.end()) {
    const auto& [chain, count] = found->second;
    copied.use.add_page({chain.data(), chain.size()}, ref.birth);
    copied.built_on.insert(chain.begin() + static_cast<ptrdiff_t>(count), chain.end());
    change.drop(ref);
    return {ref.birth, ref.hash, chain.front()};
  }
  const auto seen = seen_.find(ref.where);
  const Page* page = seen != seen_.end() ? seen->second.page.get() : ref.unsaved();
  if (page == nullptr || ref.birth < plan_.oldest_birth) return ref;
  Page* copy = nullptr;
  const auto make_copy = [&] {
    if (copy != nullptr) return;
    copy = change.make_page();
    PageWriter(*copy).copy(*page);
    change.drop(ref);
  };
  if (seen != seen_.end() && seen->second.moves) make_copy();
  const bool interior = !page->is_leaf() && page->level() != Page::kValueLevel;
  const size_t end = interior && until_ ? page->child_for(*until_) + 1 : page->ref_count();
  for (size_t i = interior ? page->child_for(plan_.from) : 0; i < end; ++i) {
    const Ref child = page->ref(i);
    const Ref moved = move(change, child, copied);
    if (moved.where == child.where) continue;
    make_copy();
    PageWriter(*copy).set_ref(i, moved);
  }
  return copy != nullptr ? Ref::to_unsaved(copy, ref.birth) : ref;
}

}  // namespace tidemark
