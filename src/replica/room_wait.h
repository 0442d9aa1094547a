// A change's wait for room on the disk. It asks for the room, and says how long to wait for it: checkpoints,
// the cleaner and all that gives way take a moment. For one thread.
#pragma once

#include "io/environment.h"
#include "store/store.h"

namespace tidemark {

class RoomWait {
 public:
  // Returns whether enough could give way. An empty wish withdraws the last.
  using Ask = std::function<bool(RoomWish)>;

  static constexpr Duration kLongest = std::chrono::seconds(5);

  RoomWait(Clock& clock, Ask ask) : clock_(clock), ask_(std::move(ask)) {}

  static bool only_deletes(const Commit& commit) { return commit.count(Operation::Kind::kPut) == 0; }

  // Begins a wait or goes on with one, for a change that cannot be refused. Returns as Ask does.
  bool ask(const StoreStats& stats, uint64_t bytes) {
    const Instant now = clock_.now();
    if (!std::exchange(waiting_, true)) began_ = progressed_ = now;
    const std::pair progress(stats.bytes_written, stats.held_disk_bytes);
    if (std::exchange(progress_, progress) != progress) progressed_ = now;
    return ask_({bytes, now - progressed_ >= kBeforeLastResort || now - began_ >= kLongest - kForLastResort});
  }
  // The same for the commit at which the store has just stopped. Returns whether it should wait on. It may
  // have been `held_up` since an earlier time, by the waits of others.
  bool goes_on(const Store& store, bool for_delete = false, Instant held_up = Instant::max()) {
    // After a large delete an earlier refusal says nothing, and room is on its way.
    const Instant freed = store.space().freed_much_at();
    if (std::exchange(freed_, freed) != freed) refused_ = delete_refused_ = std::nullopt;
    if (!would_wait(for_delete)) return false;
    const Instant now = clock_.now();
    const StoreStats stats = store.stats();
    // Upkeep shows no progress while it waits for a sync. But a full disk can also be slow to refuse a write.
    const bool in_long_step = store.upkeep().at_work_since() <= now - kLongStep && !stats.write_lacked_room;
    if (ask(stats, store.space().room_wanted()) || now < freed + kToFreeMuch || in_long_step) hoped_ = now;
    // The room that a hold kept is nobody's for a moment after its end, so hope is not given up at once.
    if (now - std::max(progressed_, hoped_) < kWithoutHope &&
        now - progressed_ < kBeforeLastResort + kForLastResort && now - std::min(began_, held_up) < kLongest)
      return true;
    refused_ = now;
    if (for_delete) delete_refused_ = now;
    end();
    return false;
  }
  // A client that keeps asking for too much must not hold up the others each time. But a refused put says
  // nothing about a delete, which needs less.
  [[nodiscard]] bool would_wait(bool for_delete) const {
    const std::optional<Instant>& refused = for_delete ? delete_refused_ : refused_;
    return !refused || clock_.now() - *refused >= kAfterRefusal;
  }
  void end() {
    if (std::exchange(waiting_, false)) ask_({});
  }

 private:
  static constexpr Duration kWithoutHope = std::chrono::milliseconds(500);
  static constexpr Duration kLongStep = std::chrono::milliseconds(100);
  static constexpr Duration kBeforeLastResort = std::chrono::seconds(1);
  static constexpr Duration kForLastResort = std::chrono::seconds(2);
  static constexpr Duration kToFreeMuch = std::chrono::seconds(3);
  static constexpr Duration kAfterRefusal = std::chrono::milliseconds(500);

  Clock& clock_;
  const Ask ask_;
  bool waiting_ = false;
  Instant began_;
  Instant progressed_;
  Instant hoped_;
  Instant freed_;
  std::optional<Instant> refused_;
  std::optional<Instant> delete_refused_;
  std::pair<uint64_t, uint64_t> progress_;
};

}  // namespace tidemark
