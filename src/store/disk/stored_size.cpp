#include "store/disk/stored_size.h"

#include "page/page_image.h"
#include "store/disk/record.h"

namespace tidemark {

void StoredSize::add(const Page& page) {
  PageImage::flatten(page, flat_);
  const uint64_t size = whole_record(codec_, page, flat_).size();
  record_bytes_ += is_written_twice(page) ? 2 * layout_.whole_blocks(size) : size;
}

// Threads give a store its pages in another order, so its dictionaries differ. It also leaves the ends of
// segments unused, and needs headers.
uint64_t StoredSize::bytes() const { return record_bytes_ + record_bytes_ / 32 + layout_.segment_bytes(); }

}  // namespace tidemark
