#include "store/staged_tree.h"

#include "io/read_pace.h"
#include "page/page_pool.h"
#include "page/page_writer.h"
#include "store/staged_count.h"
#include "store/tree/tree_diff.h"

namespace tidemark {
namespace {

constexpr Envelope kStagedEnvelope{.magic = "TIDESTAG", .format = 2, .oldest = 1};

// Durably, because the segments that the file lists are about to be reused.
void remove_note(const StagedTree::Home& home) {
  home.health.insist([&] {
    home.disk.remove(home.path);
    home.disk.sync_directory(home.path.parent_path());
  });
}

}  // namespace

StagedTree::StagedTree(Home home, SnapshotPtr base, Generation made)
    : home_(std::move(home)), base_(std::move(base)), made_(made), inherited_(home_.file.geometry()) {
  TIDEMARK_CHECK(base_->root().unsaved() == nullptr);
  renew_sink();
}

void StagedTree::renew_sink() {
  sink_ = std::make_unique<PageSink>(home_.file, home_.spare_threads.executor);
}

void StagedTree::build_part(const std::function<void(Draft&)>& build) {
  const PatientReads patient;
  StagedPart part = make_part();
  build(part);
}

std::unique_ptr<StagedTree> StagedTree::resume(const Home& home, const SnapshotPtr& base) {
  if (!home.disk.exists(home.path)) return nullptr;
  std::string file;
  try {
    file = read_file(home.disk, home.path);
  } catch (const Error& error) {
    if (error.code() != Code::kIo) throw;
  }
  if (const auto note = kStagedEnvelope.open(file, home.path.native())) {
    ByteReader reader(note->content);
    if (reader.take(sizeof(Ref)) == bytes_of(base->root())) {
      auto tree = std::make_unique<StagedTree>(home, base, 0);
      tree->read_note(note->format, reader);
      return tree;
    }
  }
  remove_note(home);
  return nullptr;
}

void StagedTree::read_note(uint32_t format, ByteReader& reader) {
  bare_pages_ = SegmentSet::read(reader);
  inherited_ =
      format == 1 ? SegmentUse::of_bare_pages(bare_pages_, geometry()) : SegmentUse::read(reader, geometry());
  if (format != 1) home_.file.records().codec().learn(read_dictionaries(reader));
  home_.file.records().salts().learn(inherited_);
  progress_ = reader.rest();
  shared_ = inherited_.segments();
  shared_.keep_only(home_.saved.segments());
  SegmentSet own = inherited_.segments();
  own.erase(shared_);
  home_.file.space().take_all(own);
}

void StagedTree::write_note(Bytes progress) {
  std::string content(bytes_of(base_->root()));
  bare_pages_.write(content);
  SegmentUse use = staged();
  home_.file.records().salts().add_to(use);
  use.write(content);
  write_dictionaries(content, home_.file.records().codec().dictionaries());
  content.append(progress);
  home_.health.attempt(Health::Writer::kPages,
                       [&] { replace_file(home_.disk, home_.path, kStagedEnvelope.wrap(content)); });
}

// Asked several times for each chunk, so it must not copy the table of segments as staged() does.
uint64_t StagedTree::staged_bytes() const {
  return (inherited_.pages() + sink_->added().pages()) * geometry().page_size;
}

SegmentUse StagedTree::staged() const {
  SegmentUse all = inherited_;
  all.add(sink_->added());
  return all;
}

bool StagedTree::is_staged(const Ref& ref) const {
  if (ref.bare()) return bare_pages_.contains(ref.place());
  return inherited_[home_.file.layout().segment_of(ref.where)].records != 0 || sink_->owns(ref.where);
}

void StagedTree::write_out(const Ref& ref) const {
  if (ref.unsaved() == nullptr && sink_->is_pending(ref.where)) sink_->flush();
}

PageHandle StagedTree::load(const Ref& ref, Access access) const {
  write_out(ref);
  PageHandle page = home_.file.load(ref, access);
  if (!ref.childless()) return page;
  // A body reads the leaves that it replaces. Once it has passed one, only counting it remains.
  home_.file.records().expire(ref.where);
  const Ref passed{.where = lately_read_.at(leaves_read_++ % lately_read_.size()).exchange(ref.where)};
  if (passed.patch()) home_.file.records().cache().cut(passed.place());
  return page;
}

void StagedTree::prefetch(const Ref& ref) const { home_.file.prefetch(ref); }

void StagedTree::save(Bytes progress) {
  sink_->flush();
  home_.file.records().sync();
  write_note(progress);
  progress_ = std::string(progress);
}

void StagedTree::save_only(std::span<const Ref> roots, Bytes progress) {
  Reached kept{SegmentUse(geometry())};
  for (const Ref& root : roots) reach(root, kept);
  home_.file.records().sync();

  sink_->abandon();
  SegmentSet unused = inherited_.segments();
  unused.insert(sink_->segments());
  unused.erase(kept.use.segments());
  inherited_ = kept.use;
  renew_sink();
  progress_ = std::string(progress);
  try {
    write_note(progress_);
  } catch (const Error& error) {
    if (error.code() != Code::kNoSpace) throw;
    // The old note lists the segments that would make room for the new.
    remove_note(home_);
    give_back(unused, kept);
    return write_note(progress_);
  }
  give_back(unused, kept);
}

void StagedTree::give_back(const SegmentSet& unused, const Reached& kept) {
  release(unused);
  home_.file.space().shrink(0);
  kept.use.segments().for_each([&](Segment segment) {
    if (!kept.use[segment].bare) home_.file.space().keep_only(segment, kept.blocks);
  });
}

void StagedTree::reach(const Ref& ref, Reached& reached) const {
  if (!is_staged(ref) || (!ref.childless() && !reached.parents.insert(ref.where).second)) return;
  reached.use.add_page({&ref.where, 1}, ref.birth);
  const FileLayout& layout = home_.file.layout();
  const uint64_t end = layout.extent(ref.where, ref.copies() - 1).end();
  for (uint64_t block = layout.extent(ref.where).offset / layout.block_bytes();
       block * layout.block_bytes() < end; ++block)
    reached.blocks.insert(block);
  if (ref.childless()) return write_out(ref);
  const PageHandle page = load(ref, Access::kOnce);
  for (size_t i = 0; i < page->ref_count(); ++i) {
    if (const Ref child = page->ref(i); !child.childless() && is_staged(child)) prefetch(child);
  }
  for (size_t i = 0; i < page->ref_count(); ++i) reach(page->ref(i), reached);
}

std::optional<std::vector<Ref>> StagedTree::compact(std::span<const Ref> roots) {
  const SegmentSet victims = sparsest();
  if (victims.size() == 0) return std::nullopt;
  std::vector<Ref> moved(roots.begin(), roots.end());
  try {
    for (Ref& root : moved) root = move_out_of(victims, root);
    sink_->flush();
  } catch (const Error& error) {
    if (error.code() != Code::kNoSpace) throw;
    moved.assign(roots.begin(), roots.end());
  }
  return moved;
}

// A few at a time, since their pages are on the disk twice for a while.
SegmentSet StagedTree::sparsest() const {
  const uint64_t segment_bytes = home_.file.layout().segment_bytes();
  std::vector<std::pair<uint64_t, Segment>> sparse;
  uint64_t waste = 0;
  inherited_.segments().for_each([&](Segment segment) {
    if (inherited_[segment].bare || inherited_[segment].bytes > segment_bytes / 4 * 3) return;
    sparse.emplace_back(inherited_[segment].bytes, segment);
    waste += segment_bytes - inherited_[segment].bytes;
  });
  uint64_t budget = inherited_.bytes() / 8;
  SegmentSet chosen;
  if (waste < inherited_.bytes() / 16 + 4 * segment_bytes ||
      room_in(home_.disk.free_bytes(home_.path.parent_path())) < 4 * budget)
    return chosen;
  std::ranges::sort(sparse);
  for (const auto& [bytes, segment] : sparse) {
    if (bytes > budget) break;
    budget -= bytes;
    chosen.insert(segment);
  }
  return chosen;
}

Ref StagedTree::move_out_of(const SegmentSet& segments, const Ref& ref) {
  bool moves = segments.contains(home_.file.layout().segment_of(ref.where));
  if (!is_staged(ref) || (ref.childless() && !moves)) return ref;
  Page* copy = PagePool::take(geometry().page_size);
  const PageHandle owner = PageHandle::adopt(copy);
  copy->maker = made_;
  PageWriter(*copy).copy(*load(ref, Access::kOnce));
  for (size_t i = 0; i < copy->ref_count(); ++i) {
    const Ref child = move_out_of(segments, copy->ref(i));
    moves |= child.where != copy->where(i);
    PageWriter(*copy).set_ref(i, child);
  }
  return moves ? Ref{ref.birth, ref.hash, sink_->add_whole(*copy, ref.birth)} : ref;
}

void StagedTree::release(SegmentSet segments) {
  segments.erase(shared_);
  segments.for_each([&](Segment segment) {
    if (home_.saved[segment].records == 0) home_.file.space().release(segment);
  });
  segments.keep_only(home_.saved.segments());
  home_.file.space().settle(segments);
}

StagedTree::Completion StagedTree::complete(const Ref& root) {
  sink_->flush();
  home_.file.records().sync();
  Completion all{SegmentUse(geometry()), DroppedRecords(geometry())};
  std::mutex mutex;
  // Runs a walk that drops pages and visits the new ones.
  const auto account = [&](const auto& walk) {
    const PatientReads patient;
    TreeChange change(home_.file, 0);
    Completion part{SegmentUse(geometry()), DroppedRecords(geometry())};
    StagedCount count(home_.file, part.kept);
    walk(change, [&](const Ref& ref) {
      TIDEMARK_CHECK(ref.unsaved() == nullptr);
      if (!is_staged(ref)) return false;
      count.add(ref);
      return true;
    });
    count.finish(change.dropped(), part.dropped);
    const std::lock_guard lock(mutex);
    all.kept.add(part.kept);
    all.stacked += count.stacked();
    all.dropped.use.add(part.dropped.use);
    all.dropped.leaked |= part.dropped.leaked || change.leaked();
  };
  std::vector<Stretch> stretches;
  account([&](TreeChange& change, const auto& visit) {
    stretches = drop_replaced_top(home_.file, base_->root(), root, change, visit);
  });
  // Each count is as long as the file has segments, so there are few.
  const size_t parts = std::min(stretches.size(), 8 * (home_.spare_threads.count + 1));
  home_.spare_threads.share(parts, [&](size_t part) {
    account([&](TreeChange& change, const auto& visit) {
      for (size_t i = part * stretches.size() / parts; i < (part + 1) * stretches.size() / parts; ++i)
        drop_replaced(home_.file, stretches[i], change, visit);
    });
  });
  return all;
}

void StagedTree::remove() {
  sink_->abandon();
  remove_note(home_);
  SegmentSet all = inherited_.segments();
  all.insert(sink_->segments());
  release(all);
  home_.health.forget_full(Health::Writer::kPages);
}

}  // namespace tidemark
