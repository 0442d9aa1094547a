#include "server/guess_limit.h"

#include <algorithm>

namespace tidemark::server {
namespace {

constexpr Duration kTimePerGuess = std::chrono::milliseconds(100);
constexpr int kGuessesAtOnce = 50;
constexpr size_t kWrongOnesKept = 8;

Instant now() { return std::chrono::steady_clock::now(); }

}  // namespace

// A repeat teaches nothing, so clients with an outdated password hold up nobody.
bool GuessLimit::Suspect::repeats(const Digest& password) const {
  return std::ranges::find(wrong, password) != wrong.end();
}

bool GuessLimit::Suspect::may_guess() const { return forgiven < now() + kGuessesAtOnce * kTimePerGuess; }

std::optional<Login> GuessLimit::check_now(const std::string& origin, const Digest& password) {
  const std::lock_guard lock(mutex_);
  if (const auto found = suspects_.find(origin); found != suspects_.end()) {
    const Suspect& known = found->second;
    if (!known.repeats(password) && !(known.line.empty() && known.may_guess())) return std::nullopt;
  }
  return check(origin, password);
}

std::shared_ptr<void> GuessLimit::check_in_turn(const std::string& origin, const Digest& password,
                                                Done<Login> done) {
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
  if (login.rights != Rights::kNone) return login;
  if (Suspect& guesser = suspect(origin); !guesser.repeats(password)) {
    guesser.forgiven = std::max(guesser.forgiven, now()) + kTimePerGuess;
    guesser.wrong.push_back(password);
    if (guesser.wrong.size() > kWrongOnesKept) guesser.wrong.pop_front();
  }
  return login;
}

void GuessLimit::serve_lines() {
  const std::lock_guard lock(mutex_);
  for (auto& [origin, each] : suspects_) {
    std::erase_if(each.line, [](const auto& waiter) { return waiter.expired(); });
    for (; !each.line.empty() && each.may_guess(); each.line.pop_front()) {
      if (const auto waiter = each.line.front().lock()) waiter->done(check(origin, waiter->password));
    }
  }
  std::erase_if(suspects_,
                [](const auto& each) { return each.second.line.empty() && each.second.forgiven <= now(); });
  if (!suspects_.empty()) timer_->post_after(kTimePerGuess, [this] { serve_lines(); });
}

}  // namespace tidemark::server
