// The data file as records: checked reads through their cache, and writes. Thread-safe.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "store/disk/commit_clock.h"
#include "store/disk/device_reader.h"
#include "store/disk/health.h"
#include "store/disk/page_codec.h"
#include "store/disk/read_ahead.h"
#include "store/disk/record_cache.h"
#include "store/disk/segment_salts.h"
#include "store/page_source.h"

namespace tidemark {

struct StoredRecord {
  uint64_t where = 0;
  std::string bytes;
  bool cached = false;
};

// All that one stored page needs: its patches, newest first, and then a whole record or a bare page.
using Chain = boost::container::small_vector<StoredRecord, 4>;

// Which records of a chain.
enum class Links : uint8_t { kAll, kPatches };

struct Reading {
  Access access;
  unsigned copy = 0;
  DeviceReader* device = nullptr;  // may stand in for the file, with kFromDisk
};

class RecordFile {
 public:
  static constexpr size_t kLongestChain = 32;
  static constexpr size_t kChangesInAge = 4;
  // Chains, whose records then stay in a core's own cache until they are used.
  static constexpr size_t kExpectedAtOnce = 32;

  RecordFile(File& file, Health& health, Geometry geometry, size_t most_cached_bytes, Salt first_salt)
      : file_(file),
        health_(health),
        page_size_(geometry.page_size),
        layout_(geometry),
        codec_(geometry),
        salts_(first_salt),
        cache_(most_cached_bytes),
        read_ahead_(layout_, most_cached_bytes) {}

  // Both are false if a record is damaged, or needs a wait that the access forbids.
  bool read(StoredRecord& record, const Reading& reading);
  bool read_chain(uint64_t where, const Reading& reading, Chain& chain);
  // Shows those that are sound to `each`, in the order of the file. Neighbours share one read, whether or not
  // the system keeps what it was asked to read ahead.
  void read_together(std::vector<uint64_t> records, const std::function<void(const StoredRecord&)>& each);
  // The Ref::where of each record in a chain. Reads only its patches, and throws kCorrupt if it cannot.
  ChainPlaces trace(uint64_t where, Access access = Access::kOnce);
  // The same for many. A chain that cannot be read is left empty.
  std::vector<ChainPlaces> trace_all(std::span<const uint64_t> chains);
  // The record just below each of these patches, unless the patch cannot be read.
  boost::unordered_flat_map<uint64_t, uint64_t> earlier_of_all(std::span<const uint64_t> patches);
  // The flat form of the page that the chain's first record makes. Throws kCorrupt.
  void expand(std::span<const StoredRecord> chain, std::string& flat) const;
  // Asks the processor for what the cache has of a few chains that are about to be read or traced. Their
  // misses then overlap.
  void expect(std::span<const uint64_t> chains, Links links);
  // Starts reading the first record of the chain that is not cached.
  void prefetch(uint64_t where);
  // Starts reading just that record, unless it is cached.
  void ask_for(uint64_t where);
  // Starts reading all that the chains lack, for which it waits for their patches.
  void prefetch_chains(std::vector<uint64_t> chains, Links links = Links::kAll);
  [[nodiscard]] bool is_worth_caching(uint64_t where) const;
  // Offers them to the cache: see RecordCache::offer.
  void keep(std::span<const StoredRecord> records);
  void keep(uint64_t where, Bytes record, std::optional<Version> age);
  // Gives a record that a new patch builds on its page's age, and caches it if that needs no wait.
  void renew(uint64_t where, Version age);
  // Makes the whole record of a page that is being replaced the first to leave the cache.
  void expire(uint64_t where);
  // The span of commits that holds the page's last few changes. `last` is a version at which it changed,
  // before any change that is being saved now.
  [[nodiscard]] Version age_of(const Page& page, Version last);
  // The same from the start of that span, and the page's birth.
  [[nodiscard]] Version age_since(Version start, Version birth) { return clock_.between(start, now(birth)); }

  void seal(std::span<char> record, Place place) const;
  void write(uint64_t offset, Bytes bytes);
  void sync();
  [[nodiscard]] uint64_t unsynced_bytes() const { return unsynced_bytes_; }
  [[nodiscard]] uint64_t bytes_written() const { return bytes_written_; }

  [[nodiscard]] const FileLayout& layout() const { return layout_; }
  PageCodec& codec() { return codec_; }
  SegmentSalts& salts() { return salts_; }
  CommitClock& clock() { return clock_; }
  RecordCache& cache() { return cache_; }
  // Records get a share of the node's cache only once the stored data is well beyond that.
  [[nodiscard]] bool has_cache() const { return cache_.capacity() != 0; }
  [[nodiscard]] DeviceReader device_reader(uint64_t window_bytes) const { return {file_, window_bytes}; }

 private:
  // The newest version that it has seen, with this one.
  Version now(Version seen);
  // Without a cache of records, misses are few.
  Extent widen(const Ref& ref, Extent record) {
    return has_cache() ? read_ahead_.widen(record, !ref.childless()) : record;
  }
  std::optional<uint64_t> first_uncached(uint64_t where);
  void ask_around(uint64_t where);
  bool is_sound(const StoredRecord& record);
  bool read_around(const Ref& ref, Extent record, Access access, std::span<char> into);
  bool fill(const Ref& ref, Extent extent, const Reading& reading, std::span<char> into);

  File& file_;
  Health& health_;
  size_t page_size_;
  FileLayout layout_;
  PageCodec codec_;
  SegmentSalts salts_;
  RecordCache cache_;
  CommitClock clock_;
  ReadAhead read_ahead_;
  std::mutex sync_mutex_;            // an error is reported to only one of two syncs that overlap
  std::atomic<Version> newest_ = 0;  // birth
  std::atomic<uint64_t> unsynced_bytes_ = 0;
  std::atomic<uint64_t> bytes_written_ = 0;
};

}  // namespace tidemark
