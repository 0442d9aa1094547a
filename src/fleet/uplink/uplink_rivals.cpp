// How an Uplink with several addresses comes to the latest history, though its source is content.
#include <spdlog/spdlog.h>

#include "fleet/uplink/uplink.h"

namespace tidemark {

void Uplink::note_history(const Position& position) {
  source_jump_ = std::max(source_jump_, position.lineage->latest_jump());
}

void Uplink::found_elsewhere(const std::string& address, const std::optional<Position>& position) {
  if (const SealedPtr newest = follower_.newest()) note_history(newest->position);
  if (!call_ || !position || position->lineage->latest_jump() <= source_jump_) return;
  spdlog::info("{} is on a later history than {}, so this follower moves", address, call_->address);
  take(Question{.evidence = {position->header}});
  finder_.follow({{address}});
  rival_probe_.look_again(context_.tuning.report_interval);
}

}  // namespace tidemark
