#include "bench/committer.h"

#include <sys/prctl.h>

#include "bench/clock.h"

namespace tidemark::bench {
namespace {

constexpr size_t kWindowCommits = 16'384;
constexpr size_t kWindowBytes = size_t{32} << 20;
constexpr size_t kBurstBytes = size_t{256} << 10;
// Little enough for the sockets' buffers, so that no write to a frozen primary blocks.
constexpr size_t kFollowingWindowBytes = size_t{256} << 10;
constexpr double kLongestWait = 0.005;
constexpr double kCommitPatience = 120;

}  // namespace

Committer::Committer(Endpoint primary, Feed& feed, Ledger& ledger, Timeline& timeline, bool resend)
    : primary_(std::move(primary)),
      feed_(feed),
      cursor_(feed),
      ledger_(ledger),
      timeline_(timeline),
      resend_(resend),
      client_(primary_.connect()) {}

uint64_t Committer::load() {
  const uint64_t bytes = run(kFlatOut, kEndless);
  steps_ = 0;
  take_latencies();
  return bytes;
}

void Committer::assume_loaded(uint64_t steps) {
  const auto version = static_cast<uint64_t>(client_.call({"VERSION"}).at(0).integer);
  ledger_.begin_at(version);
  while (const auto commit = cursor_.next()) ledger_.acknowledge(commit->ticket, version);
  for (; steps_ < steps; ++steps_) ledger_.acknowledge(cursor_.next()->ticket, version);
  timeline_.acknowledge(version, now());
}

void Committer::resume(uint64_t steps, const std::vector<Feed::Fold>& folds) {
  feed_.resume(steps, folds);
  steps_ = steps;
  timeline_.acknowledge(static_cast<uint64_t>(client_.call({"VERSION"}).at(0).integer), now());
}

void Committer::fold(uint64_t steps) {
  feed_.fold_until(steps_ + steps);
  run(kFlatOut, kEndless);
  steps_ = feed_.folds().back().end;
  take_latencies();
}

void Committer::start(double per_second, uint64_t commits) {
  stop();
  run_ = std::async(std::launch::async, [=, this] { return run(per_second, commits); });
}

void Committer::finish() {
  if (run_.valid()) run_.get();
}

void Committer::stop() {
  stopping_ = true;
  finish();
  stopping_ = false;
}

bool Committer::running() const {
  return run_.valid() && run_.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
}

void Committer::await_those_due() const {
  await(kCommitPatience, [this, present = now()] { return answered_due_ >= present || !running(); }, 1e-3);
}

uint64_t Committer::run(double per_second, uint64_t commits) {
  prctl(PR_SET_TIMERSLACK, 1000);  // the default of 50 µs would count as the primary's latency
  const double start = last_progress_ = now();
  uint64_t sent = 0;
  uint64_t payload_bytes = 0;
  const auto due = [&] { return per_second > 0 ? start + static_cast<double>(sent) / per_second : now(); };
  const auto may_send = [&] {
    return sent < commits && !stopping_ && in_flight_.size() < kWindowCommits &&
           in_flight_bytes_ <
               (finder_ != nullptr && may_meet_a_freeze_ ? kFollowingWindowBytes : kWindowBytes);
  };
  while (may_send() || !in_flight_.empty()) {
    for (size_t burst = 0; burst < kBurstBytes && may_send(); ++sent) {
      const double time = due();
      if (time > now()) break;
      auto commit = cursor_.next();
      if (!commit) {
        commits = sent;
        break;
      }
      client_.send_encoded(commit->request);
      burst += commit->request.size();
      in_flight_bytes_ += commit->request.size();
      payload_bytes += commit->payload_bytes;
      in_flight_.push_back({std::move(*commit), time});
    }
    if (may_send() || !in_flight_.empty()) {
      exchange(may_send() ? std::clamp(due() - now(), 0.0, kLongestWait) : kLongestWait);
    }
  }
  return payload_bytes;
}

void Committer::exchange(double wait_limit) {
  if (in_flight_.empty()) last_progress_ = now();
  try {
    if (finder_ != nullptr && finder_->endpoint().address != primary_.address)
      fail(Code::kReadOnly, "{} is no longer the primary", primary_.name);
    for (; client_.wait_for_reply(as_duration(wait_limit)) && !in_flight_.empty(); wait_limit = 0) {
      receive_acknowledgement();
    }
  } catch (const Error& error) {
    if (!resend_) throw;
    reconnect(error);
  }
  if (now() > last_progress_ + 1) check_();
  if (now() > last_progress_ + kCommitPatience) {
    fail(Code::kTimeout, "{} has acknowledged no commit for {} s", primary_.name, kCommitPatience);
  }
}

void Committer::receive_acknowledgement() {
  const Reply reply = client_.receive();
  reply.throw_if_error();
  const auto version = static_cast<uint64_t>(reply.integer);
  const InFlight& oldest = in_flight_.front();
  last_progress_ = now();
  ledger_.acknowledge(oldest.commit.ticket, version);
  timeline_.acknowledge(version, last_progress_);
  latencies_.add(last_progress_ - oldest.due);
  answered_due_ = oldest.due;
  ++steps_;
  in_flight_bytes_ -= oldest.commit.request.size();
  in_flight_.pop_front();
}

void Committer::reconnect(const Error& cause) {
  const bool connected = await(kCommitPatience, [&] {
    check_();
    try {
      if (finder_ != nullptr) primary_ = finder_->endpoint();
      client_ = primary_.connect();
      return true;
    } catch (const Error&) {
      return false;
    }
  });
  if (!connected) throw Error(cause);
  for (const InFlight& unanswered : in_flight_) client_.send_encoded(unanswered.commit.request);
}

}  // namespace tidemark::bench
