// Empties the segments that are mostly unused. A pass walks the tree in key order. For each page that needs
// one of them it writes new records, or makes an unsaved page for the next checkpoint to write. It frees
// nothing itself. For the thread that checkpoints.
#pragma once

#include "io/environment.h"
#include "store/room.h"
#include "store/sweep.h"
#include "store/tip.h"
#include "store/victim_chooser.h"

namespace tidemark {

class Cleaner {
 public:
  enum class Changes : uint8_t {
    kNone,    // a pass goes at full speed
    kSteady,  // it keeps pace with what the checkpoints write
    kBehind,  // it does so only if the disk has too little room or far too much waste
  };

  Cleaner(PageFile& file, Tip& tip, const Room& room, Clock& clock, Executor* spare_threads)
      : file_(file),
        tip_(tip),
        room_(room),
        clock_(clock),
        spare_threads_(spare_threads),
        chooser_(file.layout()),
        copied_(file.geometry()) {}

  // Call between checkpoints. `pass_saved` says that the header is of a tree from after the last pass. Begins
  // another if there is too much waste, which is less than usual if the disk has little room, or a
  // commit has wanted more. It begins none while it `yields` to one that is about to fit.
  void review(const SegmentUse& used, bool pass_saved, uint64_t room_bytes, bool room_wanted, bool yields);
  // A checkpoint has put so many patches on top of others. Enough of those begin a pass too, which folds
  // them.
  void note_stacked(uint64_t patches) { stacked_ += patches; }
  [[nodiscard]] bool walking() const { return walking_; }
  // Between two reviews it leaves about `most_pages` for the checkpoints to write.
  bool step_is_due(Changes changes, uint64_t most_pages);
  // Whether the disk has room for one, and for the checkpoint after it.
  [[nodiscard]] bool step_fits() const { return most_step_pages() != 0; }
  // Ends the pass. The next will prefer what this one has begun to empty, and the parents that it replaced.
  void give_up();
  // Looks at about this many pages.
  void step(size_t pages, const SpareThreads& threads);
  // Whether the disk is so short that checkpoints, and so changes, must wait for the steps that are due.
  [[nodiscard]] bool urgent() const { return urgent_; }
  [[nodiscard]] bool tight() const { return tight_; }
  [[nodiscard]] bool can_wait() const { return !tight_ && !overgrown_; }
  // Whether changes should rather slow down than go on without it. A disk that is only short can wait.
  [[nodiscard]] bool outranks_changes() const { return urgent_ || overgrown_; }
  // Whether the disk is so short that patches, which make the tree larger, would take the room for cleaning.
  [[nodiscard]] bool cramped() const { return cramped_; }
  // Whether changes must wait, so that the pass has the last room to itself.
  [[nodiscard]] bool holds_changes() const { return most_unsaved_bytes_ == 0; }
  // Ends that after a second, until the review after the next. The reserve alone then guards the room.
  void limit_hold();
  [[nodiscard]] bool owes_changes_a_turn() const { return owes_turn_; }
  // As of the last review, in segments that it could empty.
  [[nodiscard]] uint64_t waste() const { return waste_; }
  // Call when neither a step nor a checkpoint is coming, so that changes do not wait for them.
  void rest();

  [[nodiscard]] const CopiedLeaves& copied() const { return copied_; }
  // For a checkpoint that has just captured the tip. It must settle their segments.
  CopiedLeaves take_copied();
  // The segments that are being emptied.
  [[nodiscard]] const SegmentSet& victims() const { return victims_.segments; }

  // These may be called from any thread.
  // What the disk has room to save.
  [[nodiscard]] uint64_t most_unsaved_bytes() const { return most_unsaved_bytes_; }
  [[nodiscard]] uint64_t pages_moved() const { return pages_moved_; }

 private:
  [[nodiscard]] uint64_t allowed_waste(const SegmentUse& used, uint64_t needed) const;
  void begin_pass(const SegmentUse& used, const SegmentSet& candidates, uint64_t waste, uint64_t allowed,
                  uint64_t room_bytes);
  void begin_walk();
  [[nodiscard]] uint64_t most_step_pages() const;
  bool may_gain(uint64_t waste, bool room_wanted);
  void close_sink();
  // By the checkpoints.
  [[nodiscard]] uint64_t bytes_saved() const { return file_.records().bytes_written() - bytes_copied_; }

  PageFile& file_;
  Tip& tip_;
  const Room& room_;
  Clock& clock_;
  Executor* spare_threads_;
  VictimChooser chooser_;
  std::unique_ptr<PageSink> sink_;
  CopiedLeaves copied_;
  Victims victims_;
  SegmentSet stuck_;  // a whole pass did not empty them, as when a page is damaged
  uint64_t waste_ = 0;
  double fullest_victim_ = 0;
  bool walking_ = false;
  bool overgrown_ = false;  // far too much waste, or far too many stacked patches
  bool tight_ = false;      // the disk allows less waste than usual
  bool urgent_ = false;
  bool cramped_ = false;
  Instant hold_began_;
  bool owes_turn_ = false;
  std::string from_;

  uint64_t stacked_ = 0;      // since the last pass began
  uint64_t leaves_seen_ = 0;  // likewise

  double pace_ = 0;          // what the checkpoints may write for each byte that leaves a victim
  uint64_t paid_until_ = 0;  // no step is due before bytes_saved() passes this
  uint64_t bytes_copied_ = 0;
  Instant last_step_;

  uint64_t changes_at_pass_ = 0;       // when the last one began
  uint64_t least_waste_ = UINT64_MAX;  // since the last change
  uint64_t vain_passes_ = 0;           // since then
  uint64_t reviews_ = 0;
  uint64_t made_since_review_ = 0;  // unsaved pages
  uint64_t room_for_pages_ = 0;
  std::atomic<uint64_t> pages_moved_ = 0;
  std::atomic<uint64_t> most_unsaved_bytes_ = UINT64_MAX;
};

}  // namespace tidemark
