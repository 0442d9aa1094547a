// What nodes spend their time on, by the kernel's state of their threads.
#pragma once

#include <array>
#include <map>
#include <thread>

#include "bench/clock.h"
#include "bench/node.h"

namespace tidemark::bench {

// A node is in the highest state of any of its threads. Sending is its network thread's computing, and either
// includes being ready to run.
enum class ThreadState : uint8_t { kWaiting, kOnDisk, kSending, kComputing };

// The most active of each name, if any is not waiting.
std::map<std::string, ThreadState> active_threads(pid_t pid);

// Samples the nodes of this machine from a thread of its own. None may be stopped or started meanwhile.
class StateSampler {
 public:
  explicit StateSampler(const std::vector<NodeUnderTest*>& nodes);
  // For NodeStates, on any machine.
  std::string finish();

 private:
  void take_sample();

  const std::vector<NodeUnderTest*> nodes_;
  const double start_ = now();
  std::vector<std::array<double, 4>> machine_;  // the time, and the cores' ticks: all, idle and stolen
  std::vector<std::string> states_;             // of each node, a digit for each sample
  std::jthread thread_;
};

// The samples of all machines, whose samplers began together.
class NodeStates {
 public:
  // Counts of samples.
  struct Tally {
    std::array<double, 4> of{};
    [[nodiscard]] double percent(ThreadState state) const;
  };
  struct Load {
    double busy_percent = 0;
    double stolen_percent = 0;  // by the host of a virtual machine
  };

  NodeStates(const std::vector<std::string>& samplers, double start);

  void add_to(Tally& tally, const NodeUnderTest& node, double from, double to) const;
  [[nodiscard]] Load load(size_t machine, double from, double to) const;
  [[nodiscard]] double peak_memory(const NodeUnderTest& node) const;

 private:
  struct Machine {
    std::vector<std::array<double, 4>> samples;
    std::map<std::string, std::pair<std::string, double>> nodes;  // states, and peak memory
  };
  [[nodiscard]] size_t samples_before(size_t machine, double time) const;

  std::vector<Machine> machines_;
  double start_;
};

}  // namespace tidemark::bench
