#include "store/disk/page_sink.h"

#include <algorithm>

#include "page/page_image.h"

namespace tidemark {
namespace {

constexpr size_t kPagesPerBatch = 128;
constexpr size_t kMostReserved = 64;
constexpr size_t kBatchesBehind = 8;
constexpr size_t kBatchesPerSync = 8;

}  // namespace

PageSink::PageSink(PageFile& file, PlaceSet places, Executor* spare_threads)
    : file_(file),
      most_closed_(spare_threads != nullptr ? kBatchesBehind : 0),
      places_(std::move(places)),
      syncer_(spare_threads, [this] { file_.sync(); }),
      writer_(spare_threads, [this] { write_until(0); }) {}

uint64_t PageSink::add(const Page& page, Pen& pen) {
  const std::lock_guard lock(pen.mutex_);
  auto& [runs, images] = pen.open_;
  if (images.size() >= kPagesPerBatch * page.size()) {
    write_until(most_closed_);
    close_batch(pen);
    writer_.request();
  }
  // Losing a page above the lowest interior level would lose the places of thousands.
  const bool twin = page.level() >= 2 && page.level() != Page::kValueLevel;
  const unsigned copies = twin ? 2 : 1;
  const Place place = take_place(pen, copies);
  if (runs.empty() || place != runs.back().first + runs.back().bytes / page.size())
    runs.push_back({place, 0});
  for (unsigned copy = 0; copy < copies; ++copy) {
    images.resize(images.size() + page.size());
    PageImage::write(page, place, std::span(images).last(page.size()));
    runs.back().bytes += page.size();
  }
  return place | (twin ? Ref::kTwin : 0) | (page.ref_count() == 0 ? Ref::kChildless : 0);
}

Place PageSink::take_place(Pen& pen, unsigned copies) {
  const auto take = [&] {
    const Place place = file_.take(next_, copies);
    places_.insert(place, copies);
    next_ = place + copies;
    return place;
  };
  if (&pen == &own_pen_ || copies > 1) {
    const std::lock_guard lock(places_mutex_);
    return take();
  }
  if (pen.reserved_.empty()) {
    // The more there are, the less it matters if the last few go unused.
    const std::lock_guard lock(places_mutex_);
    pen.reserved_.resize(std::min<uint64_t>(kMostReserved, 1 + places_.size() / 256));
    std::ranges::generate(pen.reserved_, take);
  }
  const Place place = pen.reserved_.front();
  pen.reserved_.pop_front();
  return place;
}

void PageSink::lend_pen(const std::function<void(Pen&)>& use) {
  std::unique_lock lock(places_mutex_);
  const auto idle = std::ranges::find(pens_, false, &Pen::lent_);
  const auto give_back = [this](Pen* pen) {
    const std::lock_guard again(places_mutex_);
    pen->lent_ = false;
  };
  const std::unique_ptr<Pen, decltype(give_back)> pen(idle != pens_.end() ? &*idle : &pens_.emplace_back(),
                                                      give_back);
  pen->lent_ = true;
  lock.unlock();
  use(*pen);
}

bool PageSink::may_be_pending(Place place) const {
  const std::lock_guard lock(places_mutex_);
  return places_.contains(place) &&
         (place >= flushed_to_ || std::ranges::count(reserved_at_flush_, place) > 0);
}

void PageSink::close_batch(Pen& pen) {
  if (pen.open_.runs.empty()) return;
  const std::lock_guard lock(queue_mutex_);
  if (spares_.empty()) spares_.emplace_back();
  closed_.push_back(std::exchange(pen.open_, std::move(spares_.back())));
  spares_.pop_back();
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
    Batch& spare = spares_.emplace_back(std::move(closed_.front()));
    closed_.pop_front();
    spare.runs.clear();
    spare.images.clear();
  }
}

void PageSink::flush() {
  std::unique_lock lock(places_mutex_);
  const Place taken_to = next_;
  std::vector pens{&own_pen_};
  for (Pen& pen : pens_) pens.push_back(&pen);
  lock.unlock();

  std::vector<Place> reserved;
  for (Pen* pen : pens) {
    const std::lock_guard closing(pen->mutex_);
    close_batch(*pen);
    reserved.insert(reserved.end(), pen->reserved_.begin(), pen->reserved_.end());
  }
  write_until(0);
  lock.lock();
  flushed_to_ = taken_to;
  reserved_at_flush_ = std::move(reserved);
}

void PageSink::abandon() {
  writer_.cancel();
  syncer_.cancel();
}

}  // namespace tidemark
