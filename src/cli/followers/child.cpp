#include "cli/followers/child.h"

#include <spdlog/spdlog.h>

#include <csignal>

#include "cli/exit_code.h"

namespace tidemark::cli {
namespace {

constexpr Duration kRestartDelay = std::chrono::seconds(2);
constexpr std::chrono::seconds kStopLimit(30);

}  // namespace

void FollowerChild::take(std::optional<PlannedFollower> plan) {
  const bool same =
      plan && plan_ && plan->options == plan_->options && plan->own.cache_bytes == plan_->own.cache_bytes;
  plan_ = std::move(plan);
  if (plan_) exit_code_ = 0;
  if (!process_ || stopping()) return;
  if (!same) kill_at_ = Instant::clock::now() + kStopLimit;
  process_->signal(same ? SIGHUP : SIGTERM);
}

std::optional<ChildReport> FollowerChild::listen(Instant now) {
  if (!process_) return std::nullopt;
  const auto code = process_->poll();  // first, so that its last report is not missed
  const auto report = newest_on_channel<ChildReport>(channel_.get());
  if (report) {
    use_.note(*report, std::chrono::duration<double>(now - std::exchange(heard_, now)).count());
    tried_ = true;
    proven_options_ = started_options_;
  }
  if (!code && kill_at_ && now >= *kill_at_) {
    spdlog::warn("the follower in {} has not stopped in {} s, and is killed", directory_.string(),
                 kStopLimit.count());
    process_->signal(SIGKILL);
    kill_at_ = Instant::max();
  }
  if (code) ended(*code, now);
  return report;
}

void FollowerChild::ended(int code, Instant now) {
  process_.reset();
  use_ = {};
  tried_ = true;
  const bool refused = code == cli::exit_code(Code::kInvalid) || code == cli::exit_code(Code::kCorrupt);
  // Such as for an address that is in use. A signal says nothing about the settings.
  const bool gave_up = code == cli::exit_code(Code::kIo) && !started_early_;
  if (std::exchange(kill_at_, std::nullopt)) {
    if (!plan_) exit_code_ = code;
  } else if ((refused || gave_up) && plan_ && proven_options_ && plan_->options != proven_options_) {
    plan_->options = *proven_options_;
    spdlog::error(
        "the follower in {} refuses its new settings, and goes back to the earlier ones. Mend what it said "
        "above, and send SIGHUP",
        directory_.string());
  } else if (refused) {
    exit_code_ = code;
    spdlog::error("the follower in {} exited with code {}. Mend what it said above, and send SIGHUP",
                  directory_.string(), code);
  } else {
    next_start_ = now + kRestartDelay;
    spdlog::warn("the follower in {} exited with code {}, and starts again", directory_.string(), code);
  }
}

void FollowerChild::give(const Share& share, Instant now, bool some_are_stopping) {
  if (process_) {
    if (share != given_ && send_on_channel(channel_.get(), share)) given_ = share;
  } else if (plan_ && exit_code_ == 0 && now >= next_start_ && (tried_ || !some_are_stopping)) {
    started_early_ = some_are_stopping;
    heard_ = now;
    try {
      start(*plan_, share);
    } catch (const Error& error) {
      next_start_ = now + kRestartDelay;
      spdlog::warn("the follower in {} has not started yet: {}", directory_.string(), error.what());
    }
  }
}

void FollowerChild::start(const PlannedFollower& plan, const Share& share) {
  static const std::string program = std::filesystem::read_symlink("/proc/self/exe");
  std::vector<std::string> words{program,
                                 "follower",
                                 directory_,
                                 "--supervised",
                                 fmt::format("--cache-mb={}", std::max<uint64_t>(1, share.cache_bytes >> 20)),
                                 fmt::format("--pace={}ms", share.link.pace / std::chrono::milliseconds(1)),
                                 fmt::format("--max-rate={}", share.link.max_bytes_per_second),
                                 fmt::format("--monthly-budget={}", share.link.monthly_bytes)};
  words.insert(words.end(), plan.options.begin(), plan.options.end());
  std::array<int, 2> ends{};
  checked(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, ends.data()), "make a socket");
  channel_ = Descriptor(ends[0]);
  const Descriptor its_end(ends[1]);
  process_.emplace(words, Path(), its_end.get());
  started_options_ = plan.options;
  given_ = share;
}

}  // namespace tidemark::cli
