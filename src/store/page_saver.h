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
  struct Record {
    std::string bytes;
    ChainPlaces earlier{};  // none if it is whole
  };

  [[nodiscard]] std::optional<Ref> predecessor(const Page& page) const;
  [[nodiscard]] bool is_unfit(uint64_t where) const;
  [[nodiscard]] std::optional<Record> make_patch(const Page& page, const Ref& old, Bytes flat) const;
  [[nodiscard]] std::optional<Record> take_patch(const Page& leaf) const;

  PageFile& file_;
  PageSink& sink_;
  const Ref saved_root_;
  const SegmentSet& avoided_;
  std::mutex mutex_;
  boost::unordered_flat_set<uint64_t> built_on_;
};

}  // namespace tidemark
