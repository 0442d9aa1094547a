// Holds back the tasks of a follower's applier, and no others.
#pragma once

#include "fleet/fleet_rig.h"

namespace tidemark::fleet_test {

class ApplierBrake final : public Scheduler {
 public:
  explicit ApplierBrake(Scheduler& inner) : inner_(inner) {}

  std::unique_ptr<Executor> make_executor(std::string_view name, unsigned threads) override {
    auto executor = inner_.make_executor(name, threads);
    if (name != "apply") return executor;
    applier_ = std::move(executor);
    return std::make_unique<Braked>(*this);
  }
  void hold() { holding_ = true; }
  void release() {
    holding_ = false;
    for (Task& task : std::exchange(held_, {})) applier_->post(marked(std::move(task)));
  }
  [[nodiscard]] bool in_a_task() const { return in_a_task_; }

 private:
  class Braked final : public Executor {
   public:
    explicit Braked(ApplierBrake& brake) : brake_(brake) {}
    void post(Task task) override {
      brake_.held_.push_back(std::move(task));
      if (!brake_.holding_) brake_.release();
    }
    void post_after(Duration delay, Task task) override {
      brake_.applier_->post_after(delay, brake_.marked(std::move(task)));
    }
    void stop() override { brake_.applier_->stop(); }

   private:
    ApplierBrake& brake_;
  };

  Task marked(Task task) {
    return [this, task = std::move(task)]() mutable {
      in_a_task_ = true;
      task();
      in_a_task_ = false;
    };
  }

  Scheduler& inner_;
  std::unique_ptr<Executor> applier_;
  bool holding_ = false;
  bool in_a_task_ = false;
  std::vector<Task> held_;
};

// The host must be stopped before its brake goes.
inline void start_braked(Host& host, SimScheduler& scheduler, SimNetwork& network,
                         std::unique_ptr<ApplierBrake>& brake) {
  host.process = std::make_unique<SimProcess>(scheduler);
  host.network = network.attach(host.name, Token::parse(host.options.token));
  brake = std::make_unique<ApplierBrake>(*host.process);
  host.node = open_follower(host.environment, *brake, *host.network, host.options);
}

}  // namespace tidemark::fleet_test
