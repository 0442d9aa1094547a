#include "store/listed_start.h"

#include "store/disk/failed_reads.h"
#include "store/listed_step.h"
#include "store/tip_mover.h"
#include "store/tree/listed_builder.h"
#include "store/tree/tree_diff.h"

namespace tidemark {
namespace {

// The lists come out of the cache, but one that is full of unsaved pages has nothing to give.
constexpr uint64_t kListBytesAllowed = uint64_t{192} << 20;
// Until a source has been found, nobody knows whether steps are behind.
constexpr std::chrono::seconds kTimeToConnect(3);
constexpr uint64_t kLongAbsenceMs = 60'000;
constexpr std::chrono::seconds kRestAfterDamage(1);

}  // namespace

ListedStart::ListedStart(PageFile& file, Tip& tip, Clock& clock, const StoreOptions& options)
    : file_(file), tip_(tip), clock_(clock), options_(options), saved_root_(tip.snapshot()->root().where) {}

ListedStart::~ListedStart() { file_.set_listed(nullptr); }

// A list builds on the tree of the one before, so any other change ends the run.
bool ListedStart::can_take_a_list() const {
  const uint64_t root = tip_.state().snapshot->root().where;
  if (!tree_) return options_.lists_steps && root == saved_root_;
  return root == tree_->root().where &&
         tree_->bytes() < std::max(kListBytesAllowed, file_.page_budget_bytes() / 4);
}

void ListedStart::replay(Bytes record) {
  const auto [label, list] = ListedStep::decode(*tip_.state().snapshot, record);
  require_forward(tip_.state().snapshot->label(), label);
  if (!can_take_a_list()) {
    build_all(Damaged::kWaits);
    return build_at_once(list, label);
  }
  const auto lock = tip_.lock();
  if (!tree_) {
    tree_ = std::make_unique<ListedTree>(file_, tip_.snapshot()->root());
    first_ = tip_.next_generation();
  }
  tree_->add(list);
  file_.set_listed(tree_.get());
  unbuilt_ = is_listed(tree_->root());
  left_ = tree_->size_when_built();
  tip_.expect_unsaved(left_.pages, left_.memory);
  TreeChange nothing(file_, tip_.next_generation());
  tip_.forget_erases_up_to(label.version);
  tip_.advance(nothing, tree_->root(), label);
  started_ = clock_.now();
  // After a long absence a body will come instead, and that waits for the building.
  const uint64_t now_ms = clock_.unix_micros() / 1000;
  const bool recent = now_ms - std::min(now_ms, label.commit_time_ms) < kLongAbsenceMs;
  not_before_ =
      started_ + std::min<Duration>(recent ? kTimeToConnect : Duration(), options_.checkpoint_interval);
}

void ListedStart::build_at_once(Bytes list, const Label& label) {
  const auto lock = tip_.lock();
  ListedTree tree(file_, tip_.snapshot()->root());
  tree.add(list);
  TreeChange change(file_, tip_.next_generation());
  Ref root = tree.root();
  if (is_listed(root)) {
    ListedBuilder builder(file_, tree, {.blind = options_.lists_steps});
    builder.prepare(root, {}, SIZE_MAX);
    root = builder.build(root, change, [](const Ref&, const Key&, const Error& why) -> Ref { throw why; });
    drop_replaced(file_, {{tree.base()}, {root}}, change,
                  [&](const Ref& ref) { return change.own_page(ref) != nullptr; });
  }
  tip_.forget_erases_up_to(label.version);
  tip_.advance(change, root, label);
}

bool ListedStart::due(bool behind) const {
  const Instant now = clock_.now();
  return now >= not_before_ && (!behind || now >= started_ + options_.checkpoint_interval);
}

void ListedStart::build_some(Damaged damaged) {
  ListedBuilder builder(file_, *tree_, {.in_use = true, .blind = true});
  {
    // Steps go on while it reads.
    const SnapshotPtr earlier = tip_.state().snapshot;
    builder.prepare(earlier->root(), built_until_, options_.pages_per_checkpoint_step / 4 + 1);
  }
  {
    const auto lock = tip_.lock();
    TreeChange change(file_, tip_.next_generation());
    const FailedReads failed_reads;
    const auto on_damage = [&](const Ref& page, const Key& key, const Error&) {
      file_.suspect(key.str());
      if (failed_reads.any() && !first_failed_read_) first_failed_read_ = clock_.now();
      const bool waits = damaged == Damaged::kWaits || (failed_reads.any() && disk_may_recover());
      passed_damage_ |= waits;
      if (waits) return page;
      const uint64_t lost = FileLayout::lost(load_fixed<uint32_t>(bytes_of(page.hash).data()));
      return Ref{page.birth, page.hash, lost | (page.where & Ref::kChildless)};
    };
    const Ref root = builder.build(tip_.snapshot()->root(), change, on_damage);
    const UnsavedSize before{tip_.unsaved_pages(), tip_.unsaved_memory()};
    tip_.rearrange(change, root);
    left_.pages -= std::min(left_.pages, tip_.unsaved_pages() - before.pages);
    left_.memory -= std::min(left_.memory, tip_.unsaved_memory() - before.memory);
    tip_.expect_unsaved(left_.pages, left_.memory);
  }
  built_until_ = builder.until().value_or("");
  if (builder.until()) return;
  if (!std::exchange(passed_damage_, false)) return count_dropped(damaged);
  not_before_ = clock_.now() + kRestAfterDamage;
  if (damaged == Damaged::kWaits)
    fail(Code::kCorrupt, "the steps in the log build on a page that is damaged");
  // Otherwise the next pass gives up what this one has left.
  if (disk_may_recover())
    fail(Code::kIo, "the steps in the log build on a page that cannot be read; check the disk");
}

bool ListedStart::disk_may_recover() const {
  return first_failed_read_ && clock_.now() - *first_failed_read_ < kPatienceWithDisk;
}

// The tip's own count has only what steps have dropped since the start, and that with listed pages among it.
void ListedStart::count_dropped(Damaged damaged) {
  auto lock = tip_.lock();
  const Tip::State built = tip_.state();
  tip_.forget_dropped();
  lock.unlock();
  TreeChange change(file_, built.generation + 1);
  try {
    drop_replaced(file_, {{tree_->base()}, {built.snapshot->root()}}, change,
                  [](const Ref& ref) { return ref.unsaved() != nullptr; });
  } catch (const Error&) {
    not_before_ = clock_.now() + kRestAfterDamage;
    if (damaged == Damaged::kWaits) throw;
    change.note_leak();
  }
  lock = tip_.lock();
  tip_.add_dropped(change);
  tip_.expect_unsaved(0, 0);
  end_ = built.generation;
  unbuilt_ = false;
}

void ListedStart::build_all(Damaged damaged) {
  while (unbuilt_) build_some(damaged);
}

void ListedStart::collect() {
  if (!tree_ || unbuilt_ || tip_.lifetimes().has_lease(first_, end_)) return;
  file_.set_listed(nullptr);
  tree_.reset();
}

}  // namespace tidemark
