// Gives pages ascending free places, and writes neighbours together. One thread at a time.
#pragma once

#include "store/disk/page_file.h"

namespace tidemark {

class PageSink {
 public:
  explicit PageSink(PageFile& file, PlaceSet places = {}) : file_(file), places_(std::move(places)) {}

  // Returns the page's Ref::where. If it throws, the page has no place and earlier ones are still pending.
  uint64_t add(const Page& page);
  void flush();
  [[nodiscard]] bool is_pending(Place place) const;
  // All that this sink has taken.
  [[nodiscard]] const PlaceSet& places() const { return places_; }

 private:
  struct Run {
    Place first;
    size_t bytes;
  };

  PageFile& file_;
  PlaceSet places_;
  Place next_ = 0;
  std::vector<Run> runs_;
  std::string images_;
};

}  // namespace tidemark
