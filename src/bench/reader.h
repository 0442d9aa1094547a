// Reads whose answers go to the ledger to be judged.
#pragma once

#include <thread>

#include "bench/endpoint.h"
#include "bench/histogram.h"
#include "bench/ledger.h"

namespace tidemark::bench {

// The answers that one node gave, one after another. They are submitted on destruction.
class AnswerLog {
 public:
  AnswerLog(std::string node, Ledger& ledger) : node_(std::move(node)), ledger_(ledger) {}
  AnswerLog(const AnswerLog&) = delete;
  ~AnswerLog() { ledger_.submit(node_, std::move(answers_)); }

  // No scenario restores a node that it reads, so any step backward is a violation.
  void add_version(int64_t version);
  // At the version last added.
  void add_value(uint32_t key, std::optional<Bytes> value);
  // Sends one READ for these keys, which the node must hold.
  void read(Client& client, std::span<const Ledger::Key> keys);
  void read_all(Client& client, std::span<const Ledger::Key> keys, size_t per_request);
  void read_some(Client& client, size_t count, workload::SplitMix& random,
                 std::span<const std::string> slice = {});

 private:
  std::string node_;
  Ledger& ledger_;
  int64_t version_ = 0;
  std::vector<Ledger::Answer> answers_;
};

// Times a point read every `interval` seconds or so, in the background, while the node answers.
class ReadTimer {
 public:
  ReadTimer(Endpoint node, Ledger& ledger, double interval = 1e-3);
  // Those recorded since the last call.
  Histogram take_latencies() { return latencies_.take(); }

 private:
  void run(const std::stop_token& stop);

  Endpoint node_;
  double interval_;
  AnswerLog answers_;
  SharedHistogram latencies_;
  std::jthread thread_;
};

}  // namespace tidemark::bench
