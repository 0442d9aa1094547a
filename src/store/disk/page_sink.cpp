#include "store/disk/page_sink.h"

#include <algorithm>

#include "page/page_image.h"
#include "store/disk/record.h"

namespace tidemark {
namespace {

constexpr size_t kSinkBatchBytes = 256 << 10;
constexpr size_t kBatchesBehind = 16;

}  // namespace

PageSink::PageSink(PageFile& file, Executor* spare_threads)
    : file_(file),
      most_closed_(spare_threads != nullptr ? kBatchesBehind : 0),
      added_(file.geometry()),
      syncer_(spare_threads, [this] { file_.records().sync(); }),
      writer_(spare_threads, [this] { write_until(0); }) {}

PageSink::Stream PageSink::stream_for(const Entry& entry, bool patch) const {
  // A warm-up reads the parents' chains first, and alone.
  if (patch)
    return entry.page.ref_count() > 0 && file_.records().has_cache() ? Stream::kPointers : Stream::kPatches;
  if (is_written_twice(entry.page)) return Stream::kTop;
  if (entry.page.ref_count() > 0) return Stream::kPointers;
  return entry.cold ? Stream::kCold : Stream::kLeaves;
}

uint64_t PageSink::add_whole(const Page& page, Version birth) {
  std::string flat;
  PageImage::flatten(page, flat);
  return add({page, birth, whole_record(file_.records().codec(), page, flat)});
}

uint64_t PageSink::add_whole(const Page& page, std::span<const Ref> children, Version birth) {
  std::string flat;
  PageImage::flatten(page, children, flat);
  return add({page, birth, whole_record(file_.records().codec(), page, flat)});
}

uint64_t PageSink::add_patch(const Page& page, Version birth, std::string record, unsigned stack_height) {
  return add({.page = page, .birth = birth, .record = std::move(record), .stack_height = stack_height}, true);
}

uint64_t PageSink::add(Entry entry) {
  const bool patch = !entry.earlier.empty();
  return add(std::move(entry), patch);
}

uint64_t PageSink::add(Entry entry, bool patch) {
  const bool twin = is_written_twice(entry.page) && !patch;
  const uint64_t flags = (twin ? Ref::kTwin : 0) | (entry.page.ref_count() == 0 ? Ref::kChildless : 0) |
                         (patch ? Ref::kPatch : 0);
  const Ref ref{
      .where = append(stream_for(entry, patch), entry.record, flags, entry.page.maker, entry.stack_height)};
  if (!entry.cold && file_.records().has_cache())
    file_.records().keep(ref.where, entry.record,
                         entry.age ? entry.age : file_.records().age_of(entry.page, entry.birth));
  count({entry.birth, {}, ref.where}, entry.earlier);
  return ref.where;
}

uint64_t PageSink::add_leaf_patch(Version birth, std::string record, unsigned stack_height, Generation made,
                                  Version age) {
  const uint64_t where = append(Stream::kPatches, record, Ref::kChildless | Ref::kPatch, made, stack_height);
  if (file_.records().has_cache()) file_.records().keep(where, record, age);
  count({birth, {}, where}, {});
  return where;
}

void PageSink::count(const Ref& added, std::span<const uint64_t> earlier) {
  file_.count_written(added);
  ChainPlaces chain{added.where};
  chain.insert(chain.end(), earlier.begin(), earlier.end());
  const std::lock_guard lock(mutex_);
  added_.add_page({chain.data(), chain.size()}, added.birth);
}

uint64_t PageSink::add_copy(StoredRecord record, Generation made) {
  const Stream stream = Ref{.where = record.where}.patch() ? Stream::kPatches : Stream::kCold;
  const Ref ref{.where = append(stream, record.bytes, record.where & (Ref::kChildless | Ref::kPatch), made)};
  if (record.cached || ref.patch())
    file_.records().keep(ref.where, record.bytes,
                         file_.records().cache().age(Ref{.where = record.where}.place()));
  return ref.where;
}

uint64_t PageSink::append(Stream stream, std::string& record, uint64_t flags, Generation made,
                          unsigned stack_height) {
  const FileLayout& layout = file_.layout();
  const bool twin = (flags & Ref::kTwin) != 0;
  std::unique_lock lock(mutex_);
  if (closed_.size() > most_closed_) {
    lock.unlock();
    write_until(most_closed_);
    lock.lock();
  }
  Open& open = open_.at(static_cast<size_t>(stream));
  // Each copy has blocks of its own, so that one bad block cannot take both, and either can be mended.
  if (twin) pad(open.batch);
  while (open.batch.end() + (twin ? 2 * layout.whole_blocks(record.size()) : record.size()) > open.limit) {
    const Segment segment = file_.space().take(made);
    file_.records().salts().renew(segment);
    segments_.insert(segment);
    pad(open.batch);
    close(open, open.batch.bytes.size());
    open = {{layout.segment(segment).offset}, layout.segment(segment).end(), made};
  }
  if (made < open.made) {
    open.made = made;
    file_.space().set_made(layout.segment_at(open.batch.end()), made);
  }
  const Extent extent{open.batch.end(), record.size()};
  const Ref ref{.where = flags | (stack_height != 0 ? FileLayout::stacked(extent, stack_height)
                                                    : FileLayout::where(extent))};
  file_.records().cache().expect(ref.place());
  file_.records().seal(record, ref.place());
  // Growing by steps would keep the other threads waiting.
  if (open.batch.bytes.size() >= kSinkBatchBytes / 16)
    open.batch.bytes.reserve(kSinkBatchBytes + Geometry::kLargestPage);
  for (unsigned copy = 0; copy < ref.copies(); ++copy) {
    open.batch.bytes.append(record);
    if (twin) pad(open.batch);
  }
  if (open.batch.bytes.size() >= kSinkBatchBytes) close(open, kSinkBatchBytes);
  const bool has_batch = !closed_.empty();
  lock.unlock();
  file_.forget(ref);
  if (!ref.childless()) file_.pinned()->forget(ref.place());
  if (has_batch) writer_.request();
  return ref.where;
}

void PageSink::pad(Batch& batch) const {
  batch.bytes.resize(file_.layout().whole_blocks(batch.bytes.size()));
}

void PageSink::close(Open& open, size_t bytes) {
  if (bytes == 0) return;
  Batch rest{open.batch.offset + bytes, open.batch.bytes.substr(bytes)};
  if (bytes == kSinkBatchBytes) rest.bytes.reserve(open.batch.bytes.capacity());
  open.batch.bytes.resize(bytes);
  closed_.push_back(std::exchange(open.batch, std::move(rest)));
}

const PageSink::Batch* PageSink::oldest_beyond(size_t batches) {
  const std::lock_guard lock(mutex_);
  return closed_.size() > batches ? &closed_.front() : nullptr;
}

// A batch leaves the queue only once it is written, so after a failure the next call writes it again.
void PageSink::write_until(size_t batches_left) {
  while (oldest_beyond(batches_left) != nullptr) {
    const std::lock_guard writing(write_mutex_);
    const Batch* batch = oldest_beyond(batches_left);
    if (batch == nullptr) return;
    file_.records().write(batch->offset, batch->bytes);
    file_.space().note_written({batch->offset, batch->bytes.size()});
    if (file_.records().unsynced_bytes() >= file_.layout().segment_bytes()) syncer_.request();
    const std::lock_guard lock(mutex_);
    closed_.pop_front();
  }
}

void PageSink::flush() {
  {
    const std::lock_guard lock(mutex_);
    for (Open& open : open_) {
      pad(open.batch);
      close(open, open.batch.bytes.size());
    }
  }
  write_until(0);
}

bool PageSink::is_pending(uint64_t where) const {
  const Extent record = file_.layout().extent(where, Ref{.where = where}.copies() - 1);
  const auto holds = [&](const Batch& batch) {
    return record.end() > batch.offset && record.end() <= batch.end();
  };
  const std::lock_guard lock(mutex_);
  return std::ranges::any_of(open_, holds, &Open::batch) || std::ranges::any_of(closed_, holds);
}

bool PageSink::owns(uint64_t where) const {
  const std::lock_guard lock(mutex_);
  return segments_.contains(file_.layout().segment_of(where));
}

void PageSink::hand_over(const SegmentUse& used, bool cramped) {
  const FileLayout& layout = file_.layout();
  for (Open& open : open_) {
    const SegmentUse::Entry& needed = used[layout.segment_at(open.batch.offset)];
    const uint64_t written = open.batch.offset % layout.segment_bytes();
    const bool wasteful = cramped && written > 2 * needed.bytes + layout.segment_bytes() / 8;
    if (needed.records == 0 || wasteful) open = {};
  }
  file_.space().settle(take_full_segments());
  added_ = SegmentUse(file_.geometry());
}

SegmentSet PageSink::take_full_segments() {
  const std::lock_guard lock(mutex_);
  SegmentSet full = std::exchange(segments_, {});
  for (const Open& open : open_) {
    if (open.batch.offset < open.limit) segments_.insert(file_.layout().segment_at(open.batch.offset));
  }
  full.erase(segments_);
  return full;
}

void PageSink::abandon() {
  writer_.cancel();
  syncer_.cancel();
}

}  // namespace tidemark
