// Settings so small that a few hundred keys make a tall tree, a busy cache and many checkpoints.
#pragma once

#include "store/store.h"
#include "support/seeded_random.h"

namespace tidemark::sim {

inline Geometry draw_geometry(SeededRandom& random) {
  return {random.pick(std::array<uint32_t, 8>{512, 512, 512, 512, 512, 512, 1024, 4096})};
}

inline StoreOptions draw_store_options(SeededRandom& random, Geometry geometry) {
  StoreOptions options{.cache_bytes = geometry.page_size * random.skewed(16, 2000),
                       .unsaved_bytes = uint64_t{geometry.page_size} * 448,
                       .checkpoint_interval = std::chrono::milliseconds(random.skewed(100, 20'000)),
                       .checkpoint_log_bytes = random.skewed(4096, 1 << 20),
                       .log_segment_bytes = random.skewed(1024, 1 << 16),
                       .pages_per_checkpoint_step = random.skewed(1, 200),
                       .commit_id_window = 10'000};
  if (options.log_segment_bytes % 4 == 0) options.large_file_bytes = 0;
  options.replay_pages = 4 * options.pages_per_checkpoint_step;
  options.patches_upper_pages = true;
  return options;
}

}  // namespace tidemark::sim
