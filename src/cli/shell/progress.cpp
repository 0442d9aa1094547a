#include "cli/shell/progress.h"

#include <unistd.h>

#include <algorithm>

#include "cli/shell/text.h"

namespace tidemark::cli {
namespace {

using namespace std::chrono_literals;

std::string rate_text(uint64_t bytes, Duration time) {
  return size_text(bytes / std::chrono::duration<double>(time).count()) + "/s";
}

}  // namespace

Progress::Progress(std::string activity)
    : activity_(std::move(activity)),
      on_terminal_(isatty(STDERR_FILENO) == 1),
      start_(Instant::clock::now()),
      pass_start_(start_),
      next_report_(start_ + 1s) {}

void Progress::update(uint64_t bytes, std::optional<double> fraction) {
  const Instant now = Instant::clock::now();
  if (now < next_report_) return;
  next_report_ = now + (on_terminal_ ? 250ms : 5s);

  std::string line =
      fmt::format("{}: {}, {}", activity_, size_text(bytes), rate_text(bytes, now - pass_start_));
  if (fraction > 0.0) {
    const double done = std::min(*fraction, 0.99);
    const auto left = std::chrono::duration_cast<Duration>((now - pass_start_) * ((1 - done) / done));
    line += fmt::format(", {:.0f}%, about {} left", done * 100, duration_text(left));
  }
  erase_line();
  say(fmt::format("{}{}", line, on_terminal_ ? "" : "\n"));
  line_is_open_ = on_terminal_;
}

void Progress::restart(std::string activity) {
  rename(std::move(activity));
  pass_start_ = Instant::clock::now();
  next_report_ = pass_start_ + 1s;
}

void Progress::finish(std::string_view outcome, uint64_t bytes) {
  erase_line();
  const Duration time = Instant::clock::now() - start_;
  say(fmt::format("{} ({} in {}, {})\n", outcome, size_text(bytes), duration_text(time),
                  rate_text(bytes, time)));
}

void Progress::erase_line() {
  if (std::exchange(line_is_open_, false)) std::fputs("\r\x1b[K", stderr);
}

}  // namespace tidemark::cli
