// How a client's password is checked, and how its login ends.
#include "server/connection.h"

namespace tidemark::server {

std::optional<Login> Connection::check_password(Bytes password, Task again) {
  if (!context().passwords.required()) return Login{Rights::kFull};
  const Digest given = sha256({password});
  std::optional<Login> login = std::exchange(checked_in_turn_, std::nullopt);
  // HTTP repeats it in each request. One wrong guess ends this, since a proxy's connection serves strangers.
  if (!login && given == proven_password_) login = context().passwords.check(given);
  proven_password_.reset();
  if (!login) {
    const std::string origin = stream_.origin();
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
  if (login->rights != Rights::kNone) proven_password_ = given;
  return login;
}

// Stock clients then connect again, with the password that they have now.
void Connection::leave_if_login_ended() {
  if (!login_.ended(loop_.now())) return;
  close_after_replies();
  schedule();
}

}  // namespace tidemark::server
