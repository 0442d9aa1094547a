// An append-only sequence of checksummed records, in files named after the offset at which each begins.
// One thread appends at a time; sync() and trim() may run beside it.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "io/disk.h"
#include "store/disk/health.h"
#include "store/disk/log_record.h"

namespace tidemark {

class Log {
 public:
  // Its files are `stem`.<offset>.
  Log(Disk& disk, Health& health, Path stem, uint32_t salt, uint64_t segment_bytes);

  // Is given the next few records, and returns how many it took from the front: one at least, unless it
  // throws.
  using Visit = std::function<size_t(std::span<const Bytes>)>;
  // Visits the records from `start`, up to `stop` if given, and leaves end() after the last one that was
  // taken. Throws kCorrupt if records that had been synced are missing.
  // Returns the size of the tail that cannot be read and may be torn: 0 if the log ends cleanly.
  uint64_t replay(LogOffset start, std::optional<LogOffset> stop, const Visit& visit);
  // Shows each sound record from `start` on, whatever lies between them, until `visit` returns false. Returns
  // whether the disk read it all. From any thread, though a file that is reused meanwhile makes it throw.
  bool search(LogOffset start, const std::function<bool(LogOffset, Bytes)>& visit);
  // As replay(), for one record alone. Empty if `start` is `stop`.
  std::string read_one(LogOffset start, LogOffset stop);
  // Drops all that follows end(), and makes all before it durable. Call once, after the last replay().
  void resume();
  // The same, but what follows end() stays until cut_if_put_off() or the next record needs its place.
  void put_off_resuming() { cut_put_off_ = true; }
  void cut_if_put_off();
  [[nodiscard]] bool is_cut_put_off() const { return cut_put_off_; }
  // Begins a file at end() if there is none, as after a loss of them all.
  void ensure_file();

  // Begins another file if the last has far more room than it should, so that trim() can remove that. For
  // the thread that appends.
  void leave_large_file();

  // From now on a file takes no more records once it has this much. From any thread.
  void set_segment_bytes(uint64_t bytes) { segment_bytes_ = bytes; }

  // If it throws kNoSpace, the record is not in the log.
  void append(Bytes payload) { append_parts({&payload, 1}); }
  // One record of them all.
  void append_parts(std::span<const Bytes> payload);
  // Makes durable all that was appended or replayed before the call.
  void sync();
  // Nothing before `start` is needed any more. Such files are written over as the log grows, and those that
  // are still unused at the next call are surplus.
  void release(LogOffset start);
  // Whatever has been released, the files from `start` on are neither written over nor removed.
  void keep_from(LogOffset start);
  // Where its first file begins.
  [[nodiscard]] LogOffset start();
  // About what its files take. For the thread that appends.
  [[nodiscard]] uint64_t bytes() { return file_ ? file_start_ + file_bytes_ - start() : 0; }
  // Beyond that many. Returns whether there was one. Removing many at once holds up the log's syncs.
  bool remove_a_surplus_file(size_t kept);
  // As release(), and removes all that are surplus.
  void trim(LogOffset start);
  // Leaves nothing in its files but the records from `start` on. For the thread that appends, after resume().
  void erase_before(LogOffset start);

  [[nodiscard]] LogOffset end() const { return end_; }
  [[nodiscard]] LogOffset synced_end() const { return synced_; }
  // How many records replay() has taken that had bad bytes.
  [[nodiscard]] uint64_t corrected() const { return corrected_; }
  static Path segment_path(const Path& stem, LogOffset start);

 private:
  [[nodiscard]] std::vector<LogRecord> next_run(std::span<char> rest, LogOffset stop) const;
  void replay_segment(std::span<char> rest, LogOffset stop, const Visit& visit);
  [[nodiscard]] uint64_t measure_torn_tail(Bytes rest) const;
  void keep_unproven(std::string file, LogOffset file_start, LogOffset replayed_from);
  void sync_replayed();
  void write_unproven_again(File& file, LogOffset file_start);
  void resume_last_segment();
  void begin_segment();
  std::optional<Path> take_file_before(const LogOffset& limit, size_t kept = 0);
  [[nodiscard]] uint64_t end_of_write(uint64_t offset, size_t size) const;
  void write_record(std::span<const Bytes> payload, const RecordCoder::Frame& frame, uint64_t until);
  void require_no_hole_before(uint64_t offset);

  Disk& disk_;
  Health& health_;
  Path stem_;
  RecordCoder coder_;
  std::atomic<uint64_t> segment_bytes_;

  std::mutex sync_mutex_;       // also held to change file_
  std::unique_ptr<File> file_;  // the last segment, if there is one
  LogOffset file_start_ = 0;
  uint64_t file_bytes_ = 0;
  uint64_t zeros_until_ = 0;  // in the file, from the last record on
  std::mutex segments_mutex_;
  std::deque<LogOffset> segments_;
  LogOffset needed_from_ = 0;
  LogOffset surplus_before_ = 0;
  LogOffset kept_from_ = UINT64_MAX;
  std::atomic<LogOffset> end_ = 0;
  std::atomic<LogOffset> synced_ = 0;
  std::atomic<uint64_t> corrected_ = 0;
  std::atomic<bool> cut_put_off_ = false;
  std::string unproven_;  // the bytes before end_ that were replayed, and may never have been synced
  std::string record_;
};

}  // namespace tidemark
