#include "cli/followers/link_shares.h"

#include <algorithm>
#include <cmath>
#include <ranges>
#include <utility>

namespace tidemark::cli {
namespace {

constexpr double kRecentSeconds = 3;
constexpr double kStepSeconds = 60;
// Divided equally whatever anyone uses, so that each can show that it wants more.
constexpr double kAssuredPart = 1.0 / 8;
// A rate is the link's once it has not risen by this factor for this long.
constexpr double kRise = 1.1;
constexpr Duration kSteadyAfter = std::chrono::seconds(5);
constexpr Duration kGuessLasts = std::chrono::minutes(1);

void blend(double& average, double value, double weight) {
  average -= (value - average) * std::expm1(-weight);
}

double total_rate(std::span<const LinkUse> uses) {
  double total = 0;
  for (const LinkUse& use : uses) total += use.recent_rate;
  return total;
}

bool has_body(const LinkUse& use) { return use.last.body_bytes_left > 0; }

}  // namespace

void LinkUse::note(const ChildReport& report, double seconds_since_last) {
  const auto bytes = static_cast<double>(report.received - std::min(report.received, last.received));
  const double rate = bytes / seconds_since_last;
  blend(recent_rate, rate, seconds_since_last / kRecentSeconds);
  if (report.body_bytes_left == 0 && !has_body(*this))
    blend(step_rate, rate, seconds_since_last / kStepSeconds);
  was_fed = was_fed || report.fed;
  last = report;
}

std::vector<double> divide_rate(double rate, std::span<const LinkUse> uses) {
  const auto count = static_cast<double>(uses.size());
  const double assured = rate * kAssuredPart / count;
  std::vector<double> shares(uses.size(), assured);
  double left = rate * (1 - kAssuredPart);

  // One that fills its share is offered twice as much.
  const auto more_for_steps = [&](const LinkUse& use) {
    return has_body(use) ? 0 : std::max({2 * use.recent_rate, 1.5 * use.step_rate, assured}) - assured;
  };
  double wanted = 0;
  for (const LinkUse& use : uses) wanted += more_for_steps(use);
  const double granted = wanted > left ? left / wanted : 1;
  std::vector<size_t> bodies;
  for (size_t index = 0; index < uses.size(); ++index) {
    shares[index] += granted * more_for_steps(uses[index]);
    if (has_body(uses[index])) bodies.push_back(index);
  }
  left -= std::min(left, wanted);
  if (bodies.empty() && std::ranges::all_of(shares, [&](double share) { return share <= rate / count; })) {
    std::ranges::fill(shares, rate / count);
    return shares;
  }

  std::ranges::stable_sort(bodies, {}, [&](size_t index) { return uses[index].last.body_bytes_left; });
  for (const size_t index : bodies) {
    // One whose source is slow leaves room for the next.
    const double more =
        index == bodies.back() ? left : std::clamp(2 * uses[index].recent_rate, left / 2, left);
    shares[index] += more;
    left -= more;
  }
  for (double& share : shares) share += left / count;
  return shares;
}

std::vector<double> RateShares::review(double rate, std::span<const LinkUse> uses) {
  std::vector<double> next = divide_rate(rate, uses);
  const auto near = [](double a, double b) { return std::max(a, b) < 1.3 * std::min(a, b); };
  if (std::exchange(rate_, rate) != rate || !std::ranges::equal(next, shares_, near))
    shares_ = std::move(next);
  return shares_;
}

std::vector<double> divide_bytes(double bytes, std::span<const LinkUse> uses) {
  const auto need = [](const LinkUse& use) { return static_cast<double>(1 + use.last.month_bytes); };
  double total = 0;
  for (const LinkUse& use : uses) total += need(use);
  std::vector<double> shares;
  shares.reserve(uses.size());
  for (const LinkUse& use : uses) {
    shares.push_back(
        bytes * (kAssuredPart / static_cast<double>(uses.size()) + (1 - kAssuredPart) * need(use) / total));
  }
  return shares;
}

void favour_smallest_body(std::span<LinkUse> uses) {
  if (std::ranges::count_if(uses, has_body) < 2) return;
  auto bodies = uses | std::views::filter(has_body);
  std::ranges::min_element(bodies, {}, [](const LinkUse& use) {
    return use.last.body_bytes_left;
  })->last.body_bytes_left = 0;
}

double RateGuess::review(std::span<const LinkUse> uses, Instant now) {
  if (std::ranges::none_of(uses, has_body)) {
    *this = {};
    return 0;
  }
  if (now > risen_at_ + kSteadyAfter + kGuessLasts) peak_ = risen_to_ = 0;
  peak_ = std::max(peak_, total_rate(uses));
  if (peak_ > kRise * risen_to_) {
    risen_to_ = peak_;
    risen_at_ = now;
  }
  if (std::ranges::any_of(uses, [](const LinkUse& use) { return use.last.late && !has_body(use); }))
    until_ = now + std::chrono::minutes(1);
  return now < until_ && now >= risen_at_ + kSteadyAfter ? 0.85 * peak_ : 0;
}

}  // namespace tidemark::cli
