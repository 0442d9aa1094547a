#include "store/tip.h"

#include "page/page_image.h"
#include "page/page_writer.h"
#include "page/pending_leaf.h"

namespace tidemark {
namespace {

// Reading a label's history takes a moment, and a shorter gap does no harm.
constexpr Version kLeastGap = 8192;

void free_unsaved(const Ref& ref) {
  const Page* page = ref.unsaved();
  if (page == nullptr) return;
  for (size_t i = 0; i < page->ref_count(); ++i) free_unsaved(page->ref(i));
  PageHandle::release(page);
}

}  // namespace

Tip::Tip(PageFile& file, const Ref& root, const Label& label, EraseOutline erases, GapsIn gaps_in)
    : file_(file),
      gaps_in_(std::move(gaps_in)),
      lifetimes_(file.space(), file.geometry().page_size),
      erases_(std::move(erases)) {
  file.note_large_value(label.version);  // nothing is known of earlier ones
  move_to(root, label);
  publish(state());
  file.set_newest([this] { return published().snapshot; });
}

Tip::~Tip() { free_unsaved(snapshot_->root()); }

void Tip::move_to(const Ref& root, const Label& label) {
  if (gaps_in_ && label.version > (snapshot_ ? snapshot_->version() : 0) + kLeastGap)
    file_.records().clock().set(gaps_in_(label));
  ++generation_;
  snapshot_ = std::make_shared<const Snapshot>(file_, root, label, file_.saved_pages() + unsaved_pages_,
                                               lifetimes_.lease(generation_, label.version));
  State next{snapshot_, generation_, changes_};
  const std::lock_guard lock(state_mutex_);
  std::swap(state_, next);
}

void Tip::adopt(TreeChange& change) {
  TIDEMARK_CHECK(change.generation() == next_generation());
  auto [unsaved, pending, memory] = change.adopt();
  unsaved += unsaved_pages_;
  pending += pending_leaves_;
  memory += unsaved_memory_;
  // Other cores have just used these pages, and the misses of the processor's cache can overlap.
  for (const uint64_t dropped : change.dropped().singles) __builtin_prefetch(Ref{.where = dropped}.unsaved());
  for (const uint64_t dropped : change.dropped().singles) {
    const Page* page = Ref{.where = dropped}.unsaved();
    if (page == nullptr) {
      dropped_.singles.push_back(dropped);
      continue;
    }
    if (page->maker <= being_saved_) {
      dropped_while_saving_.push_back(page);
    } else if (const uint64_t where = page->saved_where; where != 0) {
      dropped_.singles.push_back(where);
    }
    lifetimes_.retire_memory(page);
    --unsaved;
    pending -= page->pending() ? 1 : 0;
    memory -= page->footprint();
  }
  std::ranges::copy(change.dropped().subtrees, std::back_inserter(dropped_.subtrees));
  if (memory > unsaved_memory_ + largest_change_) largest_change_ = memory - unsaved_memory_;
  unsaved_pages_ = unsaved;
  pending_leaves_ = pending;
  unsaved_memory_ = memory;
  leaked_ |= change.leaked();
  blind_.add(change.blind());
}

void Tip::advance(TreeChange& change, const Ref& root, const Label& label) {
  advance_only(change, root, label);
  collect();
}

void Tip::advance_only(TreeChange& change, const Ref& root, const Label& label) {
  const size_t before = dropped_.singles.size() + dropped_while_saving_.size();
  adopt(change);
  const uint64_t replaced = dropped_.singles.size() + dropped_while_saving_.size() - before;
  replaced_pages_ += replaced - std::min(replaced, change.patched());
  replaced_pages_ += change.dropped_count() - change.dropped().singles.size();
  if (!change.listed()) all_listed_ = false;
  const Version earlier = snapshot_->version();
  ++changes_;
  move_to(root, label);
  // An age spans several changes, so a pause counts as if each of them had taken as long:
  // journal/cheap-saving.md.
  file_.records().cache().pass_time(RecordFile::kChangesInAge *
                                    file_.records().clock().between(earlier, label.version));
}

void Tip::rearrange(TreeChange& change, const Ref& root) {
  adopt(change);
  move_to(root, Label(snapshot_->label()));
  collect();
}

void Tip::assume_restore_id(uint64_t restore_id) {
  Label label = snapshot_->label();
  label.restore_id = restore_id;
  move_to(Ref(snapshot_->root()), label);
  collect();
}

void Tip::advance_saved(const Ref& root, const Label& label, const std::vector<RetiredSegment>& retired) {
  ++changes_;
  forget_erases_up_to(label.version);
  move_to(root, label);
  lifetimes_.retire_segments(retired, generation_);
}

void Tip::forget_erases_up_to(Version version) { erases_ = RecentErases(EraseOutline(version)); }

void Tip::collect() {
  lifetimes_.collect();
  file_.reserve(unsaved_memory_ / file_.geometry().page_size + lifetimes_.held_pages() + draft_pages_);
  // Settling moves the tip without changing it. Readers follow, or they would keep its old pages in memory.
  if (const State tip = state(); tip.changes == published().changes) publish(tip);
}

void Tip::reserve_for_draft(uint64_t pages) {
  draft_pages_ = pages;
  collect();
}

void Tip::expect_unsaved(uint64_t pages, uint64_t memory) {
  unsaved_pages_ += pages - std::exchange(expected_pages_, pages);
  unsaved_memory_ += memory - std::exchange(expected_memory_, memory);
}

void Tip::add_dropped(const TreeChange& change) {
  std::ranges::copy(change.dropped().singles, std::back_inserter(dropped_.singles));
  std::ranges::copy(change.dropped().subtrees, std::back_inserter(dropped_.subtrees));
  leaked_ |= change.leaked();
}

Tip::Capture Tip::begin_checkpoint() {
  being_saved_ = generation_;
  file_.note_captured(generation_);
  file_.small_frames().start_afresh();
  replaced_pages_ = 0;
  all_listed_ = true;
  largest_earlier_change_ = largest_change_.exchange(0);
  return {snapshot_,
          generation_,
          std::exchange(dropped_, {}),
          std::exchange(leaked_, false),
          pending_leaves_ != 0,
          std::exchange(blind_, {}),
          erases_.outline()};
}

void Tip::end_checkpoint(const Capture& capture, const std::vector<RetiredSegment>& retired) {
  file_.note_durable();
  for (const Page* page : std::exchange(dropped_while_saving_, {})) {
    dropped_.singles.push_back(page->saved_where);
    // Its successor holds it, and must not thereby hold all that came before.
    if (const Page* earlier = page->pending() ? PendingLeaf::of(*page).give_up_earlier() : nullptr)
      lifetimes_.retire_memory(earlier);
  }
  being_saved_ = 0;
  // A reader of any snapshot so far may be building a pending leaf from the records that it had until now.
  lifetimes_.retire_segments(retired, capture.has_pending ? next_generation() : capture.generation);
}

Ref Tip::settle_page(const Ref& ref) {
  const Page* page = ref.unsaved();
  const Ref saved = saved_ref(ref);
  if (!page->pending()) {
    page->recently_used.store(page->level() != Page::kValueLevel, std::memory_order_relaxed);
    file_.cache().insert(saved.place(), PageHandle::share(page));
  } else {
    --pending_leaves_;
    file_.cache().move_leaf(PageFile::cache_place(*page), saved.place());
  }
  unsaved_memory_ -= page->footprint();
  lifetimes_.retire_memory(page);
  --unsaved_pages_;
  return saved;
}

void Tip::expect_to_settle(const Page& page, size_t first) {
  page.prefetch_unsaved_children();
  for (size_t i = first; i < page.ref_count(); ++i) {
    const Page* child = Ref{.where = page.where(i)}.unsaved();
    if (child == nullptr || child->saved_where == 0) continue;
    file_.cache().expect(child->pending() ? PageFile::cache_place(*child)
                                          : Ref{.where = child->saved_where}.place());
  }
}

// Children go first, because a cached page must not point into memory.
bool Tip::settle_below(const Page& page, bool resuming, size_t& budget) {
  const bool interior = page.is_interior();
  const size_t first = interior && resuming && page.saved_where == 0 ? page.child_for(settle_from_) : 0;
  expect_to_settle(page, first);
  for (size_t i = first; i < page.ref_count(); ++i) {
    const Page* child = Ref{.where = page.where(i)}.unsaved();
    if (child == nullptr) continue;
    if (interior && i > first && budget == 0 && page.key(i).compare(settle_from_) > 0) {
      settle_from_ = page.key(i).str();
      return false;
    }
    if (!settle_below(*child, resuming && i == first, budget)) return false;
    if (child->saved_where != 0) PageWriter::settle(page, i, settle_page(page.ref(i)));
    budget -= budget > 0 ? 1 : 0;
  }
  return true;
}

bool Tip::settle(size_t pages) {
  Ref root = snapshot_->root();
  const Page* page = root.unsaved();
  const bool done = page == nullptr || settle_below(*page, true, pages);
  if (done) settle_from_.clear();
  if (page == nullptr) return true;
  if (done && page->saved_where != 0) root = settle_page(root);
  move_to(root, Label(snapshot_->label()));
  collect();
  return done;
}

Tip::State Tip::state() const {
  const std::lock_guard lock(state_mutex_);
  return state_;
}

}  // namespace tidemark
