#include "net/dialer.h"

#include <ranges>

namespace tidemark {
namespace {

constexpr size_t kMostAttempts = 6;

void abandon(const std::weak_ptr<TlsConnection>& connection) {
  connection.lock()->abort(Error(Code::kIo, "closed at this end"));
}

}  // namespace

Dialer::Dialer(asio::any_io_executor executor, ConnectionContext& context, std::string address)
    : executor_(std::move(executor)),
      context_(context),
      address_(std::move(address)),
      patience_(std::make_shared<Patience>(context.options.handshake_timeout)),
      usual_(context.options.handshake_timeout / 8) {}

bool Dialer::is_on_time(const Attempt& attempt) const {
  const auto connection = attempt.connection.lock();
  const std::optional<Duration> taken = connection->handshake_time();
  return connection->looking_up() || (taken && *taken < 2 * usual_);
}

void Dialer::call(CallerPtr caller) {
  if (attempts_.empty() || !is_on_time(attempts_.back())) begin();
  attempts_.back().callers.push_back(std::move(caller));
  attempts_.back().needless = false;
  if (attempts_.size() > kMostAttempts) thin_out();
}

void Dialer::hang_up(const CallerPtr& caller) {
  for (Attempt& attempt : attempts_) attempt.callers.remove(caller);
  drop_needless();
}

bool Dialer::probe() {
  asio::post(executor_, [self = shared_from_this()] {
    if (self->attempts_.empty()) self->begin();
  });
  return !last_failed_;
}

Dialer::Attempt& Dialer::begin() {
  const auto connection = std::make_shared<TlsConnection>(Tcp::socket(executor_), context_, patience_);
  const uint64_t number = next_number_++;
  connection->dial(address_, order_,
                   [self = shared_from_this(), number](const std::optional<Error>& failure) {
                     self->ended(number, failure);
                   });
  return attempts_.emplace_back(number, connection->began(), connection);
}

// Drops the one whose neighbours are nearest in age. So however long a handshake now takes, one that began
// after the link came back lives to finish it.
void Dialer::thin_out() {
  const Instant now = Instant::clock::now();
  const auto age = [&](size_t i) { return std::chrono::duration<double>(now - attempts_[i].began) + usual_; };
  const size_t index = std::ranges::min(std::views::iota(size_t{1}, attempts_.size() - 2), {},
                                        [&](size_t i) { return age(i - 1) / age(i + 1); });
  std::list<CallerPtr>& heirs = attempts_[index + 1].callers;
  heirs.splice(heirs.begin(), attempts_[index].callers);
  abandon(attempts_[index].connection);
  attempts_.erase(attempts_.begin() + static_cast<ptrdiff_t>(index));
}

void Dialer::ended(uint64_t number, const std::optional<Error>& failure) {
  const auto found = std::ranges::find(attempts_, number, &Attempt::number);
  if (found == attempts_.end()) return;
  const auto connection = found->connection.lock();
  std::list<CallerPtr> callers = std::move(found->callers);
  attempts_.erase(found);
  last_failed_ = failure.has_value();
  if (failure) {
    for (const CallerPtr& caller : callers) caller->failed(*failure);
    return;
  }
  const Duration before = std::exchange(last_handshake_, connection->handshake_time().value_or(usual_));
  usual_ = std::min(before, last_handshake_);
  for (Attempt& other : attempts_) {
    other.needless = true;
    if (callers.empty() && !other.callers.empty())
      callers.splice(callers.end(), other.callers, other.callers.begin());
  }
  if (!callers.empty()) callers.front()->connected(connection);
  for (const CallerPtr& caller : callers | std::views::drop(1)) {
    Attempt& own = begin();
    own.callers = {caller};
    own.needless = true;
  }
  drop_needless();
}

void Dialer::drop_needless() {
  std::erase_if(attempts_, [](const Attempt& attempt) {
    const bool drop = attempt.needless && attempt.callers.empty();
    if (drop) abandon(attempt.connection);
    return drop;
  });
}

}  // namespace tidemark
