#include "server/delay_report.h"

namespace tidemark::server {
namespace {

struct Explanation {
  std::string_view cause;
  std::string_view reason;
};

Explanation explain_catching_up(const Outlook& outlook) {
  const bool never = outlook.forecast == Forecast::kNever;
  switch (outlook.cause) {
    case Cause::kFollower:
      return {"follower",
              never ? "its disk or processor cannot keep up" : "its disk or processor is the limit"};
    case Cause::kLink:
      return {"link", never ? "its link cannot keep up" : "its link is the limit"};
    case Cause::kSource:
      return {"source", never ? "its source cannot keep up" : "its source is behind, or slow to send"};
    case Cause::kMaxRate:
      return {"max_rate", never ? "it cannot keep up at its --max-rate" : "its --max-rate is the limit"};
    case Cause::kBudget:
      return {"budget", never ? "it cannot keep up within its monthly budget"
                              : "its monthly budget has lengthened its pace"};
    case Cause::kUnknown:
      break;
  }
  return {"unknown", never ? "it cannot keep up" : "it is catching up"};
}

Explanation explain_delay(const FollowerRow& row) {
  if (row.revoked) return {"revoked", "its token is revoked, or its slice removed"};
  if (row.state == NodeState::kNoSpace) return {"no_space", "its disk is full"};
  if (row.state == NodeState::kFailed) return {"failed", "a write to its disk failed"};
  if (row.state == NodeState::kDiverged) return {"diverged", "it holds history that the primary lacks"};
  if (row.budget_spent) return {"budget", "its monthly budget is spent"};
  if (row.silent || row.state == NodeState::kAbsent) return {"no_contact", "it has not been heard from"};
  if (row.state == NodeState::kOffline) return {"no_primary", "it hears no working primary"};
  if (row.state == NodeState::kInStep) return {"none", ""};
  return explain_catching_up(row.outlook);
}

boost::json::object delay_json(const Explanation& explanation, const Outlook& outlook) {
  const bool timed = outlook.forecast == Forecast::kAbout || outlook.forecast == Forecast::kAtLeast;
  return {{"cause", explanation.cause},
          {"reason", explanation.reason},
          {"bytes_per_second", outlook.bytes_per_second},
          {"forecast", forecast_name(outlook.forecast)},
          {"time_left_ms", timed ? boost::json::value(outlook.time_left_ms) : nullptr},
          {"permille", outlook.permille},
          {"monthly_budget", outlook.monthly_budget}};
}

}  // namespace

boost::json::object describe_delay(const NodeStatus& node) {
  if (node.role != Role::kFollower) return delay_json({"none", ""}, {});
  if (node.state == NodeState::kLoading && node.source.empty())
    return delay_json({"no_primary", "it has no source"}, node.outlook);
  return describe_delay(
      FollowerRow{.state = node.state, .budget_spent = node.budget_spent, .outlook = node.outlook});
}

boost::json::object describe_delay(const FollowerRow& row) {
  Outlook outlook = row.outlook;
  outlook.time_left_ms -= std::min(outlook.time_left_ms, row.last_contact_ms);
  const bool late = row.state == NodeState::kCatchingUp || row.state == NodeState::kLoading;
  // One that reports through 0.5.0 gives no rate, but its source has one.
  if (late && outlook == Outlook()) outlook.bytes_per_second = row.link.bytes_per_second;
  if (!late || row.silent || row.revoked)
    outlook = {.permille = outlook.permille, .monthly_budget = outlook.monthly_budget};
  return delay_json(explain_delay(row), outlook);
}

}  // namespace tidemark::server
