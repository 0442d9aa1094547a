// The clients that wait for a version. Thread-safe.
#pragma once

#include <expected>
#include <map>
#include <set>

#include "history/position.h"
#include "replica/alarm.h"
#include "store/snapshot.h"

namespace tidemark {

class VersionWaiters {
 public:
  using Showing = std::expected<Label, Error>;

  // `showing` gives what a read would get now.
  VersionWaiters(Clock& clock, Executor& timers, std::function<Showing()> showing);

  void add(Version version, Duration timeout, Done<Label> done);
  // Call it after each change of what is showing.
  void wake();

 private:
  using Ticket = std::pair<Version, uint64_t>;
  struct Waiter {
    Instant deadline;
    Done<Label> done;
  };

  // Nothing if the waiter has to go on waiting.
  std::optional<Showing> answer(Version version, const Showing& showing, bool out_of_time);

  Clock& clock_;
  std::function<Showing()> showing_;
  Alarm alarm_;
  std::mutex mutex_;
  std::map<Ticket, Waiter> waiters_;
  std::set<std::pair<Instant, Ticket>> deadlines_;
  uint64_t tickets_ = 0;
  std::shared_ptr<const std::string> history_;  // what lineage_ was decoded from
  LineagePtr lineage_;
};

}  // namespace tidemark
