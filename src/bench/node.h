// A node under test: a process of the benchmark's own, on this machine or another, or only an address.
#pragma once

#include "bench/endpoint.h"
#include "bench/link.h"
#include "bench/small_computer.h"
#include "io/process.h"

namespace tidemark::bench {

// What a node has done since it started. Subtract two to get a stretch's.
struct Meter {
  double time = 0;
  double cpu_seconds = 0;
  double written_bytes = 0;
  double fleet_bytes_sent = 0;
  double fleet_bytes_received = 0;
  double snapshots = 0;
  double page_bytes_written = 0;  // as the node counts them
  double bodies_encoded = 0;
  DeviceTraffic device;  // only on a computer of its own

  Meter operator-(const Meter& earlier) const;
  [[nodiscard]] double cores() const { return cpu_seconds / time; }
  [[nodiscard]] double written_mb_per_second() const { return written_bytes / 1e6 / time; }
};

struct PhasePeak {
  std::string phase;
  double resident_bytes = 0;
};

struct NodeUnderTest {
  Endpoint endpoint;
  std::string group;
  size_t machine = 0;
  bool here = false;          // whether this machine starts it
  std::string fleet_address;  // that others call, if it feeds them
  // The rest is of no use unless it is here.
  std::filesystem::path directory;
  std::vector<std::string> command;
  std::unique_ptr<Link> link;  // between a follower and its sources
  std::unique_ptr<SmallComputer> computer;
  std::unique_ptr<Process> process;
  double cache_mib = 0;            // if the benchmark knows it
  double earlier_peak_memory = 0;  // of the processes that have ended in this phase
  std::vector<PhasePeak> phase_peaks;

  [[nodiscard]] const std::string& name() const { return endpoint.name; }
  [[nodiscard]] std::filesystem::path log() const {
    return (computer ? directory.parent_path() : directory).string() + ".log";
  }
  void start() { process = std::make_unique<Process>(command, log()); }
  void kill();
  // Also drops what its computer had not synced, and empties that computer's cache.
  void lose_power();
  // Throws unless it ends cleanly.
  void stop();
  // Throws if its process has ended by itself.
  void check_alive() const;

  // The version that it serves, or nothing if it does not answer reads.
  [[nodiscard]] std::optional<uint64_t> version() const;
  void await_serving(double limit_seconds) const;
  // INFO, or nothing if it does not answer.
  [[nodiscard]] std::map<std::string, std::string> info() const;
  [[nodiscard]] Meter meter() const;
  // The most resident bytes of any of its processes.
  [[nodiscard]] double peak_memory() const;
  // Adds the most since the last call to `phase_peaks`.
  void end_phase(const std::string& phase);

 private:
  [[nodiscard]] double peak_of_this_phase() const;
};

}  // namespace tidemark::bench
