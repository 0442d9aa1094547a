// The one thread on which a follower's store changes, in the order asked for. Live steps that wait for it are
// composed, small bodies share a sync, and no outcome is told before all ahead of it are durable and current.
#pragma once

#include <deque>
#include <mutex>

#include "replica/follower/follower.h"

namespace tidemark {

class Applier {
 public:
  using Tell = std::move_only_function<void(Outcome)>;

  // Each is called on the thread.
  class Work {
   public:
    virtual Outcome take(const OfferPtr& offer, uint64_t index, ArrivedChunk chunk, Channel channel) = 0;
    // As Assembler::compose.
    virtual size_t compose(std::span<const PackedStep> steps) = 0;
    // Makes all that was applied durable and current, or gives the outcome that it has instead.
    virtual std::optional<Outcome> settle_tip() = 0;
    virtual void refuse(const Outcome& outcome) = 0;

   protected:
    ~Work() = default;
  };

  Applier(Scheduler& scheduler, Clock& clock, Work& work);
  [[nodiscard]] Executor& executor() { return *executor_; }

  // From any thread.
  void receive(OfferPtr offer, uint64_t index, ArrivedChunk chunk, Tell tell, Channel channel);
  void receive_step(PackedStep step, Tell tell);
  // Runs the task once everything before it has had its outcome.
  void run_settled(Task task);
  // Nothing that is given to the three above begins before this.
  void start();
  [[nodiscard]] bool started() const { return started_; }
  [[nodiscard]] bool busy() const { return queued_ > 0 || composing_; }

  // On the thread.
  void settle();

 private:
  struct Queued {
    const Offer* offer;
    uint64_t index;
    Outline outline;
  };

  void post(Task task);
  // Call it as each chunk's turn comes. Returns ArrivedChunk::coming.
  std::vector<Outline> leave_queue();
  // At least one, if any waits.
  void take_some_steps();
  Outcome take_alone(const PackedStep& step);
  void note(Tell tell, Outcome outcome);

  Clock& clock_;
  Work& work_;
  std::unique_ptr<Executor> executor_;
  std::atomic<size_t> queued_ = 0;
  std::atomic<bool> composing_ = false;
  std::mutex start_mutex_;
  std::atomic<bool> started_ = false;
  std::vector<Task> before_start_;
  std::mutex chunks_mutex_;
  std::deque<Queued> chunks_;
  std::vector<PackedStep> steps_;
  std::deque<Tell> step_tells_;
  std::vector<std::pair<Tell, Outcome>> untold_;
  Instant settle_by_;
};

}  // namespace tidemark
