// Reports a long command's bytes, rate and time left on stderr: in place on a terminal, else a line at a
// time.
#pragma once

#include <optional>
#include <string>

#include "io/environment.h"

namespace tidemark::cli {

class Progress {
 public:
  explicit Progress(std::string activity);
  Progress(const Progress&) = delete;
  ~Progress() { erase_line(); }

  // `fraction` is the part of the whole job that is done, if that is known.
  void update(uint64_t bytes, std::optional<double> fraction);
  void rename(std::string activity) { activity_ = std::move(activity); }
  // For a second pass, whose bytes and fraction start from zero.
  void restart(std::string activity);
  // Prints `outcome` with the totals of all passes.
  void finish(std::string_view outcome, uint64_t bytes);

 private:
  void erase_line();

  std::string activity_;
  bool on_terminal_;
  bool line_is_open_ = false;
  Instant start_;
  Instant pass_start_;
  Instant next_report_;
};

inline auto reporting_to(Progress& progress) {
  return [&progress](uint64_t done, uint64_t total) {
    progress.update(done, total > 0 ? std::optional(static_cast<double>(done) / total) : std::nullopt);
  };
}

}  // namespace tidemark::cli
