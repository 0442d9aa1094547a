// Appends records to segments of its own, and writes them in long runs. Thread-safe.
// Spare threads, if given, write and sync behind it.
#pragma once

#include <deque>

#include "base/brief_mutex.h"
#include "io/spare_threads.h"
#include "store/disk/page_file.h"

namespace tidemark {

class PageSink {
 public:
  // A page's record, and the Ref::where of those that it builds on.
  struct Entry {
    const Page& page;  // no generation before its maker has it
    Version birth;
    std::string record;
    std::span<const uint64_t> earlier;
    bool cold = false;             // it has not changed for long, and is only being moved
    std::optional<Version> age{};  // for the cache, if more is known than the page shows
    unsigned stack_height = 0;     // as in FileLayout
  };

  explicit PageSink(PageFile& file, Executor* spare_threads = nullptr);

  // These return the page's Ref::where. If they throw, it has no place and earlier ones are still pending.
  uint64_t add(Entry entry);
  uint64_t add_whole(const Page& page, Version birth);
  // With these in place of its own pointers.
  uint64_t add_whole(const Page& page, std::span<const Ref> children, Version birth);
  // The records that it builds on are left out of added().
  uint64_t add_patch(const Page& page, Version birth, std::string record, unsigned stack_height = 0);
  // The same for a leaf that has not been built.
  uint64_t add_leaf_patch(Version birth, std::string record, unsigned stack_height, Generation made,
                          Version age);
  // A copy of a childless page's record, which is left out of added().
  uint64_t add_copy(StoredRecord record, Generation made);
  // Writes all that was added. The last block of each run is never written again.
  void flush();
  // Nothing more is written after this, so its segments can be given to others.
  void abandon();
  [[nodiscard]] bool is_pending(uint64_t where) const;
  [[nodiscard]] bool owns(uint64_t where) const;

  // Not while adding: what has been added since the last hand_over(), and the segments that it holds.
  [[nodiscard]] const SegmentUse& added() const { return added_; }
  [[nodiscard]] const SegmentSet& segments() const { return segments_; }
  // After a flush, once a header has `used`. It keeps only the segments that it can still fill, and are in
  // use. On a cramped disk it also gives up those that are mostly waste, so that they can be emptied.
  void hand_over(const SegmentUse& used, bool cramped);
  // After a flush. Gives up the segments that are full.
  SegmentSet take_full_segments();

 private:
  // Records that are likely to be replaced at about the same time, or read together, share segments.
  enum class Stream : uint8_t { kTop, kPatches, kPointers, kLeaves, kCold, kCount };
  struct Batch {
    uint64_t offset = 0;
    std::string bytes;
    [[nodiscard]] uint64_t end() const { return offset + bytes.size(); }
  };
  struct Open {
    Batch batch;
    uint64_t limit = 0;   // the end of its segment
    Generation made = 0;  // of its oldest page
  };

  [[nodiscard]] Stream stream_for(const Entry& entry, bool patch) const;
  uint64_t add(Entry entry, bool patch);
  void count(const Ref& added, std::span<const uint64_t> earlier);
  uint64_t append(Stream stream, std::string& record, uint64_t flags, Generation made,
                  unsigned stack_height = 0);
  void pad(Batch& batch) const;
  void close(Open& open, size_t bytes);
  void write_until(size_t batches_left);
  const Batch* oldest_beyond(size_t batches);

  PageFile& file_;
  const size_t most_closed_;

  std::mutex write_mutex_;  // held while a batch is written
  mutable BriefMutex mutex_;
  std::array<Open, static_cast<size_t>(Stream::kCount)> open_;
  std::deque<Batch> closed_;
  SegmentUse added_;
  SegmentSet segments_;

  // Never finished: the owner writes and syncs too, and meets any failure of theirs again there.
  SpareTask syncer_;
  SpareTask writer_;
};

}  // namespace tidemark
