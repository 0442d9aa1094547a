// Checks passwords, and bounds how many wrong ones each origin gets checked. Past that its checks wait in
// line, those of right passwords too, since a prompt answer would tell a guesser as much as the reply.
// Nobody is refused. Thread-safe.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <set>

#include "io/executor.h"
#include "server/passwords.h"

namespace tidemark::server {

class GuessLimit {
 public:
  struct Waiter {
    Digest password;
    Done<Login> done;
    // Its client has ended its sending, and so may have left. Such waiters take at most every second turn.
    std::atomic<bool> quiet = false;
  };

  explicit GuessLimit(const Passwords& passwords) : passwords_(passwords) {}

  // Nothing, if the check must wait.
  std::optional<Login> check_now(const std::string& origin, const Digest& password);
  // `done` is called on another thread. Dropping the result leaves the line.
  std::shared_ptr<Waiter> check_in_turn(const std::string& origin, const Digest& password, Done<Login> done);
  // How many quiet waiters there were at the last turn, from all origins.
  [[nodiscard]] size_t quiet_waiters() const { return quiet_waiters_; }

 private:
  using Line = std::deque<std::weak_ptr<Waiter>>;

  struct Suspect {
    Instant forgiven;  // each wrong guess moves it on
    Line line;
    Line quiet_line;
    bool quiet_turn = false;

    [[nodiscard]] bool waits() const { return !line.empty() || !quiet_line.empty(); }
    void sort_lines();
    // Null if it has left.
    std::shared_ptr<Waiter> take_next();
    [[nodiscard]] bool may_guess() const;
  };

  [[nodiscard]] bool repeats(const Digest& attempt) const;
  Suspect& suspect(const std::string& origin);
  Login check(const std::string& origin, const Digest& password);
  void serve_lines();

  const Passwords& passwords_;
  std::mutex mutex_;
  std::map<std::string, Suspect> suspects_;  // serve_lines() is due while there are any
  // The latest wrong attempts of all origins, and those before them.
  std::set<Digest> wrong_;
  std::set<Digest> wrong_before_;
  std::atomic<size_t> quiet_waiters_ = 0;
  std::unique_ptr<Executor> timer_ = system_scheduler().make_executor("guesses", 1);
};

}  // namespace tidemark::server
