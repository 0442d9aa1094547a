#pragma once

#include <algorithm>
#include <functional>

#include "io/spare_threads.h"
#include "store/commit.h"
#include "store/draft.h"
#include "store/leap.h"

namespace tidemark {

// What one edit may make: four leaves out of three, and their parent.
constexpr size_t kPagesPerEdit = 5;

// The cache of a server that has this much memory to itself. The rest is for the system's cache, clients,
// commit ids and transfers. A large machine may be shared, so there is a ceiling: journal/cheap-steps.md.
constexpr size_t kLargestDefaultCache = size_t{1536} << 20;
constexpr size_t default_cache_mb(uint64_t memory_bytes) {
  return std::clamp<uint64_t>(memory_bytes / 3 >> 20, 16, kLargestDefaultCache >> 20);
}

// A follower holds a changed leaf as a patch, so it has little use for more pages than this.
constexpr size_t kFollowerPageBytes = size_t{384} << 20;

struct LogPreview {
  Label saved;              // by the last checkpoint
  uint64_t used_bytes = 0;  // as in StoreStats
  // Visits the payloads of the steps that follow. False if the log has anything else, or a hole.
  std::function<bool(const std::function<void(Bytes)>&)> read_steps;
};

struct StoreOptions {
  size_t cache_bytes = size_t{512} << 20;  // covers cached records, cached pages and unsaved pages
  // Where the stored data far outgrows the cache, records get most of what it has beyond this much for pages.
  size_t ample_page_bytes = SIZE_MAX;
  // Changes wait when this much is unsaved, but at half the cache at least and seven eighths at most.
  uint64_t unsaved_bytes = kLargestDefaultCache / 8 * 7;
  // A checkpoint is due after this long, after this much log, or at four sevenths of that limit. A short disk
  // allows less log.
  Duration checkpoint_interval = std::chrono::seconds(20);
  uint64_t checkpoint_log_bytes = uint64_t{128} << 20;
  // It is also due once its records would take this much, and an eighth of those that are stored.
  uint64_t checkpoint_record_bytes = uint64_t{256} << 20;
  // In a large file, replaying the log takes a read of the disk for each stored page that has been replaced.
  // So a checkpoint is then also due after this many: journal/at-size.md.
  uint64_t large_file_bytes = uint64_t{8} << 30;
  uint64_t replay_pages = 30'000;
  // Whether a large file may patch the pages of level 2, which loses their second copy. It makes frequent
  // checkpoints much cheaper, and is for a store that can fetch a damaged page again.
  bool patches_upper_pages = false;
  uint64_t log_segment_bytes = uint64_t{8} << 20;
  // Of a checkpoint that runs beside changes. A sync of the log waits for the pages that are ahead of it.
  uint64_t page_bytes_per_sync = 256 << 10;
  size_t pages_per_checkpoint_step = 1024;
  size_t commit_id_window = 13'600'000;         // 15 minutes at 15,000 commits a second; below 2^24
  uint64_t least_id_bytes = uint64_t{2} << 20;  // that stay on the disk, however short it is
  // One commit may make this many bytes of pages, or a cache full if that is more. Ascending new keys,
  // however small, and values of any size need less than eight times their own bytes.
  size_t commit_page_bytes = 8 * kMaxCommitBytes;

  [[nodiscard]] size_t most_commit_pages(Geometry geometry) const {
    return std::max(cache_bytes, commit_page_bytes) / geometry.page_size;
  }

  // They help a checkpoint and the end of a Staging, and two more of the executor's threads write behind it.
  SpareThreads spare_threads;

  // Whether the caller will call CacheWarmer::step() until it is done.
  bool warms_up = false;

  // For a follower. In a large file it logs its steps as lists of pages, which take more room but need no
  // replay: journal/following-at-size.md. With a small cache it begins to at a quarter of that size.
  bool lists_steps = false;

  // Rebuilds a logged step during recovery, from the payload that Steps::apply was given.
  std::function<Target(Draft& draft, Bytes payload)> replay_step;
  // If set, it is shown what recovery is about to replay, which takes far longer than reading it.
  std::function<void(const LogPreview&)> before_replay;
  // Whether to open at the last good version when the log is damaged or cannot be replayed, instead of
  // throwing kCorrupt. Versions that were shown may then be missing: see StoreStats::log_abandoned.
  // Likewise, damaged commit ids are then forgotten.
  bool abandon_damaged_log = false;
  // Whether to open at a gap in the log instead, and leave the log as it is: see LogReplay.
  bool keep_log_open = false;
  // If set, damaged commit ids are forgotten, and it is told. A resend with a SINCE then gets kUnknown.
  std::function<void(const Error&)> on_lost_ids;
  // Throws kAbandoned for a version, not past the label's, that its history lacks. Conditions name such
  // versions.
  std::function<void(const Label&, Version)> require_on_history;
  // Those of the label's history, in order.
  std::function<std::vector<VersionGap>(const Label&)> gaps_in;
  // Called with each durable snapshot just before it becomes current, one call at a time. If it throws, the
  // snapshot does not become current until a later sync().
  std::function<void(const Snapshot&)> before_publish;
};

}  // namespace tidemark
