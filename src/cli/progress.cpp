#include "cli/progress.h"

#include <unistd.h>

#include <algorithm>

#include "cli/text.h"

namespace tidemark::cli {

using namespace std::chrono_literals;

Progress::Progress(std::string activity)
    : activity_(std::move(activity)),
      on_terminal_(isatty(STDERR_FILENO) == 1),
      start_(Instant::clock::now()),
      next_report_(start_ + 1s) {}

void Progress::update(uint64_t bytes, std::optional<double> fraction) {
  bytes_ = bytes;
  const Instant now = Instant::clock::now();
  if (now < next_report_) return;
  next_report_ = now + (on_terminal_ ? 250ms : 5s);

  std::string line = fmt::format("{}: {}, {}", activity_, size_text(bytes_), rate_text(now));
  if (fraction > 0.0) {
    const double done = std::min(*fraction, 0.99);
    const auto left = std::chrono::duration_cast<Duration>((now - start_) * ((1 - done) / done));
    line += fmt::format(", {:.0f}%, about {} left", done * 100, duration_text(left));
  }
  erase_line();
  fmt::print(stderr, "{}{}", line, on_terminal_ ? "" : "\n");
  line_is_open_ = on_terminal_;
}

void Progress::finish(std::string_view outcome) {
  erase_line();
  const Instant now = Instant::clock::now();
  fmt::print(stderr, "{} ({} in {}, {})\n", outcome, size_text(bytes_), duration_text(now - start_),
             rate_text(now));
}

std::string Progress::rate_text(Instant now) const {
  return size_text(bytes_ / std::chrono::duration<double>(now - start_).count()) + "/s";
}

void Progress::erase_line() {
  if (std::exchange(line_is_open_, false)) std::fputs("\r\x1b[K", stderr);
}

}  // namespace tidemark::cli
