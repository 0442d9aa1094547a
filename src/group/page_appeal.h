// A primary whose term cannot open, because an entry changes a damaged page, serves no follower. It still
// takes the call of one at a time, only to ask it for that page.
#pragma once

#include "fleet/source/root.h"
#include "group/core.h"

namespace tidemark::group {

class PageAppeal {
 public:
  PageAppeal(Core& core, Root& root) : core_(core), root_(root) {}

  // Takes the link, which has not been started, if that follower may be of use.
  void offer(std::unique_ptr<Link>& link);
  [[nodiscard]] bool has_helper() const { return link_ != nullptr; }
  // The replies go to the mender.
  void ask(const RepairRequest& request);
  void tick(bool leads);

 private:
  void receive(const Message& message);

  Core& core_;
  Root& root_;
  bool wanted_ = false;
  std::unique_ptr<Link> link_;
  size_t answers_left_ = 0;
  Instant answered_;
  Instant next_pulse_;
};

}  // namespace tidemark::group
