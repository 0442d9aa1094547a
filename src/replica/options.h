// The settings of a node's engine. The defaults suit production; a simulation shrinks them.
#pragma once

#include <algorithm>
#include <chrono>
#include <string>

#include "history/credentials.h"
#include "history/slice.h"
#include "io/cores.h"
#include "store/store.h"

namespace tidemark {

// A follower's disk may read only 3,000 times a second.
constexpr uint64_t kFollowerReplayPages = 10'000;

struct ReplicaTuning {
  using Millis = std::chrono::milliseconds;

  Duration upkeep_interval = Millis(50);  // while versions change
  Duration idle_upkeep_interval = Millis(500);
  Duration witness_interval = Millis(500);              // how long its canary outlasts a change, at most
  Duration note_interval = Millis(2000);                // between saves of the primary's notes of followers
  Duration retry_interval = Millis(250);                // after the disk was found full
  uint64_t scrub_bytes_per_second = uint64_t{4} << 20;  // 0 for no scrub
  Duration scrub_pause = Millis(30'000);                // between passes
  // For the old pages that pins and backups keep. 0: the size of the data, and at least 256 MiB.
  uint64_t hold_budget_bytes = 0;

  // Primary
  // Of log that checkpoints have passed and no follower has, from which a damaged page can be rebuilt.
  uint64_t unshipped_log_bytes = uint64_t{256} << 20;
  double unshipped_log_share = 0.03;  // of the data, at most
  Duration seal_interval = Millis(40);
  Duration seal_stretch = Millis(80);    // the most that a heavy load adds to it
  size_t batch_bytes = size_t{4} << 20;  // a batch of commits ends once it has this much
  // Help the writer with a large batch.
  unsigned edit_threads = std::min(4U, usable_cores() / 4);
  size_t edits_per_thread = 10;  // under such a load they stay awake

  // Follower
  Duration ask_patience = Millis(1000);    // how long a plain restart waits for the primary's voucher
  uint64_t long_replay_bytes = 256 << 10;  // with so much log to replay, it asks for data meanwhile
  // How long each step of a checkpoint waits for the applier to be idle. On one core it would otherwise take
  // half, which is more than a heavy load leaves.
  Duration upkeep_patience = Millis(usable_cores() == 1 ? 100 : 0);
  Duration step_patience = Millis(1000);    // a step that waits this long for the applier asks for blind ones
  Duration size_trusted = Millis(600'000);  // then a body that was thought too large is tried all the same
  // One that serves nothing waits this long for room for two versions, and then erases the old one.
  Duration room_patience = Millis(15'000);
  // A body or a run of steps within both limits goes through the log. A larger body is staged.
  size_t step_bytes = size_t{8} << 20;
  size_t step_pages = 65536;  // and no more than an eighth of the cache holds
  // Help to rebuild a staged body, or a step of at least this many pages, and on any node to compress a
  // checkpoint's pages. Sharing costs processor time.
  unsigned rebuild_threads = std::min(6U, usable_cores() / 2);
  size_t shared_step_pages = 8192;
  // A larger delta goes through the log too, if its pages fit the cache. It then takes half the processor
  // time before its version is shown: journal/a-ships-processor-time.md.
  bool deltas_in_memory = true;
  uint64_t machine_memory_bytes = 0;    // 0 if unknown
  size_t save_bytes = size_t{8} << 20;  // of a staged body, unpacked, between durable notes of its progress
};

struct ReplicaOptions {
  Path directory;
  Path state_directory;  // of the witness
  StoreOptions store;    // the sizes and intervals; the engine sets the hooks
  ReplicaTuning tuning;
  SliceId slice = kWholeDatabase;  // that a follower's token names
  bool converts = false;           // whether a copy that is not for that token may be erased
  KeyListPtr key_list;             // in its token or its key
};

}  // namespace tidemark
