// A primary whose term cannot open, because an entry changes a damaged page, serves no follower. It still
// takes the call of one at a time, only to ask it for that page. It asks at once, so one that lacks the
// page soon makes way.
#pragma once

#include "fleet/source/root.h"
#include "group/core.h"

namespace tidemark::group {

class PageAppeal {
 public:
  PageAppeal(Core& core, Root& root) : core_(core), root_(root) {}

  // Takes the link, which has not been started, if that follower may be of use.
  void offer(std::unique_ptr<Link>& link);
  void tick(bool leads);

 private:
  void ask_next();
  void graft();
  void receive(const Message& message);

  Core& core_;
  Root& root_;
  bool wanted_ = false;
  std::unique_ptr<Link> link_;
  std::vector<Damage> pages_;  // that it has yet to answer for, the last first
  std::vector<std::string> chunks_;
  size_t bytes_ = 0;
  Instant answered_;
  Instant next_pulse_;
};

}  // namespace tidemark::group
