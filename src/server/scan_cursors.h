// Where scans go on. Clients parse a cursor as a number, which has no room for a key, and may send it on any
// connection, so the server keeps the keys. journal/scan-cursors.md has the alternatives. Thread-safe.
#pragma once

#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <string>

namespace tidemark::server {

class ScanCursors {
 public:
  // It must differ from run to run, so that no earlier cursor passes for a new one.
  explicit ScanCursors(uint64_t random);

  // Never 0, and exact as a double.
  uint64_t issue(std::string key);
  // Empty if it is forgotten. The scan then starts again, which repeats keys and misses none.
  std::string key_of(uint64_t cursor);

 private:
  // It forgets the oldest when it is full.
  class Shelf {
   public:
    void add(uint64_t cursor, std::string key);
    // Empty if it is not here.
    std::string take(uint64_t cursor);

   private:
    std::map<uint64_t, std::string> keys_;
    size_t bytes_ = 0;
  };

  struct alignas(64) Shard {
    std::mutex mutex;
    // Apart, so that a fast scan does not push out the cursor of a slow one.
    Shelf unused;
    Shelf used;
  };
  static constexpr size_t kShards = 16;

  std::array<Shard, kShards> shards_;
  std::atomic<uint64_t> last_;
};

}  // namespace tidemark::server
