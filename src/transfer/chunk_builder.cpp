#include "transfer/chunk_builder.h"

#include <ranges>

#include "base/hash_lanes.h"
#include "base/prefetch.h"
#include "page/page_hasher.h"
#include "transfer/bounds_walker.h"

namespace tidemark {
namespace {

// Several for each thread, since their costs differ.
constexpr size_t kListsEach = 4;

void require(bool condition, Bytes problem) {
  if (!condition) fail(Code::kCorrupt, "a body {}", problem);
}

bool ends_within(Bytes high, const KeyRange& range) {
  return range.high.empty() || (!high.empty() && high <= range.high);
}

Version newest_entry(const OpenPage& page) {
  Version newest = 0;
  for (const Cell& cell : page.cells)
    newest = std::max(newest, page.level == 0 ? cell.stamp : cell.ref.birth);
  return newest;
}

const Ref* pointer_to(const std::optional<Ref>& ref) { return ref ? &*ref : nullptr; }

}  // namespace

ChunkBuilder::ChunkBuilder(Draft& draft, Job& job, RebuildState& state)
    : draft_(draft),
      geometry_(draft_.pages().geometry()),
      state_(state),
      chunk_(job.chunk),
      stored_leaves_(job.stored_leaves),
      held_pages_(draft_, job.base, job.partial_trees),
      patching_(job.manner.patching),
      trusts_patches_(job.manner.trusts_patches),
      leaf_access_(job.manner.checks_held ? Access::kOnce : Access::kToAmendOnce),
      amender_(draft, state, [this](const Ref& ref, const Key& key) { return load_held(ref, key, false); }),
      splicer_(held_pages_, chunk_.header.target,
               [this](const Ref& ref, const Key& key) { return load_held(ref, key, true); }),
      pages_(job.pages) {}

void ChunkBuilder::run(Draft& draft, const Ref& base, RebuildState& state, const ChunkParts& chunk,
                       const Manner& manner) {
  const auto& [threads, patching, asked_for, trusts_patches, checks_held] = manner;
  if (state.done || chunk.header.index != state.chunks) {
    fail(Code::kCorrupt, "chunk {} of a body arrived after {} chunks", chunk.header.index, state.chunks);
  }
  Job job{chunk, base, state.copied_trees(chunk.header.exact_base), manner};
  if (chunk.header.has_stored_leaves) job.stored_leaves.emplace(draft.pages().geometry(), chunk.dictionaries);
  ChunkBuilder trunk(draft, job, state);
  std::vector<BranchList> branch_lists;
  if (threads.count > 0) {
    if (!asked_for) read_ahead(InstructionReader(chunk), state, trunk.held_pages_, 1);
    trunk.held_pages_.prefetch_expected();
    branch_lists =
        find_branch_lists(chunk, state, trunk.held_pages_, trunk.geometry_, kListsEach * (threads.count + 1));
    threads.share(branch_lists.size(), [&](size_t index) {
      RebuildState own;
      draft.build_part([&](Draft& part) {
        ChunkBuilder builder(part, job, own);
        if (!asked_for) builder.read_branches_ahead(branch_lists[index]);
        builder.build_branch_list(branch_lists[index]);
      });
    });
  } else if (chunk.header.exact_base) {
    // A live step's pages are most often in memory, and then reading ahead costs as much as building them.
    trunk.prompt_ = true;
    // If it fails, the body that follows finds the bad leaf.
    trunk.leaf_access_ = Access::kToAmend;
  } else if (!asked_for) {
    trunk.read_all_ahead(InstructionReader(chunk));
  }
  trunk.build_trunk(branch_lists);
}

void ChunkBuilder::read_all_ahead(const InstructionReader& reader) {
  amender_.spill();
  met_the_disk_ = false;
  for (const unsigned level : {1, 0}) {
    read_ahead(reader, state_, held_pages_, level,
               patching_ != nullptr ? patching_->given() : LeafPatchReader());
    held_pages_.prefetch_coming(level);
  }
}

void ChunkBuilder::read_branches_ahead(const BranchList& branch_list) {
  may_amend_ = false;
  for (const Branch& branch : branch_list) {
    begin_branch(branch);
    read_ahead(branch.inside, state_, held_pages_, 0);
  }
  held_pages_.prefetch_expected();
  may_amend_ = true;
}

void ChunkBuilder::build_branch_list(BranchList& branch_list) {
  // Most branches of a dense body are single leaves, which are hashed faster side by side.
  PageHasher hasher;
  in_runs<Branch>(branch_list, 2 * kHashLanes, [&](std::span<Branch> run) {
    std::vector<Page*> roots;
    for (Branch& branch : run) {
      for (InstructionReader reader = begin_branch(branch); !reader.done();) execute(reader);
      branch.subtree.ref = state_.open.front().cells.at(0).ref;
      if (const Page* root = branch.subtree.ref.unsaved()) roots.push_back(const_cast<Page*>(root));
    }
    hasher.hash_each(roots);
    for (Branch& branch : run) branch.subtree.ref = draft_.lasting(branch.subtree.ref);
  });
}

// As if the branch were the root of a body.
InstructionReader ChunkBuilder::begin_branch(const Branch& branch) {
  const Subtree& subtree = branch.subtree;
  state_.open.clear();
  begin({.op = Op::kBegin, .number = subtree.level, .record = {0, subtree.range.low, subtree.range.high}});
  InstructionReader inside = branch.inside;
  open({Op::kOpenLast}, inside);
  return inside;
}

void ChunkBuilder::build_trunk(std::span<const BranchList> branch_lists) {
  may_amend_ = branch_lists.empty();
  InstructionReader reader(chunk_);
  for (const Branch& branch : branch_lists | std::views::join) {
    while (reader.left() > branch.inside.left() + branch.after.left()) execute(reader);
    require(top().level == branch.subtree.level && top().range == branch.subtree.range,
            "has bounds out of order");
    attach(branch.subtree.ref);
    reader = branch.after;
  }
  while (!reader.done()) {
    execute(reader);
    if (met_the_disk_) read_all_ahead(reader);
  }
  amender_.spill();
  finish();
}

void ChunkBuilder::execute(InstructionReader& reader) {
  const Instruction instruction = reader.next();
  // Or a chunk could mean one thing in branches, and another when built whole.
  if (opens_page(instruction.op) || closes_page(instruction.op))
    require(written_age_ == 0 && key_prefix_ == 0, "begins a cell and does not give it");
  switch (instruction.op) {
    case Op::kBegin:
      return begin(instruction);
    case Op::kOpen:
    case Op::kOpenLast:
    case Op::kOpenAsHeld:
    case Op::kOpenBefore:
      return open(instruction, reader);
    case Op::kClose:
      return close(std::nullopt);
    case Op::kCloseAged:
      return close(birth_by(instruction));
    case Op::kStoredLeaf:
      return add_stored_leaf(instruction.record.value, birth_by(instruction));
    case Op::kCopyPages:
    case Op::kCopyCells:
      return copy(instruction.number);
    case Op::kCopyRest:
      return copy(std::nullopt);
    case Op::kWritten:
      written_age_ = instruction.number;
      return;
    case Op::kKeyPrefix:
      key_prefix_ = instruction.number;
      return;
    case Op::kLiteral:
      return add_cell(whole_key(instruction.record.key), instruction.record.value, instruction.record.stamp);
    case Op::kRestamp:
    case Op::kReplace:
    case Op::kPatchFields:
    case Op::kPatchBytes:
      return change_held_cell(instruction.op, instruction.record);
    case Op::kBorrow:
      return borrow(instruction.record);
    case Op::kPatchLeaf:
      return require(false, "has a patch for a page that it has begun");
    case Op::kCount:
      break;
  }
}

void ChunkBuilder::begin(const Instruction& instruction) {
  const auto& [stamp, low, high] = instruction.record;
  require(state_.open.empty() && instruction.number <= kMaxLevel, "begins wrongly");
  require(std::max(low.size(), high.size()) <= kMaxKeyBytes + 1 && (high.empty() || low < high),
          "has a malformed range");
  state_.open.push_back(
      {static_cast<unsigned>(instruction.number) + 1, {std::string(low), std::string(high)}});
  state_.cursor = low;
}

unsigned ChunkBuilder::open_level() const {
  return amender_.active() ? amender_.level() : state_.open.empty() ? 0 : state_.open.back().level;
}

std::optional<LeafPatch> ChunkBuilder::next_patch() {
  return patching_ != nullptr && open_level() == 1 ? patching_->open_leaf() : std::nullopt;
}

void ChunkBuilder::skip_leaf(InstructionReader& rest) {
  count_pages(1);
  for (Op op = Op::kCount; !closes_page(op);) {
    op = rest.next().op;
    require(!opens_page(op), "has a page with no place in the tree");
  }
}

OpenPage ChunkBuilder::child_for(const Instruction& opening) {
  const OpenPage& parent = open_parent();
  std::string high = held_pages_.high_bound(opening, parent.level - 1, state_.cursor, parent.range.high);
  require(ends_within(high, parent.range), "has a page that ends after its parent");
  return {parent.level - 1, {state_.cursor, std::move(high)}};
}

void ChunkBuilder::add_patched_leaf(const Instruction& opening, const PatchRecord& record) {
  // Only a chunk that owns up to them has had its signature checked.
  require(chunk_.header.patched != 0, "has a patched leaf that it does not claim");
  require(record.birth() <= chunk_.header.target, "has a page born after its target");
  count_pages(1);
  const OwnPatch patch(record, draft_.base().version(), chunk_.header.bases);
  const auto unread = [&](const Ref& held, bool amends) {
    return trusts_patches_ ? draft_.patch_leaf(patch.on(held, amends)) : std::nullopt;
  };
  if (const auto held = patch.builds_at_low_bound() ? amender_.leaf_for(opening) : std::nullopt) {
    if (patch.is_already(held->ref)) return static_cast<void>(amender_.copy(1));
    if (const auto leaf = unread(held->ref, true)) return amender_.replace_child(*leaf);
  }
  OpenPage page = child_for(opening);
  const Subtree* source = held_pages_.base().find(0, patch.source_key(page.range.low));
  require(page.level == 0 && source != nullptr, "has a patch for a page that is no leaf");
  std::optional<Ref> leaf = patch.is_already(source->ref) ? source->ref : unread(source->ref, false);
  if (!leaf) leaf = patch.add_built(draft_, *held_pages_.base().page(0));
  state_.open.push_back(std::move(page));
  attach(*leaf);
}

void ChunkBuilder::open(const Instruction& instruction, InstructionReader& rest) {
  const std::optional<LeafPatch> patch = next_patch();
  if (rest.comes_next(Op::kPatchLeaf))
    return add_patched_leaf(instruction, PatchRecord::of(rest.next().record));
  if (const auto held = patch && patch->source == 0 ? amender_.leaf_for(instruction) : std::nullopt) {
    if (const auto leaf = draft_.patch_leaf({held->ref, true, patch->birth, patch->bytes, {}, patch->hash})) {
      amender_.replace_child(*leaf);
      return skip_leaf(rest);
    }
  }
  // A page that takes nothing from the held one must not read it, which may be what a repair replaces.
  const bool amends = may_amend_ && rest.page_uses_held();
  bool splices = may_amend_ && open_level() == 1;
  if (amends && amender_.open(instruction)) return;
  if (const auto held = amends && !patch ? amender_.leaf_for(instruction) : std::nullopt) {
    if (const auto leaf = amend_leaf(*held, rest)) return amender_.replace_child(*leaf);
    splices = false;
  }
  OpenPage page = child_for(instruction);
  if (!spare_cells_.empty()) {
    page.cells = std::move(spare_cells_.back());
    spare_cells_.pop_back();
  }
  if (const Subtree* source = patch ? find_source(held_pages_.base(), page.range, patch->source) : nullptr) {
    if (const auto leaf =
            draft_.patch_leaf({source->ref, false, patch->birth, patch->bytes, {}, patch->hash})) {
      state_.open.push_back(std::move(page));
      attach(*leaf);
      return skip_leaf(rest);
    }
  }
  const Subtree* held = amends ? held_pages_.same_range(page.level, page.range) : nullptr;
  const KeyRange& range = state_.open.emplace_back(std::move(page)).range;
  if (held != nullptr && held->level > 0) return amender_.begin(*held);
  if (!splices) return;
  const auto leaf =
      held != nullptr ? amend_leaf({held->ref, {range.low}, {range.high}}, rest) : splice_leaf(range, rest);
  if (leaf) attach(*leaf);
}

PageHandle ChunkBuilder::load_held(const Ref& ref, const Key& key, bool leaf) {
  const PageSource& pages = held_pages_.pages();
  try {
    if (prompt_)
      return load_on_path(pages, ref, leaf ? Access::kToAmendIfPrompt : Access::kKeepIfPrompt, key);
  } catch (const NotCached&) {
    prompt_ = false;
    met_the_disk_ = true;
  }
  return load_on_path(pages, ref, leaf ? leaf_access_ : Access::kKeep, key);
}

std::optional<Ref> ChunkBuilder::amend_leaf(const Amender::Child& held, InstructionReader& rest) {
  if (!splicer_.follow(rest, held.low, held.high, &held.ref)) return std::nullopt;
  count_pages(1);
  if (patching_ != nullptr && patching_->makes()) return patching_->amend_leaf(splicer_);
  return draft_.amend_leaf(held.ref, *splicer_.sources().front().page, splicer_.leaf(), splicer_.birth());
}

std::optional<Ref> ChunkBuilder::splice_leaf(const KeyRange& range, InstructionReader& rest) {
  if (!splicer_.follow(rest, {range.low}, {range.high}, nullptr)) return std::nullopt;
  count_pages(1);
  if (patching_ != nullptr && patching_->makes()) {
    if (const auto leaf = patching_->add_leaf(held_pages_.base(), splicer_, range)) return leaf;
  }
  const auto twin = held_pages_.twin_page(0, range, splicer_.birth());
  return draft_.add_leaf(splicer_.leaf(), splicer_.birth(), pointer_to(twin));
}

void ChunkBuilder::add_stored_leaf(Bytes record, Version birth) {
  OpenPage& leaf = open_leaf();
  require(stored_leaves_.has_value() && leaf.cells.empty(), "has a stored leaf with no place in the tree");
  const StoredLeaf stored = stored_leaves_->read(record, stored_flat_, leaf.cells);
  for (const Cell& cell : leaf.cells) {
    require(cell.stamp <= chunk_.header.target && cell.written < cell.stamp, "has an impossible stamp");
    require(!geometry_.is_large(cell.key.size(), cell.value.size()), "has an oversized cell");
  }
  // The draft checks the order of those between.
  require(!leaf.cells.empty() && leaf.cells.front().key.compare(leaf.range.low) >= 0 &&
              (leaf.range.high.empty() || leaf.cells.back().key.compare(leaf.range.high) < 0),
          "has a key out of order");
  close(birth, &stored);
}

Version ChunkBuilder::birth_by(const Instruction& closing) const {
  require(closing.number <= chunk_.header.target, "has a page born after its target");
  return chunk_.header.target - closing.number;
}

void ChunkBuilder::close(std::optional<Version> birth, const StoredLeaf* stored) {
  count_pages(1);
  if (amender_.active() && amender_.close(birth)) {
    if (!amender_.active()) attach(amender_.result());
    return;
  }
  OpenPage& page = top();
  require(state_.open.size() > 1, "closes a page that is not open");
  if (!birth) birth = newest_entry(page);
  require(birth <= chunk_.header.target, "has a page born after its target");
  if (page.level > 0) {
    require(filled(page), "leaves part of a page's range out");
    page.cells.front().key = {};
  }
  const auto twin = held_pages_.twin_page(page.level, page.range, *birth);
  if (stored != nullptr && !twin) return attach(draft_.add_stored_leaf(page.cells, *birth, *stored));
  attach(draft_.add_page(page.level, page.cells, *birth, pointer_to(twin)));
}

void ChunkBuilder::attach(const Ref& ref) {
  OpenPage& page = state_.open.back();
  OpenPage& parent = state_.open[state_.open.size() - 2];
  parent.cells.push_back({.key = {parent.keep(std::move(page.range.low))}, .ref = ref});
  state_.cursor = std::move(page.range.high);
  page.cells.clear();
  spare_cells_.push_back(std::move(page.cells));
  state_.open.pop_back();
}

void ChunkBuilder::copy(std::optional<uint64_t> given) {
  if (amender_.active() && amender_.copy(given)) return;
  OpenPage& page = top();
  const uint64_t count = given ? *given : held_pages_.entries_left(page.level, state_.cursor);
  require(count > 0 && count <= geometry_.page_size, "copies an impossible number of entries");
  if (page.level == 0) {
    held_pages_.copy_cells(count, state_.cursor, page);
  } else {
    held_pages_.copy_pages(open_parent().level - 1, count, state_.cursor, &page);
  }
  require(ends_within(state_.cursor, page.range), "copies entries from beyond a page's range");
}

Bytes ChunkBuilder::whole_key(Bytes rest) {
  if (key_prefix_ == 0) return rest;
  OpenPage& leaf = open_leaf();
  return leaf.keep(Bound{std::exchange(key_prefix_, 0), rest}.from(state_.cursor));
}

void ChunkBuilder::change_held_cell(Op op, const Record& record) {
  OpenPage& leaf = open_leaf();
  Cell held = held_pages_.next_cell(std::max<Bytes>(whole_key(record.key), state_.cursor), leaf);
  if (op == Op::kRestamp) {
    require(record.stamp <= chunk_.header.target, "has an impossible stamp");
    held.restamp(record.stamp);
    leaf.cells.push_back(held);
    move_past(state_.cursor, held.key);
    return require(ends_within(state_.cursor, leaf.range), "has a key out of order");
  }

  Bytes value = record.value;
  std::string patched;
  if (op != Op::kReplace) {
    std::string buffer;
    const Bytes old_value = value_on_path(draft_.pages(), held, buffer);
    patched =
        op == Op::kPatchFields ? field_patcher_.apply(old_value, value) : patched_value(old_value, value);
    value =
        geometry_.is_large(held.key.size(), patched.size()) ? Bytes(patched) : leaf.keep(std::move(patched));
  }
  add_cell(leaf.keep(held.key.str()), value, record.stamp);
}

void ChunkBuilder::borrow(const Record& record) {
  const Bytes key = whole_key(record.key);
  ByteReader reader(record.value);
  const Bytes origin = reader.sized();
  const std::string value =
      patched_value(held_pages_.base_value(origin.empty() ? key : origin), reader.rest());
  require(geometry_.is_large(key.size(), value.size()), "borrows for a value that is not large");
  add_cell(key, value, record.stamp);
}

Cell ChunkBuilder::small_cell(const Key& key, Bytes value, Version stamp) {
  const uint64_t age = std::exchange(written_age_, 0);
  require(stamp <= chunk_.header.target && age < stamp, "has an impossible stamp");
  return {.key = key, .value = value, .stamp = stamp, .written = age == 0 ? 0 : stamp - age};
}

void ChunkBuilder::add_cell(Bytes key, Bytes value, Version stamp) {
  require(key.size() <= geometry_.max_key() && value.size() <= kMaxValueBytes, "has an oversized cell");
  const bool large = geometry_.is_large(key.size(), value.size());
  Cell cell = small_cell({{}, key}, large ? Bytes() : value, stamp);
  OpenPage& leaf = open_leaf();
  require(key >= state_.cursor && leaf.range.contains(key), "has a key out of order");
  if (large) {
    count_pages(pages_of_value(value.size(), geometry_));
    const Version birth = cell.written != 0 ? std::exchange(cell.written, 0) : stamp;
    cell.large_size = static_cast<uint32_t>(value.size());
    draft_.announce_value(leaf.cells, key, value);
    cell.ref = draft_.add_value(value, birth, pointer_to(held_pages_.twin_value(key, birth)));
  }
  leaf.cells.push_back(cell);
  move_past(state_.cursor, cell.key);
}

void ChunkBuilder::finish() {
  require(written_age_ == 0 && key_prefix_ == 0, "begins a cell and does not give it");
  require(pages_ == chunk_.header.pages, "makes fewer pages than it claims");
  if (chunk_.header.last) {
    require(state_.open.size() == 1 && top().cells.size() == 1 && filled(top()), "ends before its root");
    state_.done = true;
  } else {
    require(!state_.open.empty(), "does not begin with its root");
  }
  ++state_.chunks;
}

OpenPage& ChunkBuilder::top() {
  amender_.spill();
  require(!state_.open.empty(), "does not begin with its root");
  require(state_.open.back().cells.size() <= geometry_.page_size / 4, "has too many entries in a page");
  return state_.open.back();
}

OpenPage& ChunkBuilder::open_parent() {
  OpenPage& page = top();
  require(page.level > 0 && !filled(page), "has a page with no place in the tree");
  return page;
}

OpenPage& ChunkBuilder::open_leaf() {
  OpenPage& page = top();
  require(page.level == 0, "has a cell outside a leaf");
  return page;
}

bool ChunkBuilder::filled(const OpenPage& parent) const {
  return !parent.cells.empty() && state_.cursor == parent.range.high;
}

void ChunkBuilder::count_pages(uint64_t pages) {
  require((pages_ += pages) <= chunk_.header.pages, "makes more pages than it claims");
}

}  // namespace tidemark
