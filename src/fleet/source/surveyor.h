// Runs a source's surveys: the looks at its tree by which it chooses what to send. However many followers
// ask, they take one worker, read the disk behind commits, and keep no old version while they wait:
// journal/surveys.md.
#pragma once

#include <list>

#include "fleet/context.h"
#include "transfer/target_tree.h"

namespace tidemark {

class Surveyor {
 public:
  struct Survey {
    // The version that the next part reads. Null ends the survey.
    std::function<SealedPtr()> head;
    // Runs on a worker, and returns whether it was the last. It must own what it uses. If its version has to
    // go, a read throws Error(kExpired), and it is run again on the next.
    std::function<bool(const TargetTree&)> part;
    // Gets the version that the last part read, or null after a failure.
    std::function<void(const SealedPtr&)> done;
    uint64_t parts = 0;
    unsigned stops = 0;  // in a row
  };
  // The survey ends when this is dropped.
  using Ticket = std::shared_ptr<const Survey>;

  explicit Surveyor(const FleetContext& context) : context_(context) {}
  Surveyor(const Surveyor&) = delete;

  // Calls nothing before it returns.
  [[nodiscard]] Ticket add(Survey survey);

 private:
  std::shared_ptr<Survey> next_in_turn();
  void run_next();

  const FleetContext& context_;
  std::list<std::weak_ptr<Survey>> waiting_;  // oldest first
  bool running_ = false;
  uint64_t turns_ = 0;
};

}  // namespace tidemark
