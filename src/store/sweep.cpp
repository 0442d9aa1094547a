#include "store/sweep.h"

#include <ranges>

#include "page/page_image.h"
#include "page/page_writer.h"
#include "store/disk/patch_base.h"

namespace tidemark {
namespace {

// Even finding that a patched leaf stays may take a read, though most patches are cached.
constexpr size_t kTracesPerPage = 4;
// Enough work to repay waking a thread.
constexpr size_t kLeavesPerJob = 32;
// A lower stack stays, unless it has to move.
constexpr unsigned kLowestFolded = 3;
// That is up to its checkpoint, which must read it again.
constexpr unsigned kLowestFoldedIfPending = 8;
// These take under 5 MiB.
constexpr size_t kMostSinglePatchesNoted = 200'000;

}  // namespace

void CopiedLeaves::note_old_chain(const ChainPlaces& chain) {
  if (FileLayout::stack_height(chain.front()) != 0) {
    folded[chain.front()] = chain;
  } else if (chain.size() == 2 && below.size() < kMostSinglePatchesNoted) {
    below[chain.front()] = chain.back();
  }
}

ChainPlaces CopiedLeaves::old_chain(uint64_t where) const {
  if (const auto found = below.find(where); found != below.end()) return {where, found->second};
  const auto found = folded.find(where);
  return found != folded.end() ? found->second : ChainPlaces();
}

void Sweep::look(const Ref& root, const SpareThreads& threads) {
  look_at(root, {});
  // Asked for together, neighbours in the file share an operation of the disk.
  std::vector<uint64_t> wanted;
  wanted.reserve(leaves_.size());
  for (const Leaf& leaf : leaves_) wanted.push_back(leaf.ref.where);
  file_.records().prefetch_chains(std::move(wanted), Links::kPatches);
  for_each_leaf(threads, [&](Leaf& leaf) {
    leaf.chain = file_.records().trace(leaf.ref.where);
    if (!leaf.pending) leaf.to_move = records_to_move(leaf.chain);
  });
  for (const Leaf& leaf : leaves_) {
    if (leaf.pending && (FileLayout::stack_height(leaf.ref.where) >= kLowestFoldedIfPending ||
                         std::ranges::any_of(leaf.chain, std::bind_front(&Sweep::lies_in_victim, this))))
      passed_.push_back(leaf.ref.where);
  }
  std::erase_if(leaves_, [](const Leaf& leaf) { return leaf.to_move == 0; });
  for (const Leaf& leaf : leaves_) {
    if (leaf.to_move == leaf.chain.size() || goes_whole(leaf)) file_.records().prefetch(leaf.chain.back());
  }
  for_each_leaf(threads, [&](Leaf& leaf) { copy_leaf(leaf); });
}

void Sweep::for_each_leaf(const SpareThreads& threads, const auto& work) {
  threads.share((leaves_.size() + kLeavesPerJob - 1) / kLeavesPerJob, [&](size_t job) {
    for (Leaf& leaf : leaves_ | std::views::drop(job * kLeavesPerJob) | std::views::take(kLeavesPerJob))
      despite_damage(leaf.low, [&] { work(leaf); });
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
    ++leaves_seen_;
    const Page* pending = ref.unsaved();
    const Ref stored = pending != nullptr ? Ref{.where = file_.recipe_of(*pending).where} : ref;
    const bool moves = lies_in_victim(stored.where);
    if (moves || stored.patch()) leaves_.push_back({stored, low, pending != nullptr});
    if (moves || (stored.patch() && leaves_.size() % kTracesPerPage == 0)) count_page();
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
  if (FileLayout::stack_height(chain.front()) >= kLowestFolded) count = std::max(count, chain.size() - 1);
  if (count > 0) ++moving_;
  return count;
}

bool Sweep::goes_whole(const Leaf& leaf) const {
  const auto& [ref, low, pending, chain, count] = leaf;
  if (!ref.patch()) return ref.bare();
  // If its whole record moves, that may as well take in the patch.
  if (count == chain.size() || ref.birth <= plan_.cold_until) return true;
  uint64_t patch_bytes = 0;
  for (size_t i = 0; i + 1 < chain.size(); ++i) patch_bytes += file_.layout().extent(chain[i]).size;
  return 100 * patch_bytes > kLeafPatchPercent * file_.layout().extent(chain.back()).size;
}

void Sweep::copy_leaf(Leaf& leaf) {
  auto& [ref, low, pending, chain, count] = leaf;
  const ChainPlaces old_chain = chain;
  const bool stacked = FileLayout::stack_height(ref.where) != 0;
  const bool whole = goes_whole(leaf);
  if (stacked) count = 1;
  if (whole || is_doubtful(chain) || !(stacked ? try_fold(chain) : try_copy(chain, count))) {
    chain.front() = write_whole(ref, chain.back());
    chain.resize(1);
    count = 1;
  }
  const std::lock_guard lock(mutex_);
  copies_.emplace(ref.where, Copy{chain, count, old_chain});
}

// Only a checksum covers a place, and one outside the file must not size the count.
bool Sweep::is_doubtful(const ChainPlaces& chain) const {
  return std::ranges::any_of(chain, [&](uint64_t where) {
    return file_.is_rotten(where) || !file_.space().may_hold(file_.layout().segment_of(where));
  });
}

// Makes one patch of a stack, which needs no read of the whole record.
bool Sweep::try_fold(ChainPlaces& chain) {
  std::optional<PatchBase> base = PatchBase::of(file_, chain.front(), Access::kOnce);
  if (!base || base->record.patch() || base->replaced.size() > file_.geometry().page_size) return false;
  chain = {sink_.add_copy({chain.front(), std::move(base->replaced)}, plan_.made), base->record.where};
  return true;
}

// Copying records needs no unpacking, and no read of those that stay.
bool Sweep::try_copy(ChainPlaces& chain, size_t count) {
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
    const auto& [chain, count, old_chain] = found->second;
    copied.note_old_chain(old_chain);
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
