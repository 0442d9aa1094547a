// How a request waits for a version, or for a change.
#include "base/attempt.h"
#include "server/connection.h"
#include "server/epochs.h"

namespace tidemark::server {
namespace {

using std::chrono::milliseconds;

// A wait is renewed this often, so that none outlives its client for long.
constexpr milliseconds kWaitSlice{1000};

Duration time_until(Instant deadline) {
  return std::max(deadline - std::chrono::steady_clock::now(), Duration::zero());
}

// A successor can be below a lost commit's version, or have given that number to another commit.
std::expected<Label, Error> held_to_epoch(std::expected<Label, Error> answer, Point wanted,
                                          Replica& replica) {
  if (!answer && answer.error().code() != Code::kTimeout) return answer;
  const SnapshotPtr view = answer ? nullptr : view_if_any(replica);
  const auto reached = attempt([&] {
    if (answer || view) require_reached(answer ? *answer : view->label(), wanted);
  });
  return reached || reached.error().code() == Code::kTimeout ? answer : std::unexpected(reached.error());
}

}  // namespace

void Connection::wait_for_version(Point wanted, milliseconds timeout, Done<Label> then) {
  wait_until(wanted, std::chrono::steady_clock::now() + timeout, std::move(then));
}

void Connection::wait_until(Point wanted, Instant deadline, Done<Label> then) {
  const Duration left = time_until(deadline);
  auto renew = [this, wanted, deadline, last = left <= kWaitSlice,
                then = std::move(then)](std::expected<Label, Error> label) mutable {
    if (auto refusal = refusal_if_demoted()) label = std::unexpected(std::move(*refusal));
    if (wanted.epoch != 0) label = held_to_epoch(std::move(label), wanted, context().node.replica());
    if (label || label.error().code() != Code::kTimeout || last || may_drop_peer()) {
      then(std::move(label));
    } else {
      wait_until(wanted, deadline, std::move(then));
    }
  };
  context().node.replica().wait_version(wanted.version, std::min<Duration>(left, kWaitSlice),
                                        resume_with<Label>(std::move(renew)));
}

void Connection::wait_for_changes(const ChangesRequest& request, Done<void> then) {
  user()->require_readable(request.query.range);
  const bool reached = context().node.replica().view()->version() >= request.query.since;
  if (reached && !request.block) return then({});
  const Instant deadline = std::chrono::steady_clock::now() + request.block.value_or(kDefaultChangesWait);
  if (reached) return watch_until(request.query, deadline, std::move(then));
  wait_until(
      {.version = request.query.since}, deadline,
      [this, request, deadline, then = std::move(then)](const std::expected<Label, Error>& label) mutable {
        if (!label) return then(std::unexpected(label.error()));
        if (!request.block) return then({});
        watch_until(request.query, deadline, std::move(then));
      });
}

void Connection::watch_until(const ChangesQuery& query, Instant deadline, Done<void> then) {
  const Duration left = time_until(deadline);
  auto renew = [this, query, deadline, last = left <= kWaitSlice,
                then = std::move(then)](const std::expected<bool, Error>& read_now) mutable {
    if (read_now.value_or(true) || last || may_drop_peer()) return then({});
    watch_until(query, deadline, std::move(then));
  };
  context().change_watch.add(query.since, query.range, std::min<Duration>(left, kWaitSlice),
                             resume_with<bool>(std::move(renew)));
}

}  // namespace tidemark::server
