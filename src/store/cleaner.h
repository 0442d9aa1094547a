// Empties the segments that are mostly unused. A pass walks the tree in key order. For each page that needs
// one of them it copies the records, or makes an unsaved page for the next checkpoint to write. It frees
// nothing itself. For the thread that checkpoints.
#pragma once

#include "store/sweep.h"
#include "store/tip.h"

namespace tidemark {

class Cleaner {
 public:
  Cleaner(PageFile& file, Tip& tip) : file_(file), tip_(tip), copied_(file.geometry()) {}

  // Call between checkpoints. `pass_saved` says that the header is of a tree from after the last pass. Begins
  // another if there is too much waste, which is less than usual if the disk has little room.
  void review(const SegmentUse& used, bool pass_saved, uint64_t room_bytes);
  [[nodiscard]] bool walking() const { return walking_; }
  // Whether it has a step to take before the next review. It adds only a share to a checkpoint of this size,
  // unless there is far too much waste and nobody else needs the room.
  [[nodiscard]] bool may_go_on(uint64_t checkpoint_pages, bool room_to_spare) const;
  // Whether the disk is so short that changes must slow down to what it can keep up with.
  [[nodiscard]] bool urgent() const { return urgent_; }
  // Then also the most that may be unsaved. From any thread.
  [[nodiscard]] uint64_t most_unsaved_bytes() const { return most_unsaved_bytes_; }
  // Looks at about this many pages.
  void step(size_t pages);
  [[nodiscard]] const CopiedLeaves& copied() const { return copied_; }
  // For a checkpoint that has just captured the tip. It must settle their segments.
  CopiedLeaves take_copied();
  // The segments that are being emptied.
  [[nodiscard]] const SegmentSet& victims() const { return victims_; }
  [[nodiscard]] uint64_t pages_moved() const { return pages_moved_; }

 private:
  void close_sink();
  void choose_victims(const SegmentUse& used, const SegmentSet& candidates, uint64_t wanted_bytes,
                      uint64_t room_bytes);

  PageFile& file_;
  Tip& tip_;
  std::unique_ptr<PageSink> sink_;
  CopiedLeaves copied_;
  SegmentSet victims_;
  SegmentSet stuck_;  // a whole pass did not empty them, as when a page is damaged
  Version oldest_birth_ = 0;
  bool walking_ = false;
  bool pressed_ = false;
  bool urgent_ = false;
  std::string from_;
  uint64_t changes_at_pass_ = 0;  // when the last one began
  uint64_t waste_at_pass_ = UINT64_MAX;
  uint64_t reviews_ = 0;
  uint64_t moved_at_review_ = 0;
  uint64_t made_since_review_ = 0;  // unsaved pages
  std::atomic<uint64_t> pages_moved_ = 0;
  std::atomic<uint64_t> most_unsaved_bytes_ = UINT64_MAX;
};

}  // namespace tidemark
