// A Valkey that syncs before each reply and takes the workload's commits, to compare a primary with.
#pragma once

#include <deque>
#include <mutex>

#include "bench/crowd.h"
#include "bench/options.h"
#include "io/process.h"

namespace tidemark::bench {

class Valkey {
 public:
  // Starts valkey-server from PATH, and gives it the workload's load.
  Valkey(const Options& options, const std::filesystem::path& directory);

  [[nodiscard]] const Endpoint& endpoint() const { return endpoint_; }
  [[nodiscard]] double cpu_seconds() const { return process_.usage().cpu_seconds; }
  // Makes that many commits ahead, so that no client waits for the workload. Call it while none runs.
  void prepare(size_t commits);
  // Its clients share the workload's steps.
  std::unique_ptr<Conversation> make_client();

 private:
  struct Commit {
    std::string requests;
    size_t replies = 0;
  };
  class Committing;

  static Commit translate(const workload::Batch& batch);
  Commit take();

  Endpoint endpoint_;
  Process process_;
  std::mutex mutex_;
  std::unique_ptr<workload::Workload> workload_;
  std::deque<Commit> ready_;
};

}  // namespace tidemark::bench
