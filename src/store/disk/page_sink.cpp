#include "store/disk/page_sink.h"

#include "page/page_image.h"

namespace tidemark {
namespace {

constexpr size_t kPagesPerFlush = 128;

}  // namespace

uint64_t PageSink::add(const Page& page) {
  if (images_.size() >= kPagesPerFlush * page.size()) flush();
  // Losing a page above the lowest interior level would lose the places of thousands.
  const bool twin = page.level() >= 2 && page.level() != Page::kValueLevel;
  const unsigned copies = twin ? 2 : 1;
  const Place place = file_.take(next_, copies);
  places_.insert(place, copies);
  if (runs_.empty() || place != next_) runs_.push_back({place, 0});
  next_ = place + copies;
  for (unsigned copy = 0; copy < copies; ++copy) {
    images_.resize(images_.size() + page.size());
    PageImage::write(page, place, std::span(images_).last(page.size()));
    runs_.back().bytes += page.size();
  }
  return place | (twin ? Ref::kTwin : 0) | (page.ref_count() == 0 ? Ref::kChildless : 0);
}

void PageSink::flush() {
  ByteReader images(images_);
  for (const Run& run : runs_) file_.write(run.first, images.take(run.bytes));
  runs_.clear();
  images_.clear();
}

bool PageSink::is_pending(Place place) const {
  return !runs_.empty() && place >= runs_.front().first && places_.contains(place);
}

}  // namespace tidemark
