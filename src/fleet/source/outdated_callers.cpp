#include "fleet/source/outdated_callers.h"

#include <spdlog/spdlog.h>

#include "base/printable.h"
#include "fleet/frames.h"

namespace tidemark {
namespace {

constexpr Duration kIdleTime = std::chrono::minutes(5);
// They give up on a source that is silent for 1.5 s.
constexpr Duration kPulseInterval = std::chrono::seconds(1);
constexpr const char* kWords =
    "this follower's release is older than 0.5.0, which its source no longer feeds. Upgrade it: it keeps "
    "serving its data meanwhile, and then goes on by delta";

// The frames are spelt out, since they must stay as those releases read them.
// With no heartbeat the follower counts as offline, and with a source that is in step it looks for no other.
constexpr Bytes kIdlePulse("\x0c\0\0\0\0\0", 6);
// For 0.3.0 and 0.4.0, whose frames begin with these two bits.
constexpr Bytes kLongerIdlePulse("\xcc\0\0\0\0\0\0\0\0\0", 10);
constexpr char kLongerHello = '\xc0';

Message welcome() {
  std::string bytes = "\x02\x01";
  // It logs "following NAME at ADDRESS".
  put_sized(bytes, "nothing, until it is upgraded,");
  return std::make_shared<const std::string>(std::move(bytes));
}

Message refusal() {
  std::string bytes = "\x01";
  put_varint(bytes, static_cast<uint64_t>(Code::kInvalid));
  put_sized(bytes, kWords);
  return std::make_shared<const std::string>(std::move(bytes) + '\0');  // and no position
}

// A Hello begins with its kind, its protocol and its run, which is 0 in an inquiry.
uint64_t run_in(Bytes hello) try {
  ByteReader reader(hello);
  reader.fixed<uint16_t>();
  return reader.varint();
} catch (const Error&) {
  return 0;
}

}  // namespace

void OutdatedCallers::accept(std::unique_ptr<Link> link, bool may_stay) {
  const Instant now = context_.now();
  if (now >= next_warning_) {
    next_warning_ = now + context_.tuning.report_interval;
    spdlog::warn("refused the node at {}, with the token {}: its release is older than 0.5.0, so upgrade it",
                 link->peer_address(), printable(link->peer().name));
  }
  const uint64_t serial = next_serial_++;
  const Caller& caller = callers_[serial] = {std::move(link), now + context_.tuning.drop_limit};
  caller.link->start({.received = [this, serial](const Message& message) { answer(serial, *message); },
                      .closed = [this, serial](const Error& /*why*/) { callers_.erase(serial); }});
  if (!may_stay) refuse(serial);
}

void OutdatedCallers::answer(uint64_t serial, Bytes hello) {
  Caller& caller = callers_.at(serial);
  if (caller.pulse) return;
  if (const uint64_t run = run_in(hello); told_.erase(run) == 0) {
    if (told_.size() == kMostKnownFollowers) told_.clear();
    if (run != 0) told_.insert(run);
    return refuse(serial);
  }
  caller.pulse =
      std::make_shared<const std::string>(hello.starts_with(kLongerHello) ? kLongerIdlePulse : kIdlePulse);
  caller.until = context_.now() + kIdleTime;
  caller.link->send(welcome());
  caller.link->send(caller.pulse);
}

void OutdatedCallers::refuse(uint64_t serial) { callers_.extract(serial).mapped().link->send(refusal()); }

void OutdatedCallers::tick() {
  const Instant now = context_.now();
  if (now < next_pulse_) return;
  next_pulse_ = now + kPulseInterval;
  for (auto next = callers_.begin(); next != callers_.end();) {
    const auto& [serial, caller] = *next++;
    if (now >= caller.until) {
      refuse(serial);
    } else if (caller.pulse) {
      send_unless_stalled(*caller.link, caller.pulse);
    }
  }
}

}  // namespace tidemark
