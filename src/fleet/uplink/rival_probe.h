// Visits addresses again and again, where a primary of another history might be. It shows each this node's
// newest header, which fences a primary that was replaced, and brings back the position found there.
#pragma once

#include <list>

#include "fleet/uplink/inquiry.h"

namespace tidemark {

class RivalProbe {
 public:
  struct Pauses {
    Duration unanswered;  // the longest: they double up to it, from twice FleetTuning::redial
    Duration answered;
  };
  // It must not destroy the rival probe.
  using Found = std::function<void(const std::string& address, const std::optional<Position>&)>;

  RivalProbe(const FleetContext& context, const std::vector<std::string>& addresses, Pauses pauses,
             Found found);

  void set_pauses(Pauses pauses) {
    if (std::exchange(pauses_, pauses).answered > pauses.answered) look_again(pauses.answered);
  }
  // Begins the visits that are due, but for one to `except`.
  void tick(std::string_view except = {});
  // What was found may be out of date, so every address is due within that time.
  void look_again(Duration within = {});

 private:
  struct Post {
    std::string address;
    Instant due;
    Duration pause{};
    std::list<std::pair<Instant, std::unique_ptr<Inquiry>>> visits;  // with when each began
  };

  void visit(Post& post);

  const FleetContext& context_;
  Pauses pauses_;
  const Found found_;
  std::vector<Post> posts_;  // never resized
};

}  // namespace tidemark
