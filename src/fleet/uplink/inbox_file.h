// The file under an Inbox: one body's offer, and then its bytes as they arrived. docs/internals/format.md has
// the layout. Every call waits for the disk and may throw Error. One thread at a time writes, and any may
// read.
//
// It can become a ring, whose bytes are overwritten in the system's cache before they reach the disk. Offsets
// go on growing as if it had not.
#pragma once

#include <atomic>
#include <deque>

#include "io/disk.h"
#include "replica/offer.h"

namespace tidemark {

class InboxFile {
 public:
  // Of a packed chunk.
  struct Part {
    uint64_t chunk = 0;
    uint64_t offset = 0;
    bool ends_chunk = false;
    bool ends_body = false;
    std::string bytes;
  };
  struct Extent {
    uint64_t begin = 0;
    uint64_t end = 0;
  };
  struct Found {
    Offer offer;
    // Consecutive chunks. Only the last may be unfinished, and only then does it have its bytes here.
    std::deque<std::pair<Part, Extent>> chunks;
  };

  static constexpr uint64_t kPartOverhead = 24;

  // Replaces any other.
  InboxFile(Disk& disk, const Path& path, const Offer& offer);
  // Goes on after as much as is sound of what an earlier run left.
  InboxFile(Disk& disk, const Path& path, Found& found);

  // From here on it grows by about this much more at most. Only the first call counts.
  void become_ring(uint64_t bytes);
  // How much can be appended once what lies before `needed`, or without that all of it, has been passed.
  [[nodiscard]] uint64_t room(std::optional<uint64_t> needed) const;
  // Whether all from there on is in the ring, so that pass() does without a sync.
  [[nodiscard]] bool is_in_ring(std::optional<uint64_t> needed) const {
    return needed.value_or(end_) >= ring_.load().begin();
  }
  // Lets what lies before it be overwritten. Only if that is in the ring.
  void pass(std::optional<uint64_t> needed);

  Extent append(const Part& part);
  // The bytes of the parts that lie there.
  std::string read(Extent extent);
  // Makes it durable, and gives back what lies before `needed`, or without that all of it.
  void save(std::optional<uint64_t> needed);

  [[nodiscard]] uint64_t bytes() const { return std::min(end_, ring_.load().end()) - given_back_; }
  [[nodiscard]] bool failed_a_read() const { return failed_a_read_; }

 private:
  // In blocks. It is empty while the file is none.
  struct Ring {
    [[nodiscard]] uint64_t begin() const { return blocks == 0 ? UINT64_MAX : uint64_t{first} * kBlockBytes; }
    [[nodiscard]] uint64_t end() const { return blocks == 0 ? UINT64_MAX : begin() + bytes(); }
    [[nodiscard]] uint64_t bytes() const { return uint64_t{blocks} * kBlockBytes; }

    uint32_t first;
    uint32_t blocks;
  };
  static constexpr uint64_t kBlockBytes = 4096;

  // Calls `run` with the place in the file of each stretch of those bytes, and with its offset in them and
  // its size.
  template <class Run>
  void for_each_run(uint64_t at, size_t size, Run run) const;
  void write_at(uint64_t at, Bytes bytes);
  std::optional<std::string> read_at(uint64_t at, uint64_t size);
  [[nodiscard]] uint32_t seed_at(uint64_t at) const;
  void move_first(std::optional<uint64_t> needed);
  void give_back();
  // Moves `at` past it. Nothing if no sound one is there.
  std::optional<Part> read_part(uint64_t& at);

  std::unique_ptr<File> file_;
  uint32_t seed_ = 0;
  uint64_t ring_note_ = 0;  // where `ring_` is noted; 0 in a file of 0.5.0, which has no place for that
  std::atomic<Ring> ring_{};
  uint64_t first_ = 0;
  uint64_t end_ = 0;
  uint64_t given_back_ = 0;  // up to here, from the offer's end
  std::atomic<bool> failed_a_read_ = false;
};

}  // namespace tidemark
