#include "server/guess_limit.h"

#include <algorithm>

namespace tidemark::server {
namespace {

constexpr Duration kTimePerGuess = std::chrono::milliseconds(100);
constexpr int kGuessesAtOnce = 50;
constexpr size_t kWrongOnesKept = 16'384;

Digest attempt_of(Bytes origin, const Digest& password) { return sha256({bytes_of(password), origin}); }

Instant now() { return std::chrono::steady_clock::now(); }

}  // namespace

// A repeat teaches nothing, so clients with an outdated password hold up nobody.
bool GuessLimit::repeats(const Digest& attempt) const {
  return wrong_.contains(attempt) || wrong_before_.contains(attempt);
}

bool GuessLimit::Suspect::may_guess() const { return forgiven < now() + kGuessesAtOnce * kTimePerGuess; }

void GuessLimit::Suspect::sort_lines() {
  std::erase_if(quiet_line, [](const auto& waiter) { return waiter.expired(); });
  for (const auto& each : std::exchange(line, {})) {
    if (const auto waiter = each.lock()) (waiter->quiet ? quiet_line : line).push_back(each);
  }
}

std::shared_ptr<GuessLimit::Waiter> GuessLimit::Suspect::take_next() {
  quiet_turn = line.empty() || (!quiet_turn && !quiet_line.empty());
  Line& served = quiet_turn ? quiet_line : line;
  auto waiter = served.front().lock();
  served.pop_front();
  return waiter;
}

std::optional<Login> GuessLimit::check_now(const std::string& origin, const Digest& password) {
  const std::lock_guard lock(mutex_);
  if (const auto found = suspects_.find(origin); found != suspects_.end()) {
    const Suspect& known = found->second;
    if (!repeats(attempt_of(origin, password)) && (known.waits() || !known.may_guess())) return std::nullopt;
  }
  return check(origin, password);
}

std::shared_ptr<GuessLimit::Waiter> GuessLimit::check_in_turn(const std::string& origin,
                                                              const Digest& password, Done<Login> done) {
  auto waiter = std::make_shared<Waiter>(password, std::move(done));
  const std::lock_guard lock(mutex_);
  suspect(origin).line.push_back(waiter);
  return waiter;
}

GuessLimit::Suspect& GuessLimit::suspect(const std::string& origin) {
  if (suspects_.empty()) timer_->post_after(kTimePerGuess, [this] { serve_lines(); });
  return suspects_[origin];
}

Login GuessLimit::check(const std::string& origin, const Digest& password) {
  Login login = passwords_.check(password);
  if (login.valid()) return login;
  const Digest attempt = attempt_of(origin, password);
  if (!repeats(attempt)) {
    Suspect& guesser = suspect(origin);
    guesser.forgiven = std::max(guesser.forgiven, now()) + kTimePerGuess;
  }
  wrong_.insert(attempt);
  if (wrong_.size() >= kWrongOnesKept) wrong_before_ = std::exchange(wrong_, {});
  return login;
}

void GuessLimit::serve_lines() {
  const std::lock_guard lock(mutex_);
  size_t quiet = 0;
  for (auto& [origin, each] : suspects_) {
    each.sort_lines();
    while (each.waits() && each.may_guess()) {
      if (const auto waiter = each.take_next()) waiter->done(check(origin, waiter->password));
    }
    quiet += each.quiet_line.size();
  }
  quiet_waiters_ = quiet;
  std::erase_if(suspects_,
                [](const auto& each) { return !each.second.waits() && each.second.forgiven <= now(); });
  if (!suspects_.empty()) timer_->post_after(kTimePerGuess, [this] { serve_lines(); });
}

}  // namespace tidemark::server
