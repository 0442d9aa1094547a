#include "node/running_members.h"

#include <fmt/ranges.h>

#include <atomic>
#include <set>

#include "base/printable.h"
#include "fleet/network.h"
#include "group/leave.h"

namespace tidemark {

void refuse_while_members_run(const FleetAccess& fleet, const ReplicaOptions& options,
                              const std::vector<std::string>& peers) {
  constexpr Duration kTimeToAnswer = std::chrono::seconds(5);
  const auto seats = group::addresses_of_seats(fleet.environment, options);
  if (!seats) return;
  std::set<std::string> addresses(seats->begin(), seats->end());
  addresses.insert(peers.begin(), peers.end());
  if (addresses.empty()) {
    fail(Code::kReadOnly,
         "it was a member, and no longer knows where the others are, whose commits would be abandoned. "
         "Nothing was restored. To rejoin them, just start it. To restore the whole group, stop every "
         "member, and give their fleet addresses in --peers");
  }
  const auto loop = fleet.scheduler.make_executor("fleet", 1);
  std::map<std::string, std::unique_ptr<Link>> links;
  std::vector<std::string> running;
  std::atomic<bool> finished = false;
  const auto settle = [&](const std::string& address, bool opened) {
    if (opened && links.at(address)->peer().is_primary) running.push_back(printable(address));
    links.erase(address);
    if (links.empty()) finished = true;
  };
  loop->post([&] {
    for (const std::string& address : addresses) {
      links[address] = fleet.network.dial(address, *loop);
      links[address]->start({.opened = [&] { settle(address, true); },
                             .closed = [&](const Error& /*why*/) { settle(address, false); }});
    }
  });
  loop->post_after(kTimeToAnswer, [&] { finished = true; });
  fleet.wait_until([&] { return finished.load(); });
  loop->stop();
  if (running.empty()) return;
  fail(Code::kReadOnly,
       "its group still has members running, at {}, whose commits would be abandoned. Nothing was restored. "
       "Stop every member first; see 'Restore from a backup' in the manual of groups",
       fmt::join(running, ", "));
}

}  // namespace tidemark
