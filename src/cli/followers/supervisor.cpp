// `tidemark followers`: a process for each region, which keeps their keys and failures apart, within one
// memory, rate and budget.
#include <spdlog/spdlog.h>

#include <ranges>

#include "base/hash.h"
#include "cli/exit_code.h"
#include "cli/followers/child.h"
#include "cli/followers/month_counts.h"
#include "cli/node/server_process.h"
#include "io/memory_limit.h"

namespace tidemark::cli {
namespace {

constexpr Duration kSaveEvery = std::chrono::minutes(5);

// Several supervisors may use one state directory.
Path counts_file(const FollowersCommand& command, const FollowersPlan& plan) {
  const std::string config = std::filesystem::absolute(command.config).lexically_normal();
  return plan.state_directory / fmt::format("{:.16}.traffic", to_hex(bytes_of(sha256({config}))));
}

// 0 would mean no limit.
uint64_t as_limit(double share) { return std::max<uint64_t>(1, static_cast<uint64_t>(share)); }

class Supervisor {
 public:
  explicit Supervisor(const FollowersCommand& command) : command_(command) {}

  void run() {
    follow_plan();
    int signal = 0;
    for (bool ready = false; signal == 0 && !all_have_failed();) {
      review();
      if (std::ranges::all_of(children(), &FollowerChild::tried) && !std::exchange(ready, true))
        tell_systemd_ready();
      signal = signals_.attend([this] { reload(); });
    }
    plan_.followers.clear();
    follow_plan();
    while (!children_.empty()) {
      std::ignore = signals_.attend([] {});
      review();
    }
    if (exit_code_ != 0) {
      fail(exit_code_ == kExitRefused                ? Code::kInvalid
           : exit_code_ == exit_code(Code::kCorrupt) ? Code::kCorrupt
                                                     : Code::kIo,
           "a follower exited with code {}; its last words are above", exit_code_);
    }
    require_ordinary_stop(signal);
  }

 private:
  using Children = std::map<Path, FollowerChild>;
  using Shares = std::vector<std::pair<FollowerChild*, Share>>;

  std::ranges::values_view<std::ranges::ref_view<Children>> children() {
    return std::views::values(children_);
  }
  bool all_have_failed() { return std::ranges::all_of(children(), &FollowerChild::exit_code); }

  void reload() try {
    plan_ = read_followers_plan(command_);
    follow_plan();
    spdlog::info("reloaded {}", command_.config.string());
  } catch (const Error& error) {
    spdlog::error("cannot reload, so nothing was changed: {}", error.what());
  }

  void follow_plan() {
    exit_code_ = 0;
    for (auto& [directory, child] : children_) {
      if (!plan_.followers.contains(directory)) child.take({});
    }
    for (const auto& [directory, follower] : plan_.followers)
      children_.try_emplace(directory, directory).first->second.take(follower);
  }

  void review() {
    const Instant now = Instant::clock::now();
    Shares shares;
    std::set<Path> directories;
    for (auto& [directory, child] : children_) {
      const bool restarted = child.use().last.month == 0;
      if (const auto report = child.listen(now))
        counts_.note(directory, report->month, report->month_bytes, restarted);
      if (child.wanted()) {
        shares.emplace_back(&child, child.own());
        if (child.running()) directories.insert(directory);
      } else if (child.exit_code() != 0) {
        exit_code_ = child.exit_code();
      }
    }
    const size_t gone = std::erase_if(
        children_, [](const auto& each) { return !each.second.wanted() && !each.second.running(); });
    counts_.keep_for(directories);
    counts_.set_month(this_month());
    if (gone > 0 || now - saved_ > kSaveEvery) {
      counts_.save();
      saved_ = now;
    }
    divide_cache(shares);
    divide_link(shares, now);
    divide_budget(shares);
    const bool some_are_stopping = std::ranges::any_of(children(), &FollowerChild::stopping);
    for (const auto& [child, share] : shares) child->give(share, now, some_are_stopping);
  }

  // A follower's date stands still while it is down, so those that have since had a source know best.
  uint64_t this_month() {
    std::optional<uint64_t> earliest_fed;
    uint64_t latest = 0;
    for (const FollowerChild& child : children()) {
      const uint64_t month = child.use().last.month;
      latest = std::max(latest, month);
      if (child.use().was_fed) earliest_fed = std::min(earliest_fed.value_or(month), month);
    }
    return earliest_fed.value_or(latest);
  }

  void divide_cache(Shares& shares) const {
    uint64_t left = plan_.shared.cache_bytes;
    uint64_t takers = shares.size();
    for (const auto& [child, share] : shares) {
      left -= std::min(left, share.cache_bytes);
      takers -= share.cache_bytes != 0 ? 1 : 0;
    }
    for (auto& [child, share] : shares) {
      if (share.cache_bytes != 0) continue;
      share.cache_bytes = left != 0 ? left / takers : default_cache_mb(memory_bytes_ / shares.size()) << 20;
    }
  }

  // Calls `divide` with the uses of those that have no such limit of their own, and gives each its result.
  static void share_out(Shares& shares, const std::vector<LinkUse>& all, uint64_t LinkLimits::* limit,
                        const auto& divide) {
    std::vector<LinkUse> uses;
    for (size_t index = 0; index < shares.size(); ++index) {
      if (shares[index].second.link.*limit == 0) uses.push_back(all[index]);
    }
    const std::vector<double> parts = divide(uses);
    for (auto part = parts.begin(); auto& [child, share] : shares) {
      if (share.link.*limit == 0) share.link.*limit = as_limit(*part++);
    }
  }

  std::vector<LinkUse> uses_of(const Shares& shares) const {
    std::vector<LinkUse> uses;
    for (const auto& [child, share] : shares)
      uses.emplace_back(child->use()).last.month_bytes = counts_.charged(child->directory());
    return uses;
  }

  void divide_link(Shares& shares, Instant now) {
    std::vector<LinkUse> uses = uses_of(shares);
    double taken = 0;
    for (const auto& [child, share] : shares) taken += static_cast<double>(share.link.max_bytes_per_second);
    const auto given = static_cast<double>(plan_.shared.link.max_bytes_per_second);
    if (given == 0) favour_smallest_body(uses);
    const double rate = given != 0 ? given - taken : guess_.review(uses, now);
    if (rate == 0) return;
    share_out(shares, uses, &LinkLimits::max_bytes_per_second,
              std::bind_front(&RateShares::review, &rates_, rate));
    // A guess holds back only bodies.
    for (auto use = uses.begin(); auto& [child, share] : shares) {
      if ((use++)->last.body_bytes_left == 0 && given == 0)
        share.link.max_bytes_per_second = child->own().link.max_bytes_per_second;
    }
  }

  void divide_budget(Shares& shares) const {
    const uint64_t budget = plan_.shared.link.monthly_bytes;
    if (budget == 0) return;
    uint64_t taken = counts_.total();
    for (const auto& [child, share] : shares)
      taken +=
          share.link.monthly_bytes - std::min(share.link.monthly_bytes, counts_.charged(child->directory()));
    const auto left = static_cast<double>(budget - std::min(budget, taken));
    share_out(shares, uses_of(shares), &LinkLimits::monthly_bytes, std::bind_front(divide_bytes, left));
    for (auto& [child, share] : shares) {
      if (child->own().link.monthly_bytes == 0) share.link.monthly_bytes += counts_.of(child->directory());
    }
  }

  const FollowersCommand& command_;
  FollowersPlan plan_ = read_followers_plan(command_);
  const ServerSignals signals_;
  const LogWriter log_;
  const uint64_t memory_bytes_ = usable_memory_bytes();
  MonthCounts counts_{counts_file(command_, plan_)};
  Instant saved_ = Instant::clock::now();
  RateGuess guess_;
  RateShares rates_;
  Children children_;
  int exit_code_ = 0;
};

}  // namespace

void run_followers(const FollowersCommand& command) { Supervisor(command).run(); }

}  // namespace tidemark::cli
