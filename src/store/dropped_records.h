// Adds up the records of pages that a tree no longer has, and takes them out of the caches.
#pragma once

#include "base/prefetch.h"
#include "store/disk/page_file.h"
#include "store/tree/dropped_pages.h"

namespace tidemark {

struct DroppedRecords {
  explicit DroppedRecords(Geometry geometry) : use(geometry) {}

  // `still_needed` names the records that a newer page builds on. The chain is read unless it is given.
  void add(PageFile& file, uint64_t where, const auto& still_needed, const ChainPlaces& known = {}) {
    file.cache().erase(Ref{.where = where}.place());
    try {
      const ChainPlaces chain = !known.empty() ? known : file.records().trace(where);
      file.count(chain, 0, use);
      for (const uint64_t record : chain) {
        if (!still_needed(record)) file.records().cache().erase(Ref{.where = record}.place());
      }
    } catch (const Error&) {
      leaked = true;
    }
  }

  // `bequeaths` says whether a newer page takes over a page's count of its records, which are then not read.
  void add_all(
      PageFile& file, const DroppedPages& pages, const auto& still_needed,
      const std::function<bool(uint64_t)>& bequeaths = [](uint64_t) { return false; }) {
    constexpr size_t kAtOnce = 4096;
    for (DroppedWalk walk(file, pages); !walk.done(); leaked |= walk.leaked()) {
      std::vector<uint64_t> places = walk.next(kAtOnce);
      use.add_pages_alone(std::erase_if(places, bequeaths));
      const std::vector<ChainPlaces> chains = file.records().trace_all(places);
      auto chain = chains.begin();
      in_runs<const uint64_t>(places, RecordFile::kExpectedAtOnce, [&](std::span<const uint64_t> run) {
        file.expect_to_drop(run);
        for (const uint64_t where : run) add(file, where, still_needed, *chain++);
      });
    }
  }

  void add(const DroppedRecords& other) {
    use.add(other.use);
    leaked |= other.leaked;
  }

  SegmentUse use;
  bool leaked = false;  // damage hid some
};

}  // namespace tidemark
