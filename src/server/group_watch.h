// What clients must be told unasked about a group: that its primary is another.
#pragma once

#include <functional>
#include <string>

#include "io/executor.h"
#include "node/node.h"

namespace tidemark::server {

// Other members may name a primary that has stepped down until they have missed it for a while.
constexpr Duration kTimeToLearnOfDemotion = std::chrono::seconds(2);

struct PrimaryChange {
  std::string group;
  std::string from;  // client addresses; the first is empty if no primary was known
  std::string to;
};

// Looks at a member from a thread of its own, and calls `changed` there. If this member has just stepped down
// and knows no successor yet, `to` is empty.
class GroupWatch {
 public:
  GroupWatch(Node& node, std::function<void(const PrimaryChange&)> changed);
  ~GroupWatch() { thread_->stop(); }

 private:
  void look();

  Node& node_;
  std::function<void(const PrimaryChange&)> changed_;
  std::string primary_;
  uint64_t demotions_ = node_.demotions();
  std::unique_ptr<Executor> thread_ = system_scheduler().make_executor("group watch", 1);
};

}  // namespace tidemark::server
