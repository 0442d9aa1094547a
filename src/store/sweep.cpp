#include "store/sweep.h"

#include <ranges>

#include "page/page_image.h"
#include "page/page_writer.h"
#include "store/disk/record.h"

namespace tidemark {
namespace {

// Even finding that a patched leaf stays may take a read, though most patches are cached.
constexpr size_t kTracesPerPage = 4;
// Enough work to repay waking a thread.
constexpr size_t kLeavesPerJob = 32;

}  // namespace

void Sweep::look(const Ref& root, const SpareThreads& threads) {
  look_at(root, {});
  threads.share((leaves_.size() + kLeavesPerJob - 1) / kLeavesPerJob, [&](size_t job) {
    for (const Leaf& leaf : leaves_ | std::views::drop(job * kLeavesPerJob) | std::views::take(kLeavesPerJob))
      despite_damage(leaf.low, [&] { copy_leaf(leaf.ref); });
  });
}

void Sweep::despite_damage(const Key& low, const auto& work) {
  try {
    work();
  } catch (const Error& error) {
    if (error.code() != Code::kCorrupt) throw;
    file_.suspect(low.str());
  }
}

bool Sweep::look_at(const Ref& ref, const Key& low) {
  if (ref.birth < plan_.oldest_birth) return true;
  if (ref.childless()) {
    const bool moves = ref.unsaved() == nullptr && lies_in_victim(ref.where);
    if (moves || (ref.unsaved() == nullptr && ref.patch())) leaves_.push_back({ref, low});
    if (moves || (ref.patch() && leaves_.size() % kTracesPerPage == 0)) count_page();
    return true;
  }
  count_page();
  PageHandle page;
  despite_damage(low, [&] {
    const bool moves = ref.unsaved() == nullptr && records_to_move(file_.records().trace(ref.where)) > 0;
    page = file_.load(ref, Access::kOnce);
    if (ref.unsaved() == nullptr) seen_.emplace(ref.where, Seen{page, moves});
  });
  if (!page) return true;
  if (page->level() != Page::kValueLevel) return look_below(*page, low);
  for (size_t i = 0; i < page->ref_count(); ++i) look_at(page->ref(i), low);
  return true;
}

bool Sweep::lies_in_victim(uint64_t where) const {
  // Both copies of a record share a segment, but those of a bare page need not.
  const FileLayout& layout = file_.layout();
  const Extent last = layout.extent(where, Ref{.where = where}.copies() - 1);
  return plan_.victims.contains(layout.segment_of(where)) ||
         plan_.victims.contains(layout.segment_at(last.offset));
}

// A patch names the record below it, so all above the lowest that moves must move too.
size_t Sweep::records_to_move(const ChainPlaces& chain) {
  size_t count = 0;
  for (size_t i = 0; i < chain.size(); ++i) {
    if (!lies_in_victim(chain[i])) continue;
    bytes_left_behind_ += file_.layout().extent(chain[i]).size * Ref{.where = chain[i]}.copies();
    count = i + 1;
  }
  if (count > 0) ++moving_;
  return count;
}

void Sweep::copy_leaf(const Ref& ref) {
  ChainPlaces chain = file_.records().trace(ref.where);
  size_t count = records_to_move(chain);
  if (count == 0) return;
  // If its whole record moves, that may as well take in the patch.
  const bool merges = ref.patch() && (count == chain.size() || ref.birth <= plan_.cold_until);
  if (merges || ref.bare() || !try_copy(chain, count)) {
    chain.front() = write_whole(ref, chain.back());
    chain.resize(1);
    count = 1;
  }
  const std::lock_guard lock(mutex_);
  copies_.emplace(ref.where, Copy{chain, count});
}

// Copying records needs no unpacking, and no read of those that stay.
bool Sweep::try_copy(ChainPlaces& chain, size_t count) {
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
  return true;
}

uint64_t Sweep::write_whole(const Ref& ref, uint64_t old_whole) {
  const PageHandle page = file_.load(ref, Access::kOnce);
  std::string flat;
  PageImage::flatten(*page, flat);
  const bool cached = file_.records().cache().contains(Ref{.where = old_whole}.place());
  return sink_.add_copy(
      {old_whole | Ref::kChildless, whole_record(file_.records().codec(), *page, flat), cached}, plan_.made);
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
    if (!look_at(cells[i].ref, cells[i].key.size() == 0 ? low : cells[i].key)) return false;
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
  const bool interior = page->is_interior();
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
