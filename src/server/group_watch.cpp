#include "server/group_watch.h"

#include "status/node_status.h"

namespace tidemark::server {

constexpr Duration kInterval = std::chrono::milliseconds(20);

GroupWatch::GroupWatch(Node& node, std::function<void(const PrimaryChange&)> changed)
    : node_(node), changed_(std::move(changed)) {
  thread_->post([this] { look(); });
}

void GroupWatch::look() {
  const uint64_t demotions = node_.demotions();
  const bool demoted = std::exchange(demotions_, demotions) != demotions;
  const GroupStatus group = node_.status(false).group.value_or(GroupStatus{});
  const GroupRow* primary = group.working_primary();
  if (primary != nullptr && primary->client_address != primary_) {
    changed_({group.name, std::exchange(primary_, primary->client_address), primary->client_address});
  } else if (demoted) {
    changed_({.group = group.name});
  }
  thread_->post_after(kInterval, [this] { look(); });
}

}  // namespace tidemark::server
