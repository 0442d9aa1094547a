// What has arrived of bodies, from the moment that it comes until the follower's engine has it durably.
//
// It goes to a file at once, and leaves memory. So the link never waits for staging, and a transfer goes on
// from its last byte after a lost link or a restart. The file holds one body, and only while the disk can
// spare the room. The next body waits in a temporary file, which then takes its place. What neither takes
// stays in memory, where the source's window limits it.
//
// Stored leaves come as fast as the disk can write them once. So from the first of those on, the file is a
// ring, and is synced only if the engine is slow to save what it holds: journal/stored-leaves.md.
#pragma once

#include "fleet/context.h"
#include "fleet/frames.h"
#include "fleet/uplink/inbox_file.h"
#include "replica/follower/follower.h"

namespace tidemark {

struct InboxChunk {
  // A copy of a whole one may be read on any thread. Throws kIo.
  [[nodiscard]] std::string read() const {
    if (!memory) return file->read(extent);
    return dropped == 0 ? *memory : file->read({extent.begin, dropped_end}) + *memory;
  }
  // Of one that is not whole.
  [[nodiscard]] uint64_t size() const { return dropped + memory->size(); }

  OfferPtr offer;
  uint64_t index = 0;
  uint64_t mark = 0;  // that came with its latest piece; marks only grow
  bool whole = false;
  bool ends_body = false;
  std::shared_ptr<std::string> memory =
      std::make_shared<std::string>();  // null once all of it is in the file
  std::shared_ptr<InboxFile> file;
  InboxFile::Extent extent;
  uint64_t written = 0;
  Instant written_since{};
  // The first bytes of a large one are only in the file, up to that offset, and `memory` has the rest.
  uint64_t dropped = 0;
  uint64_t dropped_end = 0;
};

class Inbox {
 public:
  using ChunkPtr = std::shared_ptr<InboxChunk>;

  // `filed` is told the mark up to which nothing more waits in memory.
  Inbox(const FleetContext& context, std::function<void(uint64_t)> filed);

  // Call it first, if at all. It takes up what an earlier run left, and ends with the whole chunks that
  // follow what the engine has. Their marks count from 1.
  void recover(Follower& follower, std::move_only_function<void(std::vector<ChunkPtr>)> done);

  // False if the body goes on from a byte that is not the next here.
  bool begin(const BodyStart& start);
  // Returns the chunk, if the piece ends it.
  ChunkPtr add(const Piece& piece, uint64_t mark);
  // The engine has taken the chunks up to that mark, and perhaps `saved` them.
  void taken(uint64_t mark, bool saved);
  // The rest of an unfinished body will not come.
  void give_up_rest();
  void clear();
  // Runs the task once the file is durable, with whether it has all that the engine has not taken.
  void flush(std::move_only_function<void(bool)> done);

  // The chunk that the next piece is of, with what it has so far. Null between bodies.
  [[nodiscard]] const InboxChunk* unfinished() const {
    return chunks_.empty() || chunks_.back()->whole ? nullptr : chunks_.back().get();
  }
  // Whether whole chunks wait for the engine.
  [[nodiscard]] bool has_backlog() const;
  // Of those chunks.
  [[nodiscard]] uint64_t backlog_in_memory() const;

 private:
  struct Job;

  std::vector<ChunkPtr> adopt(std::shared_ptr<InboxFile> file, InboxFile::Found found, const Want& want);
  void tend_soon();
  // Begins the next job for the disk, if there is one. They run one at a time.
  void tend();
  void gather_parts(Job& job) const;
  void run(Job& job) const;
  void finish(const Job& job, const std::expected<void, Error>& result);

  const FleetContext& context_;
  const Path path_;
  const Path next_path_;
  const std::function<void(uint64_t)> filed_;
  std::deque<ChunkPtr> chunks_;
  uint64_t taken_ = 0;  // these two are marks
  uint64_t saved_ = 0;
  uint64_t new_bytes_ = 0;  // since the last job began

  std::shared_ptr<InboxFile> file_;
  OfferPtr file_offer_;  // set while a file may exist
  std::shared_ptr<InboxFile> next_file_;
  OfferPtr next_offer_;
  bool write_failed_ = false;  // of this file
  bool read_failed_ = false;   // of any, so none is written again
  bool short_of_room_ = false;
  std::optional<Instant> unsaved_since_;
  bool busy_ = false;
  bool tending_soon_ = false;
  std::move_only_function<void(bool)> flushed_;
};

}  // namespace tidemark
