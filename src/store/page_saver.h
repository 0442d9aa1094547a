// Stores the pages of one checkpoint, each as a patch on what the last header has in its position if that is
// much smaller, and otherwise whole. Thread-safe.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "store/disk/page_sink.h"

namespace tidemark {

class PageSaver {
 public:
  // Nothing is built on records in the `avoided` segments, which must not change meanwhile.
  PageSaver(PageFile& file, PageSink& sink, const Ref& saved_root, const SegmentSet& avoided)
      : file_(file), sink_(sink), saved_root_(saved_root), avoided_(avoided) {}

  // For an unsaved page, all of whose children have been saved. Sets its saved_where.
  void save(const Ref& ref);
  // Whether a page of this checkpoint needs the record. Not while saving.
  [[nodiscard]] bool builds_on(uint64_t where) const { return built_on_.contains(where); }

 private:
  [[nodiscard]] std::optional<Ref> predecessor(const Page& page) const;
  std::optional<std::string> make_patch(const Page& page, Bytes flat, ChainPlaces& earlier,
                                        std::optional<Version>& age);

  PageFile& file_;
  PageSink& sink_;
  const Ref saved_root_;
  const SegmentSet& avoided_;
  std::mutex mutex_;
  boost::unordered_flat_set<uint64_t> built_on_;
};

}  // namespace tidemark
