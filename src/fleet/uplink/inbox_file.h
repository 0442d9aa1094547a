// The file under an Inbox: one body's offer, and then its bytes as they arrived. docs/internals/format.md has
// the layout. Every call waits for the disk and may throw Error. One thread at a time writes, and any may
// read.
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

  // Replaces any other.
  InboxFile(Disk& disk, const Path& path, const Offer& offer);
  // Goes on after as much as is sound of what an earlier run left.
  InboxFile(Disk& disk, const Path& path, Found& found);

  Extent append(const Part& part);
  // The bytes of the parts that lie there.
  std::string read(Extent extent);
  // Makes it durable, and gives back what lies before `needed`, or without that all of it.
  void save(std::optional<uint64_t> needed);

  [[nodiscard]] uint64_t bytes() const { return end_ - given_back_; }
  [[nodiscard]] bool failed_a_read() const { return failed_a_read_; }

 private:
  // Moves `at` past it. Nothing if no sound one is there.
  std::optional<Part> read_part(uint64_t& at);

  std::unique_ptr<File> file_;
  uint32_t seed_ = 0;
  uint64_t first_ = 0;
  uint64_t end_ = 0;
  uint64_t given_back_ = 0;  // up to here, from the offer's end
  std::atomic<bool> failed_a_read_ = false;
};

}  // namespace tidemark
