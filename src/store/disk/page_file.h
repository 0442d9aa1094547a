// The data file as pages: checked reads through the caches, and the damage that they meet. Thread-safe.
#pragma once

#include <functional>
#include <memory>
#include <set>

#include "page/small_frames.h"
#include "store/disk/free_space.h"
#include "store/disk/page_cache.h"
#include "store/disk/pinned_pages.h"
#include "store/disk/recipe.h"
#include "store/disk/record_file.h"
#include "store/disk/segment_use.h"

namespace tidemark {

class ListedTree;
class Snapshot;

class PageFile final : public PageSource {
 public:
  PageFile(File& file, Health& health, Geometry geometry, size_t cache_bytes, const SegmentUse& used,
           Salt first_salt = 0, size_t ample_page_bytes = SIZE_MAX);

  [[nodiscard]] PageHandle load(const Ref& ref, Access access) const override;
  // As with Access::kFromDisk, in fewer reads.
  [[nodiscard]] PageHandle load(const Ref& ref, DeviceReader& device) const;
  void prefetch(const Ref& ref) const override;
  void prefetch_all(std::span<const Ref> refs) const override;
  void expect(std::span<const Ref> refs) const override;
  // Likewise, for stored pages that are about to be dropped.
  void expect_to_drop(std::span<const uint64_t> pages) const;
  [[nodiscard]] Geometry geometry() const override { return geometry_; }
  [[nodiscard]] Version newest_large_value() const override { return newest_large_value_; }
  void note_large_value(Version birth) const override {
    for (Version known = newest_large_value_; known < birth;)
      newest_large_value_.compare_exchange_weak(known, birth);
  }

  // A pending leaf builds on stored records until a durable header has the leaf itself. With the tip's lock:
  // a checkpoint has begun on the tree of this generation, and then has ended.
  void note_captured(Generation generation) { captured_ = generation; }
  void note_durable() { durable_ = captured_.load(); }
  // For an unsaved page of the tip: whether a checkpoint has it, finished or not.
  [[nodiscard]] bool is_captured(const Page& page) const { return page.maker <= captured_; }
  [[nodiscard]] bool is_saved(const Page& page) const {
    return page.maker <= durable_ && page.saved_where != 0;
  }
  // Valid while a snapshot that has the leaf is held.
  [[nodiscard]] Recipe recipe_of(const Page& pending) const;
  // Where the cache may have it built. No stored page has such a place.
  static Place cache_place(const Page& pending) {
    return Ref::kTwin | load_fixed<uint64_t>(bytes_of(pending.hash()).data()) >> 4;
  }

  // It builds the pages that have listed places, and its memory comes out of the cache. Null for none.
  void set_listed(const ListedTree* tree);
  // Null unless that page is listed. Only a checksum covers a stored pointer, so one may look listed though
  // there are no lists.
  [[nodiscard]] const ListedTree* lists_of(const Ref& ref) const {
    return FileLayout::is_listed(ref.where) ? listed_.load() : nullptr;
  }

  // A new record is about to lie here. The caches may still have what an earlier filling of the segment had
  // in the very same place, since nothing searches them when a segment is freed.
  void forget(const Ref& added);

  // Adds the records of a stored page to `use`, and returns them. Throws kCorrupt if damage hides some.
  ChainPlaces count(const Ref& ref, SegmentUse& use, Access access = Access::kOnce);
  void count(const ChainPlaces& chain, Version birth, SegmentUse& use);
  // Whether a page that is written twice has one bad copy. With `mend`, the good one is written over it.
  bool has_bad_copy(const Ref& ref, bool mend);
  // Whether the device gave wrong bytes for this record, which a cache may still have sound.
  [[nodiscard]] bool is_rotten(uint64_t where) const;
  [[nodiscard]] bool has_rot() const { return any_rotten_; }
  // Makes the next kFromFile of each page read the device.
  void drop_cached_copies();

  // Keys whose path has thrown kCorrupt.
  void suspect(Bytes key);
  std::set<std::string> take_suspects();
  // Further damage is found again by the scrub, once this much has been repaired.
  static constexpr size_t kMaxSuspects = 4096;

  // The version that readers are given now. A repair reaches it, and not those that were given before.
  using NewestSnapshot = std::function<std::shared_ptr<const Snapshot>()>;
  void set_newest(NewestSnapshot newest) { newest_ = std::move(newest); }
  // A version that a repair made. Its page may have changed in the newest.
  void add_lender(const std::shared_ptr<const Snapshot>& mended);
  // The newest version, and then those that are still held, the latest first.
  [[nodiscard]] std::vector<std::shared_ptr<const Snapshot>> lenders() const;

  // Call with what each new header uses. It divides the cache between pages and records.
  void note_saved(const SegmentUse& used);
  [[nodiscard]] uint64_t saved_pages() const { return saved_pages_; }
  [[nodiscard]] uint64_t saved_bytes() const { return saved_bytes_; }
  // The part of the cache that is for pages, saved or not.
  [[nodiscard]] uint64_t page_budget_bytes() const {
    const size_t allowed = allowed_bytes_;
    return allowed - std::min<size_t>(records_bytes_, allowed / 4 * 3);
  }
  [[nodiscard]] uint64_t most_cached_leaves() const { return allowed_bytes_ / usual_record_bytes(); }
  // Leaves this much of that to pages that cannot be evicted.
  void reserve(size_t pages);
  // As Store::limit_cache. The records give up their part at the next header.
  void limit_cache(size_t bytes);
  // As Store::expect_steps_of. From one thread.
  void expect_steps_of(uint64_t pages) { step_pages_ = std::max(step_pages_.load(), pages); }

  PageCache& cache() { return cache_; }
  [[nodiscard]] const std::shared_ptr<PinnedPages>& pinned() const { return pinned_; }
  SmallFrames& small_frames() { return small_frames_; }
  RecordFile& records() { return records_; }
  FreeSpace& space() { return space_; }
  [[nodiscard]] const FileLayout& layout() const { return records_.layout(); }
  [[nodiscard]] uint64_t pages_read() const { return pages_read_; }
  [[nodiscard]] uint64_t bad_reads() const { return bad_reads_; }
  [[nodiscard]] uint64_t pages_written() const { return pages_written_; }
  void count_written(const Ref& ref);
  // What a page that is written whole is likely to take.
  [[nodiscard]] uint64_t usual_record_bytes() const;

 private:
  using Patches = std::span<const Bytes>;  // as in a Recipe

  [[nodiscard]] PageHandle read_copy(const Ref& ref, const Reading& reading, Chain& chain,
                                     Patches patches = {}) const;
  [[nodiscard]] PageHandle read_any_copy(const Ref& ref, Access access, Chain& chain, Patches patches) const;
  // Where the cache may have the page. Nothing if it is in memory anyway.
  static std::optional<Place> place_in_cache(const Ref& ref);
  void expect_in_cache(std::span<const Ref> refs) const;
  // The first record that the page needs, unless it is in memory.
  [[nodiscard]] std::optional<uint64_t> to_read(const Ref& ref) const;
  void note_rot(const Chain& chain, bool rotten) const;
  void forget_rot(Segment segment);

  File& file_;
  Health& health_;
  Geometry geometry_;
  SmallFrames small_frames_{geometry_.page_size};
  size_t cache_bytes_;
  size_t ample_page_bytes_;  // as in StoreOptions
  mutable PageCache cache_;
  const std::shared_ptr<PinnedPages> pinned_ = std::make_shared<PinnedPages>();
  mutable RecordFile records_;
  FreeSpace space_;
  NewestSnapshot newest_;
  std::atomic<const ListedTree*> listed_ = nullptr;
  std::atomic<uint64_t> listed_bytes_ = 0;
  std::atomic<Generation> captured_ = 0;
  std::atomic<Generation> durable_ = 0;

  mutable std::mutex damage_mutex_;
  std::set<std::string> suspects_;
  std::vector<std::weak_ptr<const Snapshot>> lenders_;
  mutable std::set<std::pair<Segment, Place>> rotten_;
  mutable std::atomic<bool> any_rotten_ = false;

  std::atomic<uint64_t> step_pages_ = 0;
  std::atomic<size_t> records_bytes_ = 0;  // of the cache, which they may not have been given yet
  std::atomic<size_t> allowed_bytes_ = cache_bytes_;
  std::atomic<size_t> reserved_pages_ = 0;
  unsigned trims_left_ = 0;
  std::atomic<uint64_t> saved_pages_ = 0;
  std::atomic<uint64_t> saved_bytes_ = 0;
  alignas(64) mutable std::atomic<uint64_t> pages_read_ = 0;
  mutable std::atomic<uint64_t> bad_reads_ = 0;
  mutable std::atomic<Version> newest_large_value_ = 0;
  std::atomic<uint64_t> pages_written_ = 0;
  std::atomic<uint64_t> whole_pages_written_ = 0;
  std::atomic<uint64_t> whole_bytes_written_ = 0;
};

}  // namespace tidemark
