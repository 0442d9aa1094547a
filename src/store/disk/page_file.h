// The data file: checked reads through the cache, and which of its places are free. Thread-safe.
#pragma once

#include <set>

#include "io/disk.h"
#include "store/disk/health.h"
#include "store/disk/page_cache.h"
#include "store/disk/place_set.h"
#include "store/page_source.h"

namespace tidemark {

class PageFile final : public PageSource {
 public:
  // Place 0 marks the file as Tidemark's, so no page has it.
  static constexpr Place kFirstPlace = 1;

  PageFile(File& file, Health& health, Geometry geometry, size_t cache_bytes, PlaceSet taken);

  [[nodiscard]] PageHandle load(const Ref& ref, Access access) const override;
  void prefetch(const Ref& ref) const override;
  [[nodiscard]] Geometry geometry() const override { return geometry_; }
  // Whether a page that is written twice has one bad copy. With `mend`, the good one is written over it.
  bool has_bad_copy(const Ref& ref, bool mend);

  // The lowest free run of `count` places at or after `from`.
  Place take(Place from, unsigned count);
  void take_all(const PlaceSet& places);
  void release(Place first, uint64_t count);
  [[nodiscard]] PlaceSet taken() const;
  [[nodiscard]] uint64_t taken_count() const;
  // Free places that still occupy the disk.
  [[nodiscard]] uint64_t spare_count() const;
  // Gives some free space back to the file system if there is much more than `spare` places of it.
  // Nothing may be taken meanwhile.
  void shrink(uint64_t spare);

  void write(Place first, Bytes images);
  void sync();

  // Keys whose path has thrown kCorrupt.
  void suspect(Bytes key);
  std::set<std::string> take_suspects();

  PageCache& cache() { return cache_; }
  [[nodiscard]] uint64_t size_bytes() const { return places_in_file_ * geometry_.page_size; }
  [[nodiscard]] uint64_t pages_read() const { return pages_read_; }
  [[nodiscard]] uint64_t pages_written() const { return pages_written_; }
  [[nodiscard]] uint64_t bad_reads() const { return bad_reads_; }

 private:
  [[nodiscard]] PageHandle read_copy(const Ref& ref, unsigned copy, Access access) const;
  [[nodiscard]] PageHandle read_promptly(const Ref& ref) const;
  [[nodiscard]] PageHandle read_any_copy(const Ref& ref, Access access) const;

  File& file_;
  Health& health_;
  Geometry geometry_;
  mutable PageCache cache_;

  mutable std::mutex space_mutex_;
  PlaceSet taken_;
  PlaceSet spare_;  // free, and still occupying the disk
  uint64_t spare_after_shrink_ = 0;

  std::mutex sync_mutex_;  // an error is reported to only one of two syncs that overlap
  std::mutex suspects_mutex_;
  std::set<std::string> suspects_;

  std::atomic<uint64_t> places_in_file_;
  alignas(64) mutable std::atomic<uint64_t> pages_read_ = 0;
  mutable std::atomic<uint64_t> bad_reads_ = 0;
  std::atomic<uint64_t> pages_written_ = 0;
};

}  // namespace tidemark
