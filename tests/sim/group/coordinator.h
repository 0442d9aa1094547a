// Stands in for etcd. It is slow, can be down, can lose its answers, and can be restored from an old backup.
#pragma once

#include "group/coordinator.h"
#include "support/sim_scheduler.h"

namespace tidemark::sim {

class SimCoordinator final : public Coordinator {
 public:
  SimCoordinator(SimScheduler& scheduler, uint64_t seed) : scheduler_(scheduler), random_(seed) {}

  void read(Done<Value> done) override {
    answer(std::move(done), [this] { return value_; });
  }
  void swap(uint64_t revision, std::string bytes, Done<bool> done) override {
    answer(std::move(done), [this, revision, bytes = std::move(bytes)] {
      if (revision != value_.revision) return false;
      past_.push_back(std::exchange(value_, {bytes, revision + 1}));
      return true;
    });
  }
  // Its revisions go back too, so that two members can be given the same term.
  void restore_backup() {
    if (!past_.empty()) value_ = random_.pick(past_);
  }
  void forget() { value_ = {}; }
  [[nodiscard]] const Value& value() const { return value_; }

  bool down = false;
  Duration longest_delay = std::chrono::milliseconds(3);

 private:
  template <class T, class Work>
  void answer(Done<T> done, Work work) {
    scheduler_.after(random_.between({}, longest_delay), [this, done = std::move(done), work]() mutable {
      std::expected<T, Error> result = std::unexpected(Error(Code::kTimeout, "etcd does not answer"));
      if (!down) {
        result = work();
      } else if (random_.chance(0.1)) {
        work();
      }
      scheduler_.after(random_.between({}, longest_delay),
                       [done = std::move(done), result]() mutable { done(result); });
    });
  }

  SimScheduler& scheduler_;
  SeededRandom random_;
  Value value_;
  std::vector<Value> past_;
};

}  // namespace tidemark::sim
