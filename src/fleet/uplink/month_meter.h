// The bytes that a follower's own calls have put on the network in this calendar month, by UTC.
//
// No single wrong clock may begin a month. So the date runs by the steady clock, stands still while the node
// is down, and is set to the primary's if that agrees with it or with this machine's wall clock. Otherwise it
// goes forward to the earlier of those two, leaving out a wall clock that shows a day known to be past.
#pragma once

#include "fleet/context.h"

namespace tidemark {

class MonthMeter {
 public:
  explicit MonthMeter(const FleetContext& context);
  MonthMeter(const MonthMeter&) = delete;
  ~MonthMeter();

  // With a budget, the file is kept a little ahead of the count, so that a crash forgets nothing.
  void tick(uint64_t budget);
  // From a heartbeat that has just been made.
  void hear_date(uint64_t unix_ms);
  // The part of its packets that the source sends twice, which cannot be seen from here.
  void note_loss(uint32_t permille) { loss_permille_ = std::min(permille, 500U); }

  [[nodiscard]] uint64_t bytes() const { return count_.bytes; }
  // For status. With a budget it waits for the file, so that a crash never lowers it.
  [[nodiscard]] uint64_t shown_bytes() const {
    return std::min(count_.bytes, std::max(saved_.bytes, shown_unsaved_));
  }
  // How far the file is ahead of the count. Nothing without a budget, or while it cannot be saved.
  [[nodiscard]] std::optional<uint64_t> headroom() const;
  [[nodiscard]] uint64_t month() const;
  [[nodiscard]] Duration time_left() const;

 private:
  struct Count {
    uint64_t bytes = 0;
    uint64_t unix_ms = 0;
    uint64_t dated = 0;  // 1 once a primary has given the date
  };

  static Count load(const FleetContext& context);
  static void save(const FleetContext& context, const Count& count);
  void advance();
  void set_date(uint64_t unix_ms);

  const FleetContext& context_;
  Count count_;
  Count saved_ = count_;
  Instant counted_at_ = context_.now();
  PacketBytes counted_;
  uint32_t loss_permille_ = 0;
  double recent_bytes_ = 0;  // of about the last ten ticks
  uint64_t shown_unsaved_ = 0;
  uint64_t covered_ = saved_.bytes;  // by the file, whether or not a save under way replaces it
  Instant lowered_at_;               // that, last
  bool has_budget_ = false;
  Instant saved_at_ = counted_at_;
  bool saving_ = false;
  bool save_failed_ = false;
};

}  // namespace tidemark
