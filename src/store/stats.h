#pragma once

#include <string>

#include "page/ref.h"

namespace tidemark {

struct StoreStats {
  uint64_t file_bytes = 0;
  uint64_t used_bytes = 0;  // by the last checkpoint
  uint64_t tree_bytes = 0;  // that its pages have in memory
  uint64_t log_bytes = 0;
  uint64_t cached_bytes = 0;
  uint64_t unsaved_bytes = 0;
  bool has_listed_pages = false;        // among those, since the start
  uint64_t room_for_unsaved_bytes = 0;  // as StoreSpace::memory_for_a_change
  uint64_t held_memory_bytes = 0;       // kept only for old snapshots, a running checkpoint's included
  uint64_t held_disk_bytes = 0;         // likewise
  uint64_t pages_read = 0;
  uint64_t pages_written = 0;
  uint64_t bytes_written = 0;  // to the data file
  uint64_t pages_moved = 0;    // only to empty their segments
  uint64_t bad_page_reads = 0;
  uint64_t checkpoints = 0;
  Version saved_version = 0;  // where recovery would begin to replay
  uint64_t commit_id_bytes = 0;
  uint64_t cache_spare_bytes = 0;  // allocated for the cache, and not filled
  bool log_abandoned = false;
  bool out_of_space = false;       // the last commit was refused for lack of room, or else:
  bool write_lacked_room = false;  // the last attempt to write found the disk full
  std::string failure;             // why writes have stopped, if they have
};

}  // namespace tidemark
