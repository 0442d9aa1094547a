// What the scenario tests share. The cluster checks every read in them, beyond what each test asserts.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "sim/cluster/operator.h"

namespace tidemark::sim {

using namespace std::chrono_literals;

class Scenario : public testing::Test {
 protected:
  // Set SIM_TRACE=1 to see each event.
  Scenario() {
    spdlog::set_level(std::getenv("SIM_TRACE") != nullptr ? spdlog::level::debug : spdlog::level::off);
  }

  // Loads the database, and waits for every follower. No commits follow until they are asked for.
  Cluster& begin(uint64_t seed = 1) {
    cluster_.emplace(seed, settings);
    cluster_->writer.load(1);
    converge();
    return *cluster_;
  }
  void converge(Duration limit = 2min) {
    const bool converged = cluster_->converge(limit);
    expect(converged, "the fleet did not converge:{}", converged ? "" : cluster_->describe());
  }
  void commit_for(Duration duration) {
    cluster_->writer.resume();
    cluster_->run_for(duration);
    cluster_->writer.pause();
    cluster_->run_until([&] { return cluster_->writer.idle(); });
  }
  // A clean stop checkpoints, so that all of the node's version is in its data file.
  void restart_cleanly(Machine& machine) {
    cluster_->stop(machine, Stop::kClean);
    cluster_->start(machine);
  }
  void expect_sound(Machine& machine, Stop how = Stop::kClean) {
    EXPECT_THAT(cluster_->verify(machine, how), testing::IsEmpty());
  }
  static uint64_t directory_bytes(const Machine& machine) {
    return machine.disk.bytes_in_use(kDataDirectory);
  }

  Settings settings;

 private:
  std::optional<Cluster> cluster_;
};

}  // namespace tidemark::sim
