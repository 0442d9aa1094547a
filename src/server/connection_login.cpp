// How a client's password is checked, what is logged in its name, and how its login ends.
#include <spdlog/spdlog.h>

#include "base/printable.h"
#include "server/connection.h"
#include "server/listener.h"

namespace tidemark::server {

std::optional<Login> Connection::check_password(Bytes user, Bytes password, Task again) {
  if (!context().passwords.required()) return context().passwords.without_password();
  const Digest given = credentials_of(user, sha256({password}));
  std::optional<Login> login = std::exchange(checked_in_turn_, std::nullopt);
  // HTTP repeats it in each request. One wrong guess ends this, since a proxy's connection serves strangers.
  if (!login && given == proven_password_) login = context().passwords.check(given);
  proven_password_.reset();
  if (!login) {
    const std::string origin = stream_->origin();
    login = context().guess_limit.check_now(origin, given);
    if (!login) {
      auto resume = [this, again = std::move(again)](const std::expected<Login, Error>& checked) mutable {
        place_in_line_.reset();
        checked_in_turn_ = *checked;
        allow_time_to_log_in();
        if (phase_ == Phase::kOpen) again();
      };
      place_in_line_ =
          context().guess_limit.check_in_turn(origin, given, resume_with<Login>(std::move(resume)));
      return std::nullopt;
    }
  }
  if (login->valid()) proven_password_ = given;
  return login;
}

void Connection::log_request(Bytes request) {
  spdlog::info("user {} at {} sent {}", user()->name, peer_, request);
}

void Connection::log_routine_request(Bytes request) {
  std::string line = fmt::format("{} {} {}", user()->name, host_of(peer_), request);
  if (context().log_repeats.is_first_this_hour(std::move(line), loop_.now()))
    log_request(fmt::format("{}; its repeats are logged once an hour", request));
}

void Connection::log_erased_ranges(const Commit& commit) {
  constexpr size_t kListed = 16;
  if (commit.count(Operation::Kind::kEraseRange) == 0) return;
  size_t ranges = 0;
  KeyRange around_rest;
  for (ByteReader reader(commit.encoded()); !reader.done();) {
    const Operation operation = read_operation(reader);
    const auto& [kind, low, high] = operation;
    if (!erases_a_range(operation)) continue;
    if (++ranges <= kListed) log_request(fmt::format("DELRANGE {} {}", printable(low), printable(high)));
    if (ranges == kListed + 1) around_rest = operation.range();
    if (low < around_rest.low) around_rest.low = low;
    if (high.empty() || around_rest.ends_by(high)) around_rest.high = high;
  }
  if (ranges <= kListed) return;
  log_request(fmt::format("DELRANGE {} more times in that commit, between {} and {}", ranges - kListed,
                          printable(around_rest.low), printable(around_rest.high)));
}

// Stock clients then connect again, with the password that they have now.
void Connection::leave_if_login_ended() {
  if (!login_.ended(loop_.now())) return;
  close_after_replies();
  schedule();
}

}  // namespace tidemark::server
