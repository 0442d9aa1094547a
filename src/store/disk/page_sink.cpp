#include "store/disk/page_sink.h"

#include "page/page_image.h"

namespace tidemark {
namespace {

constexpr size_t kPagesPerBatch = 128;
constexpr size_t kBatchesBehind = 8;
constexpr size_t kBatchesPerSync = 8;

}  // namespace

PageSink::PageSink(PageFile& file, PlaceSet places, Executor* spare_threads)
    : file_(file),
      places_(std::move(places)),
      most_closed_(spare_threads != nullptr ? kBatchesBehind : 0),
      syncer_(spare_threads, [this] { file_.sync(); }),
      writer_(spare_threads, [this] { write_until(0); }) {}

uint64_t PageSink::add(const Page& page) {
  if (open_.images.size() >= kPagesPerBatch * page.size()) {
    write_until(most_closed_);
    close_batch();
    writer_.request();
  }
  // Losing a page above the lowest interior level would lose the places of thousands.
  const bool twin = page.level() >= 2 && page.level() != Page::kValueLevel;
  const unsigned copies = twin ? 2 : 1;
  const Place place = file_.take(next_, copies);
  places_.insert(place, copies);
  if (open_.runs.empty() || place != next_) open_.runs.push_back({place, 0});
  next_ = place + copies;
  for (unsigned copy = 0; copy < copies; ++copy) {
    open_.images.resize(open_.images.size() + page.size());
    PageImage::write(page, place, std::span(open_.images).last(page.size()));
    open_.runs.back().bytes += page.size();
  }
  return place | (twin ? Ref::kTwin : 0) | (page.ref_count() == 0 ? Ref::kChildless : 0);
}

void PageSink::close_batch() {
  if (open_.runs.empty()) return;
  const std::lock_guard lock(queue_mutex_);
  closed_.push_back(std::exchange(open_, std::exchange(spare_, {})));
}

const PageSink::Batch* PageSink::oldest_beyond(size_t batches) {
  const std::lock_guard lock(queue_mutex_);
  return closed_.size() > batches ? &closed_.front() : nullptr;
}

// A batch leaves the queue only once it is written, so after a failure the next call writes it again.
void PageSink::write_until(size_t batches_left) {
  while (oldest_beyond(batches_left) != nullptr) {
    const std::lock_guard writing(write_mutex_);
    const Batch* batch = oldest_beyond(batches_left);
    if (batch == nullptr) return;
    ByteReader images(batch->images);
    for (const Run& run : batch->runs) file_.write(run.first, images.take(run.bytes));
    if (++batches_written_ % kBatchesPerSync == 0) syncer_.request();
    const std::lock_guard lock(queue_mutex_);
    spare_ = std::move(closed_.front());
    closed_.pop_front();
    spare_.runs.clear();
    spare_.images.clear();
  }
}

void PageSink::flush() {
  close_batch();
  write_until(0);
  flushed_to_ = next_;
}

void PageSink::abandon() {
  writer_.cancel();
  syncer_.cancel();
}

}  // namespace tidemark
