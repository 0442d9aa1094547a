// How several followers divide one link's rate and one month's budget. Rates are bytes a second.
#pragma once

#include <span>
#include <vector>

#include "cli/followers/channel.h"

namespace tidemark::cli {

// What one follower has lately taken of the link.
struct LinkUse {
  void note(const ChildReport& report, double seconds_since_last);

  ChildReport last;
  double recent_rate = 0;
  double step_rate = 0;  // over a longer time, outside bodies
  bool was_fed = false;  // since it started
};

// Steps come first, then bodies, the smallest first. The shares add up to `rate`.
std::vector<double> divide_rate(double rate, std::span<const LinkUse> uses);

// Keeps the last shares until one is far off, since each change costs a packet.
class RateShares {
 public:
  std::vector<double> review(double rate, std::span<const LinkUse> uses);

 private:
  double rate_ = 0;
  std::vector<double> shares_;
};

// By what each has used this month, so that all run short together.
std::vector<double> divide_bytes(double bytes, std::span<const LinkUse> uses);

// Of several bodies, makes the smallest count as steps. A guess then holds the others back for it.
void favour_smallest_body(std::span<LinkUse> uses);

// Stands in for a rate that was not given: while a body makes another's steps late, a little under what the
// link has carried. A limit hides what the link could carry, so it is lifted now and then, until the rate
// has stopped rising.
class RateGuess {
 public:
  // 0 for no limit.
  double review(std::span<const LinkUse> uses, Instant now);

 private:
  double peak_ = 0;
  double risen_to_ = 0;
  Instant risen_at_;
  Instant until_;
};

}  // namespace tidemark::cli
