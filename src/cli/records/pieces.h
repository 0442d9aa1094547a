// Parses pieces of a file side by side, and visits the results one at a time in the file's order. Both happen
// on other threads, so that a pipe that blocks the reader holds no record back.
#pragma once

#include <deque>
#include <functional>
#include <future>
#include <string>
#include <utility>

namespace tidemark::cli {

template <class Piece>
class PiecesAhead {
 public:
  PiecesAhead(std::function<Piece(std::string)> parse, std::function<void(const Piece&)> visit)
      : parse_(std::move(parse)), visit_(std::move(visit)) {}

  // Throws what an earlier visit threw. No visit follows that one.
  void add(std::string text) { start(std::move(text), kAhead); }
  // Returns once every piece has been visited.
  void add_last(std::string text) { start(std::move(text), 0); }

 private:
  static constexpr size_t kAhead = 4;

  void start(std::string text, size_t left_ahead) {
    const auto work = [this](std::string own_text, std::shared_future<void> before) {
      const Piece piece = parse_(std::move(own_text));
      if (before.valid()) std::exchange(before, {}).get();
      visit_(piece);
    };
    visits_.push_back(std::async(std::launch::async, work, std::move(text),
                                 visits_.empty() ? std::shared_future<void>() : visits_.back()));
    for (; visits_.size() > left_ahead; visits_.pop_front()) visits_.front().get();
  }

  std::function<Piece(std::string)> parse_;
  std::function<void(const Piece&)> visit_;
  std::deque<std::shared_future<void>> visits_;  // last, so that they end before the rest is destroyed
};

}  // namespace tidemark::cli
