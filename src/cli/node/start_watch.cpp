#include "cli/node/start_watch.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <csignal>

namespace tidemark::cli {
namespace {

constexpr std::chrono::milliseconds kStartPoll(250);
constexpr unsigned kPollsOfQuickStart = 4;
constexpr unsigned kPollsPerStartReport = 20;
// Well within the 10 s that container runtimes allow.
constexpr unsigned kPollsBeforeStartIsCut = 12;

bool is_asked_to_stop() {
  sigset_t pending;
  sigpending(&pending);
  return sigismember(&pending, SIGTERM) == 1 || sigismember(&pending, SIGINT) == 1;
}

void watch_start(const std::stop_token& opened, const std::string& directory,
                 const std::function<void()>& when_slow) {
  const auto began = std::chrono::steady_clock::now();
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any sleeper;
  const auto rest = [&] {
    return !sleeper.wait_for(lock, opened, kStartPoll, [&] { return opened.stop_requested(); });
  };
  for (unsigned polls = 1, polls_since_asked = 0; rest(); ++polls) {
    if (polls == kPollsOfQuickStart || polls % kPollsPerStartReport == 0) {
      spdlog::info("still opening {} after {} s; after a crash, that includes a replay of the log", directory,
                   (std::chrono::steady_clock::now() - began) / std::chrono::seconds(1));
    }
    if (polls == kPollsOfQuickStart) when_slow();
    if (is_asked_to_stop() && ++polls_since_asked == kPollsBeforeStartIsCut) {
      spdlog::info("stopping before {} is open; the next start begins again", directory);
      // For the log's thread. No client has been answered, and a start may crash at any point.
      if (rest()) std::_Exit(0);
    }
  }
}

}  // namespace

StartWatch::StartWatch(const std::filesystem::path& directory, std::function<void()> when_slow)
    : thread_(watch_start, directory.string(), std::move(when_slow)) {}

}  // namespace tidemark::cli
