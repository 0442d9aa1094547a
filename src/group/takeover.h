// An operator's order that this member be the primary. If another holds more, that one is asked to stand, and
// then to switch over.
#pragma once

#include "group/election.h"
#include "group/leader.h"

namespace tidemark::group {

class Takeover {
 public:
  Takeover(Core& core, Election& election) : core_(core), election_(election) {}

  // As Node::takeover().
  void begin(bool force, Done<void> done);
  [[nodiscard]] bool ordered() const { return order_ && order_->done; }
  // Refuses the order that it has, and every later one.
  void retire();
  void take(const Process& from, const StandFor& request);
  // One of the two at each tick. `primary` is the one that a standby hears, or null.
  void tick_as_primary(Leader& leader);
  void tick_as_standby(const Contact* primary);

 private:
  struct Order {
    bool force = false;
    Done<void> done;  // none if it stands for another
    std::string on_behalf_of;
    Instant given;
    Instant applying_at;     // when it last worked on earlier commits
    Instant repeated;        // by the other
    Instant ends;            // for the other
    bool passed_on = false;  // to one that holds more
    Place proof;             // an entry whose commit shows that it leads
  };

  [[nodiscard]] bool has_lapsed(const Order& order) const;
  [[nodiscard]] bool should_leave_standby(const Roster& roster) const;
  void finish(Leader& leader, const Order& order);
  [[nodiscard]] std::string why_not(const Order& order) const;
  void end(std::expected<void, Error> result);
  void refuse(std::string why) { end(std::unexpected(Error(Code::kReadOnly, std::move(why)))); }

  Core& core_;
  Election& election_;
  std::optional<Order> order_;
  bool retired_ = false;
};

}  // namespace tidemark::group
