#include "transfer/encoder.h"

#include "io/read_pace.h"
#include "page/page_writer.h"
#include "transfer/changed_pages.h"
#include "transfer/leaf_encoder.h"
#include "transfer/leaf_patches.h"
#include "transfer/patch_joiner.h"
#include "transfer/patched_leaf.h"

namespace tidemark {
namespace {

// These leave room below the hard limits for the value or the page that crosses them.
constexpr size_t kLargestByteLimit = kMaxChunkItems / 2;
constexpr size_t kLargestPageLimit = kMaxChunkPages / 4;

// A longer bound costs more than naming the held page that starts there.
constexpr size_t kLongBound = 16;

Version newest_entry(const Page& page) {
  Version newest = 0;
  for (size_t i = 0; i < page.count(); ++i) {
    newest = std::max(newest, page.is_leaf() ? page.stamp(i) : page.ref(i).birth);
  }
  return newest;
}

Digest empty_leaf_hash(Geometry geometry) { return make_empty_leaf(geometry.page_size)->hash(); }

}  // namespace

class Encoder::Walk {
 public:
  Walk(TargetTree target, Floors floors, std::optional<TargetTree> base, ChunkLimits limits,
       std::optional<Subtree> root = {})
      : target_(std::move(target)),
        base_(std::move(base)),
        limits_{std::min(limits.bytes, kLargestByteLimit), std::min(limits.pages, kLargestPageLimit),
                limits.first_bytes},
        root_(std::move(root)),
        walk_(*target_.pages, std::move(floors)) {}

  Chunk next(SpareThreads threads) {
    TIDEMARK_CHECK(!done());
    // Only a live step has its base at hand. Any other body can read for minutes, and commits come first.
    std::optional<PatientReads> patient;
    if (!base_) patient.emplace();
    threads_ = threads;
    pages_ = value_pages_ = 0;
    if (std::exchange(moved_, false)) walk_.reopen(target_.root);
    if (chunks_ == 0) begin();
    fill_chunk();
    const ChunkInfo info{pages_, walk_.path().empty(), static_cast<uint32_t>(1000 * progress())};
    const ChunkHeader header{info,
                             chunks_++,
                             target_.version,
                             base_.has_value(),
                             check(),
                             joiner_ ? joiner_->bases() : BaseRange()};
    Chunk chunk{info, out_.take(header, stored_ ? stored_->take_dictionaries() : "")};
    chunk.has_stored_leaves = describe_chunk(chunk.raw).has_stored_leaves;
    if (patches_) chunk.leaf_patches = patches_->take();
    if (patches_) chunk.leaf_changes = patches_->take_changes();
    chunk.value_bytes = value_pages_ * target_.pages->geometry().page_size;
    if (joiner_) chunk.patched = describe_chunk(chunk.raw).patched;
    limits_.first_bytes = std::max(limits_.first_bytes, (raw_bytes_ += chunk.raw.size()) / 8);
    if (chunk.raw.size() > 2 * limits_.bytes) free_buffers();
    return chunk;
  }

  void borrow_from(Lender lender) {
    lender_ = std::move(lender);
    if (lender_.rows && lender_.rows->newest() > target_.version) lender_.rows.reset();
    if (lender_.unchanged) walk_.raise_floors(lender_.unchanged);
  }

  void patch_with(EditSeries edits) { edits_ = std::move(edits); }

  void make_leaf_patches() {
    TIDEMARK_CHECK(base_.has_value());
    patches_.emplace(target_.version);
  }

  void join_patches(const ChangeRuns& runs, Version last_base) {
    TIDEMARK_CHECK(!base_ && walk_.floors().uniform());
    joiner_.emplace(runs, BaseRange{walk_.floors().lowest(), last_base}, target_.pages->geometry());
    walk_.read_no_leaves_ahead();
  }

  void send_stored_leaves(bool on) {
    TIDEMARK_CHECK(!on || (!base_ && !joiner_));
    if (on && !stored_) stored_.emplace(target_.pages->geometry());
    sends_stored_ = on;
  }

  void rest() {
    walk_.rest();
    if (joiner_) joiner_->rest();
    free_buffers();
  }

  [[nodiscard]] uint64_t joining_bytes() const { return joiner_ ? joiner_->memory_bytes() : 0; }

  [[nodiscard]] uint64_t spared_bytes() const { return leaves_ ? leaves_->spared_bytes() : 0; }

  void move_to(TargetTree copy) {
    walk_.leave_for(*copy.pages);
    if (leaves_) leaves_->read_from(*copy.pages);
    target_ = std::move(copy);
    moved_ = true;
  }

  [[nodiscard]] bool done() const { return chunks_ > 0 && walk_.path().empty(); }

  [[nodiscard]] double progress() const {
    double passed = done() ? 1 : 0;
    double share = 1;
    for (const auto& visit : walk_.path()) {
      if (!visit.page || visit.page->is_leaf()) break;
      share /= static_cast<double>(visit.page->count());
      passed += share * static_cast<double>(finished_children(visit));
    }
    return passed;
  }

 private:
  [[nodiscard]] bool full() const {
    return out_.bytes() >= std::min(limits_.bytes, limits_.first_bytes) || pages_ >= limits_.pages;
  }

  // No other thread is left reading, so the encoder can then rest, move or go without a wait.
  void fill_chunk() try {
    for (bool first = true; !walk_.path().empty(); first = false) {
      if (!advance(first || !full())) break;
    }
    walk_.pause();
  } catch (...) {
    walk_.pause();
    throw;
  }

  void free_buffers() {
    out_.shrink();
    if (leaves_) leaves_->rest();
  }

  void begin() {
    if (!root_) root_ = whole_tree(*target_.pages, target_.root);
    if (base_) base_tree_.emplace(*base_->pages, std::vector{whole_tree(*base_->pages, base_->root)});
    leaves_.emplace(*target_.pages, walk_.floors(), base_tree_ ? &*base_tree_ : nullptr, lender_, edits_,
                    out_);
    out_.add({.op = Op::kBegin, .number = root_->level, .record = {0, root_->range.low, root_->range.high}});
    if (is_held(*root_, walk_.floors())) {
      out_.add({.op = Op::kCopyPages, .number = 1});
    } else {
      out_.add({Op::kOpenLast});
      walk_.open_root(*root_);
      note_opened();
    }
  }

  // Takes one step, unless it needs room and there is none. A chunk never ends before a page that could be
  // closed, so whatever a receiver has built is in whole subtrees.
  bool advance(bool has_room) {
    auto& visit = walk_.top();
    if (visit.next == visit.page->count()) {
      close(visit);
    } else if (visit.page->is_leaf()) {
      if (!has_room && visit.next > 0 && visit.page->ref_count() > 0) return false;
      const uint64_t pages = leaves_->encode(*visit.page, visit.subtree.range, visit.next, leaf_goes_whole_);
      pages_ += pages;
      value_pages_ += pages;
    } else if (const size_t held = walk_.pass_held(); held > 0) {
      copy_pages(visit, held);
    } else {
      if (!has_room) return false;
      open_child(visit);
    }
    return true;
  }

  // Whether the base has a page at this level that holds `key` and ends at `high`.
  bool base_page_ends_at(unsigned level, Bytes key, Bytes high) {
    const Subtree* held = base_tree_ ? base_tree_->find(level, key) : nullptr;
    return held != nullptr && held->range.high == high;
  }

  void copy_pages(const PageVisit& visit, size_t count) {
    const size_t first = visit.next - count;
    const auto& [level, range, ref] = visit.subtree;
    if (visit.next == visit.page->count() &&
        base_page_ends_at(level, first == 0 ? range.low : visit.page->key(first).str(), range.high)) {
      out_.add({Op::kCopyRest});
    } else {
      out_.add({.op = Op::kCopyPages, .number = count});
    }
  }

  // A key lies in one page's range, so it sets that page's hash apart from the others of its level. Empty
  // leaves share a hash, and so can the chains of only children that end in them.
  [[nodiscard]] bool has_key(unsigned level, const Ref& ref) const {
    if (level == 0) return hash_of(ref) != empty_leaf_;
    try {
      return target_.pages->load(ref, Access::kKeep)->count() > 1;
    } catch (const Error&) {
      return true;  // nearly all do, and damage to a page that is not sent should not stop or change a body
    }
  }

  void open_child(PageVisit& parent) {
    const JoinedPatch* joined = joiner_ && parent.subtree.level == 1 ? &joined_.at(parent.next) : nullptr;
    if (joined != nullptr && joined->kind == JoinedPatch::Kind::kPatch) return patch_child(parent, *joined);
    leaf_goes_whole_ = joined != nullptr && joined->kind == JoinedPatch::Kind::kTooMuchChanged;
    const std::string record = walk_.open_child(threads_, sends_stored_ ? &*stored_ : nullptr);
    const Subtree& child = walk_.top().subtree;
    add_opening(parent, child, base_page_ends_at(child.level, child.range.low, child.range.high));
    record.empty() ? note_opened() : close_stored(record);
  }

  void close_stored(Bytes record) {
    stored_->note_sent(record);
    out_.add({.op = Op::kStoredLeaf,
              .number = target_.version - walk_.top().subtree.ref.birth,
              .record = {.value = record}});
    ++pages_;
    walk_.close();
  }

  void patch_child(PageVisit& parent, const JoinedPatch& joined) {
    enter_child(parent.subtree, *parent.page, parent.next++, child_);
    const std::string& low = child_.range.low;
    bool ends_as_held = true;
    PatchRecord record{hash_of(child_.ref)};
    sources_.resize(joined.links.size());
    for (auto source = sources_.begin(); const auto& [birth, patch, source_low, same_high] : joined.links) {
      const bool at_low = source_low == low || (same_high && source_low < low);
      ends_as_held &= at_low && same_high;
      *source = at_low ? "" : PatchLink::source_for(source_low, low);
      record.links.push_back({birth, *source++, patch});
    }
    add_opening(parent, child_, ends_as_held);
    out_.add({.op = Op::kPatchLeaf, .record = record.to_record(buffer_)});
    ++pages_;
  }

  // All at once, so that the leaves which get no patch are read together.
  void join_children(const PageVisit& parent) {
    const Page& page = *parent.page;
    joined_.resize(page.count());
    std::vector<Ref> unpatched;
    for (size_t i = 0; (i = next_changed(walk_.floors(), parent.subtree, page, i)) < page.count(); ++i) {
      i == 0 ? void(buffer_ = parent.subtree.range.low) : assign(buffer_, page.key(i));
      joined_[i] = joiner_->join({buffer_, page.ref(i).birth});
      if (joined_[i].kind != JoinedPatch::Kind::kPatch) unpatched.push_back(page.ref(i));
    }
    if (unpatched.size() > 1) target_.pages->prefetch_all(unpatched);
  }

  // The parent has passed the child.
  void add_opening(const PageVisit& parent, const Subtree& child, bool ends_as_held) {
    const auto& [level, range, ref] = child;
    if (ends_as_held) {
      out_.add({Op::kOpenAsHeld});
    } else if (parent.next == parent.page->count()) {
      out_.add({Op::kOpenLast});
    } else if (const Bound bound = Bound::of(range.high, range.low);
               bound.rest.size() > kLongBound && walk_.floors().lowest(range.low, range.high) != 0 &&
               next_changed(walk_.floors(), parent.subtree, *parent.page, parent.next) > parent.next &&
               has_key(level, parent.page->ref(parent.next))) {
      out_.add({.op = Op::kOpenBefore, .number = hash_tag(parent.page->ref(parent.next))});
    } else {
      out_.add({.op = Op::kOpen, .bound = bound});
    }
  }

  void note_opened() {
    const auto& [subtree, page, next] = walk_.top();
    if (patches_ && subtree.level == 0) patches_->add(*base_tree_, *page, subtree.range, subtree.ref.birth);
    if (joiner_ && subtree.level == 1) join_children(walk_.top());
  }

  void close(const PageVisit& visit) {
    const Version birth = visit.subtree.ref.birth;
    if (birth == newest_entry(*visit.page)) {
      out_.add({Op::kClose});
    } else {
      out_.add({.op = Op::kCloseAged, .number = target_.version - birth});
    }
    ++pages_;
    walk_.close();
  }

  [[nodiscard]] size_t finished_children(const PageVisit& visit) const {
    return &visit == &walk_.path().back() ? visit.next : visit.next - 1;
  }

  [[nodiscard]] uint32_t check() const {
    uint32_t check = 0;
    for (const auto& visit : walk_.path()) {
      if (visit.page->is_leaf()) break;
      for (size_t i = 0; i < finished_children(visit); ++i) {
        check = crc32c(bytes_of(hash_of(visit.page->ref(i))), check);
      }
    }
    return check;
  }

  TargetTree target_;
  bool moved_ = false;  // since the last chunk
  std::optional<TargetTree> base_;
  ChunkLimits limits_;
  size_t raw_bytes_ = 0;
  std::optional<Subtree> root_;
  ChangedPages walk_;
  Digest empty_leaf_ = empty_leaf_hash(target_.pages->geometry());  // spares reading held leaves
  InstructionWriter out_;
  std::optional<HeldTree> base_tree_;
  Lender lender_;
  EditSeries edits_;
  std::optional<LeafEncoder> leaves_;
  std::optional<LeafPatchWriter> patches_;
  std::optional<PatchJoiner> joiner_;
  std::vector<JoinedPatch> joined_;  // for the changed children of the open page of level 1
  bool leaf_goes_whole_ = false;     // the one that is open
  std::optional<StoredLeafWriter> stored_;
  bool sends_stored_ = false;
  Subtree child_;
  std::vector<std::string> sources_;
  std::string buffer_;
  SpareThreads threads_;
  uint64_t chunks_ = 0;
  uint64_t pages_ = 0;        // of the present chunk
  uint64_t value_pages_ = 0;  // of those
};

Encoder::Encoder(std::unique_ptr<Walk> walk) : walk_(std::move(walk)) {}

Encoder::Encoder(const SnapshotPtr& target, Floors floors, ChunkLimits limits)
    : Encoder(TargetTree::of(target), std::move(floors), limits) {}

Encoder::Encoder(TargetTree target, Floors floors, ChunkLimits limits)
    : Encoder(std::make_unique<Walk>(std::move(target), std::move(floors), std::nullopt, limits)) {}

Encoder::Encoder(const SnapshotPtr& target, const SnapshotPtr& base, ChunkLimits limits)
    : Encoder(TargetTree::of(target), TargetTree::of(base), limits) {}

Encoder::Encoder(TargetTree target, const TargetTree& base, ChunkLimits limits)
    : Encoder(std::make_unique<Walk>(std::move(target), Floors(base.version), base, limits)) {}

std::optional<Encoder> Encoder::for_damage(const SnapshotPtr& source, const Damage& damage,
                                           ChunkLimits limits) {
  const auto found = find_subtree(*source, damage.range, damage.hash);
  if (!found) return std::nullopt;
  return Encoder(std::make_unique<Walk>(TargetTree::of(source), Floors(0), std::nullopt, limits, found));
}

Encoder::Encoder(Encoder&& other) noexcept = default;
Encoder& Encoder::operator=(Encoder&& other) noexcept = default;
Encoder::~Encoder() = default;

void Encoder::borrow_from(Lender lender) { walk_->borrow_from(std::move(lender)); }

void Encoder::patch_with(EditSeries edits) { walk_->patch_with(std::move(edits)); }

void Encoder::make_leaf_patches() { walk_->make_leaf_patches(); }

void Encoder::join_patches(const ChangeRuns& runs, Version last_base) {
  walk_->join_patches(runs, last_base);
}

void Encoder::send_stored_leaves(bool on) { walk_->send_stored_leaves(on); }

Chunk Encoder::next(SpareThreads threads) {
  Chunk chunk = walk_->next(threads);
  raw_bytes_ += chunk.raw.size();
  return chunk;
}

void Encoder::rest() { walk_->rest(); }
uint64_t Encoder::joining_bytes() const { return walk_->joining_bytes(); }
uint64_t Encoder::spared_bytes() const { return walk_->spared_bytes(); }
void Encoder::move_to(TargetTree copy) { walk_->move_to(std::move(copy)); }
bool Encoder::done() const { return walk_->done(); }
double Encoder::progress() const { return walk_->progress(); }

}  // namespace tidemark
