// What a run prints: steps as they begin, figures as they are known, and one last line of name=value pairs.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cstdio>
#include <string>
#include <vector>

#include "bench/clock.h"

namespace tidemark::bench {

constexpr double kMb = 1e6;
constexpr double mbit_per_second(double bytes, double seconds) { return bytes * 8 / 1e6 / seconds; }

class Report {
 public:
  template <class... Args>
  void step(fmt::format_string<Args...> format, Args&&... args) {
    print(fmt::format("[{:6.1f} s] {}", now(), fmt::format(format, std::forward<Args>(args)...)));
  }
  template <class... Args>
  void figure(std::string_view label, fmt::format_string<Args...> format, Args&&... args) {
    print(fmt::format("           {:<26} {}", label, fmt::format(format, std::forward<Args>(args)...)));
  }
  void headline(std::string_view name, double value, int decimals = 2) {
    headline_ += fmt::format(" {}{}={:.{}f}", prefix_, name, value, decimals);
  }
  void headline(std::string_view name, std::string_view word) {
    headline_ += fmt::format(" {}={}", name, word);
  }
  // Of the figures that follow.
  void prefix_headlines(std::string prefix) { prefix_ = std::move(prefix); }
  // Says how the run differs from the case that it stands for. They are listed together at the end.
  void shortcut(std::string what) {
    if (std::ranges::find(shortcuts_, what) == shortcuts_.end()) shortcuts_.push_back(std::move(what));
  }
  // Makes the run fail, but lets it go on to its figures.
  void problem(std::string_view what) {
    step("FAILED: {}", what);
    if (first_problem_.empty()) first_problem_ = what;
  }
  void finish(std::string_view scenario) {
    for (const std::string& shortcut : shortcuts_) figure("short cut", "{}", shortcut);
    print(fmt::format("{}:{} result={}", scenario, headline_, failed() ? "failed" : "ok"));
  }
  [[nodiscard]] bool failed() const { return !first_problem_.empty(); }
  [[nodiscard]] const std::string& first_problem() const { return first_problem_; }
  static void print(const std::string& line) {
    std::puts(line.c_str());
    std::fflush(stdout);
  }

 private:
  std::string headline_;
  std::string prefix_;
  std::vector<std::string> shortcuts_;
  std::string first_problem_;
};

}  // namespace tidemark::bench
