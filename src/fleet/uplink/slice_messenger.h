// The holder of a slice exchanges no definitions with its source. If one of its own followers shows it a
// later one, it takes that follower's position to the source by an Inquiry, until its own data goes by it.
#pragma once

#include "fleet/uplink/inquiry.h"

namespace tidemark {

class SliceMessenger {
 public:
  explicit SliceMessenger(const FleetContext& context) : context_(context) {}

  void hear_of(const Position& position) {
    if (is_news(position) && (!news_ || supersedes(position.slice, news_->slice))) news_ = position;
  }

  void tell(const std::string& source) {
    if (!news_ || context_.now() < next_ || !is_news(*news_)) return;
    next_ = context_.now() + context_.tuning.drop_limit;
    inquiry_.emplace(context_, source, news_, [](const Inquiry::Reply& /*reply*/) {});
  }

 private:
  [[nodiscard]] bool is_news(const Position& position) const {
    const SealedPtr own = context_.replica.newest();
    return own && supersedes(position.slice, own->position.slice);
  }

  const FleetContext& context_;
  std::optional<Position> news_;
  Instant next_;
  std::optional<Inquiry> inquiry_;
};

}  // namespace tidemark
