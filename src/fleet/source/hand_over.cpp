#include "fleet/source/hand_over.h"

#include <spdlog/spdlog.h>

#include "base/printable.h"

namespace tidemark {
namespace {

constexpr Duration kPoll = std::chrono::milliseconds(5);
constexpr size_t kMostNamesLogged = 10;

bool takes_data(NodeState state) {
  return state == NodeState::kInStep || state == NodeState::kCatchingUp || state == NodeState::kLoading ||
         state == NodeState::kOffline;
}

void log_outcome(Version version, size_t holders, HandOver::Lacking lacking) {
  const size_t count = lacking.size();
  lacking.resize(std::min(count, kMostNamesLogged));
  for (std::string& name : lacking) name = printable(name);
  const std::string names =
      fmt::format("{}{}", fmt::join(lacking, ", "), count > lacking.size() ? ", ..." : "");
  if (holders == 0) {
    spdlog::warn(
        "could not hand over the last version, {}: {}. A promotion may lose acknowledged commits; start this "
        "primary again and let a follower catch up first",
        version, count == 0 ? "no follower is connected" : "it has not reached " + names);
  } else if (count > 0) {
    spdlog::warn("handed the last version, {}, to {} followers, but not to {}: {}", version, holders, count,
                 names);
  } else {
    spdlog::info("handed the last version, {}, to all {} connected followers", version, holders);
  }
}

}  // namespace

HandOver::HandOver(const FleetContext& context, Source& source, std::move_only_function<void(Lacking)> done)
    : context_(context),
      source_(source),
      deadline_(context.now() + context.tuning.hand_over_limit),
      done_(std::move(done)) {
  context.loop.post([this] { check(); });
}

void HandOver::check() {
  // Read each time: commits that were under way still take versions.
  const Version version = context_.replica.status().label.version;
  // The next usual seal may come after the deadline.
  if (std::exchange(sealed_, version) != version)
    context_.replica.seal_current([](const auto& /*sealed*/) {});
  source_.lift_paces();

  size_t holders = 0;
  Lacking lacking;
  bool any_near = false;
  bool any_taking = false;
  for (const FollowerRow& row : source_.roster().rows()) {
    if (row.version == version) {
      holders += row.slice.empty() ? 1 : 0;
    } else if (row.state != NodeState::kAbsent) {
      lacking.push_back(row.name);
      any_taking = any_taking || takes_data(row.state);
      any_near =
          any_near || (takes_data(row.state) && from_millis(row.lag_ms) < context_.tuning.hand_over_limit);
    }
  }
  // A ship that is hours behind delays a stop only while nobody else has the version.
  if ((holders == 0 ? any_taking : any_near) && context_.now() < deadline_)
    return context_.loop.post_after(kPoll, [this] { check(); });
  log_outcome(version, holders, lacking);
  done_(std::move(lacking));
}

}  // namespace tidemark
