// The packed chunks of one delta, repair or snapshot at a source, which each reader takes at its own speed.
//
// While there is room, chunks go to a file as fast as they are made. Once there is none, they are made only
// just ahead of the fastest reader, and are dropped once read. Those pass
// through memory if the disk may not take them. So no reader ever waits for another: one that
// comes to a chunk that is gone, or to the end of a body that was cut short, asks again for what it lacks.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <optional>
#include <set>

#include "fleet/context.h"
#include "fleet/plan/catalog.h"
#include "fleet/source/cache_budget.h"
#include "transfer/chunk.h"

namespace tidemark {

// What all of a node's bodies share.
struct SpoolSpace {
  Path directory;
  CacheBudget& budget;
  uint64_t last_chunk_bytes = 0;  // before packing; the next may hold as large a value
  uint64_t reserved = 0;          // of the budget, for chunks that links are waiting for
  Version outworn = 0;            // the latest target that kept too many old pages
  // Called when a body has another chunk, or will have no more.
  std::function<void()> changed;
  // Called when a reader has moved on.
  std::function<void()> consumed;
};

class Body : public std::enable_shared_from_this<Body> {
 public:
  struct Part {
    uint64_t size = 0;
    uint64_t bytes_before = 0;  // in the body
    uint32_t permille = 0;
    bool last = false;
    Message memory;  // if null, it is in the file at...
    uint64_t offset = 0;
  };

  // One follower's claim on the chunks from `needed` on. It outlives the link, so that the follower can
  // resume.
  struct Bookmark {
    uint64_t follower = 0;
    uint64_t needed = 0;
    uint64_t next = 0;   // to be sent
    uint64_t ahead = 2;  // how many chunks from there should be ready or under way
    bool narrow = false;
    uint64_t best_speed =
        0;  // in bytes a second, that its link might reach. 0 keeps it out of the fast lane.
    bool wants_stored_leaves = false;
    bool evicted = false;
    std::optional<Instant> left;
  };
  using BookmarkPtr = std::shared_ptr<Bookmark>;

  Body(const FleetContext& context, SpoolSpace& space, Transfer transfer);
  Body(const Body&) = delete;
  ~Body();

  [[nodiscard]] uint64_t id() const { return transfer_.id; }
  [[nodiscard]] const Position& target() const { return transfer_.target; }
  [[nodiscard]] const Floors& floors() const { return transfer_.floors; }
  [[nodiscard]] const Transfer& transfer() const { return transfer_; }
  // Of all its chunks. Nothing while too few are ready to tell.
  [[nodiscard]] std::optional<uint64_t> estimated_bytes() const;

  // For whoever makes the chunks.

  // Takes the next chunk, which `pack` makes on a worker.
  void add(const ChunkInfo& info, size_t most_bytes, std::move_only_function<std::string()> pack);
  // No more chunks will come, though the last has not. Those that are here can still be read.
  void cut(std::string_view why);
  // Cuts it, because its target's old pages are needed back.
  void let_go();
  [[nodiscard]] bool was_let_go() const { return let_go_; }
  [[nodiscard]] bool open() const { return open_; }
  // The index of the chunk that comes next.
  [[nodiscard]] uint64_t added() const { return added_; }
  [[nodiscard]] uint64_t packing() const { return added_ - ready_; }
  // The chunks before this one are needed soon by a reader that is connected.
  [[nodiscard]] uint64_t wanted() const;
  [[nodiscard]] uint64_t packing_bytes() const { return packing_bytes_; }
  [[nodiscard]] uint64_t memory_bytes() const { return in_memory_.bytes(); }
  [[nodiscard]] bool hungry() const { return open_ && added_ < wanted(); }
  // Whether a connected reader's very next chunk has yet to be begun.
  [[nodiscard]] bool starved() const;
  [[nodiscard]] bool has_room() const {
    return !space_.budget.spent(space_.reserved) && !disk_full_ && !only_passes();
  }
  // Whether the slowest packing saves every reader time.
  [[nodiscard]] bool narrow() const;
  // Whether the next chunk is to have stored leaves, which every reader must want.
  bool choose_stored_leaves();
  // Only a body in columns can have any, since 0.5.0 knows neither.
  [[nodiscard]] bool has_stored_leaves() const { return has_stored_leaves_; }
  // Whether so few are stored that they cost a slow link no more than sharing may.
  [[nodiscard]] bool suits_any_link() const;
  // Whether a link has been idle for want of chunks since the last call.
  bool take_hurry() { return std::exchange(hurried_, false); }

  // For readers.

  // Null until that chunk is ready, and once it is gone.
  [[nodiscard]] const Part* part(uint64_t chunk) const;
  [[nodiscard]] bool has_or_awaits(uint64_t chunk) const;
  // Whether every chunk is here or will come.
  [[nodiscard]] bool whole() const;
  [[nodiscard]] uint64_t total_bytes() const { return complete_ ? ready_bytes_ : 0; }
  // Nothing, and the body is lost, if the spool cannot be read.
  std::optional<std::string> read(const Part& part, uint64_t from, size_t size);
  void hurry() { hurried_ = true; }
  BookmarkPtr add_bookmark(Bookmark bookmark);
  // The bookmark's follower no longer needs the chunks up to and including this one.
  void pass(const BookmarkPtr& bookmark, uint64_t chunk);
  void give_up(const BookmarkPtr& bookmark) { bookmarks_.remove(bookmark); }
  void reader_moved() const { space_.consumed(); }
  [[nodiscard]] uint64_t most_ahead() const { return 2 * uint64_t{context_.tuning.workers} + 2; }

  // For its owner.

  void forget_absent(uint64_t follower);
  // Ends the bookmarks that have been left for longer than `keep`, and drops what nobody needs.
  void review(Duration keep);
  // Drops what every reader has been sent, and was kept in case its link is cut.
  void drop_sent();
  // Null unless it has one bookmark, whose follower is connected.
  [[nodiscard]] const Bookmark* lone_reader() const;
  // Cuts it, and drops the chunks that are in memory, even one that is partly sent.
  void evict();
  // Drops up to that many bytes from the end, but nothing that a connected reader is about to send.
  void shrink(uint64_t bytes);
  [[nodiscard]] uint64_t stored_bytes() const { return in_memory_.bytes() + in_file_.bytes(); }
  // What it has dropped and its file still takes, on a file system without holes. Only lose() frees that.
  [[nodiscard]] uint64_t unreturned_bytes() const { return file_ ? file_->unreturned_bytes() : 0; }
  void lose(std::string_view why);
  // Since when it has had no bookmark, if it has none.
  [[nodiscard]] std::optional<Instant> unused_since() const;

 private:
  using Parts = std::map<uint64_t, Part>;

  // Nobody else will read it, and its link is as fast as the disk: a file would be as large as the database.
  [[nodiscard]] bool only_passes() const { return bookmarks_.size() == 1 && !suits_any_link(); }
  void store(uint64_t chunk, Part part, bool passing);
  [[nodiscard]] uint64_t first_kept_for(const Bookmark& bookmark) const;
  [[nodiscard]] bool near(const Bookmark& bookmark, uint64_t chunk) const;
  void drop_unneeded();
  void drop(Parts::iterator part);
  void drop_all();

  const FleetContext& context_;
  SpoolSpace& space_;
  Transfer transfer_;
  const Instant started_;
  std::shared_ptr<SpoolFile> file_;  // null once the body is lost

  Parts parts_;
  Parts unordered_;             // packed before an earlier one
  std::set<uint64_t> passing_;  // the chunks that are beyond the budget
  uint64_t added_;
  uint64_t ready_;
  uint64_t ready_bytes_;
  uint32_t ready_permille_ = 0;
  uint32_t added_permille_ = 0;
  uint32_t stored_permille_ = 0;  // the part of the body that has stored leaves
  Charge in_memory_{space_.budget.chunks};
  Charge in_file_{space_.budget.chunk_files};
  uint64_t packing_bytes_ = 0;
  bool open_ = true;
  bool let_go_ = false;
  bool complete_ = false;
  bool hurried_ = false;
  bool has_stored_leaves_ = false;
  bool disk_full_ = false;
  bool ends_ = false;  // the last chunk has been added
  std::list<BookmarkPtr> bookmarks_;
  Instant last_used_;
};

}  // namespace tidemark
