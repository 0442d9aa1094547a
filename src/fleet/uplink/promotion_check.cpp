#include "fleet/uplink/promotion_check.h"

namespace tidemark {

PromotionCheck::PromotionCheck(const FleetContext& context, Follower& follower,
                               std::vector<std::string> peers, Duration patience, Done<Version> done)
    : context_(context),
      follower_(follower),
      patience_(patience),
      done_(std::move(done)),
      known_(read_known_fleet(context.environment.disk, context.directory)),
      survey_(context.environment, context.tuning, context.network, context.loop,
              {follower.database_key(), context.id, context.name, known_, std::move(peers), patience},
              [this](Findings findings) { catch_up(std::move(findings)); }) {}

void PromotionCheck::catch_up(Findings findings) {
  findings_ = std::move(findings);
  catch_up_.emplace(context_, follower_, findings_, patience_, [this] { done_(conclude()); });
}

std::expected<Version, Error> PromotionCheck::conclude() try {
  // The new primary must know the followers that joined after this node last had the list.
  if (findings_.list.mark != known_.list.mark) {
    write_known_fleet(context_.environment.disk, context_.directory,
                      {.list = findings_.list,
                       .primaries = known_.primaries,
                       .primary_heard_unix_ms = known_.primary_heard_unix_ms});
  }
  const auto own = held_position(follower_);
  const Kept kept = own ? Kept{own->lineage, own->version()} : Kept();
  std::vector<std::string> losses = findings_.losses(kept);
  if (const auto shown = follower_.evidence(); shown && kept.loses(shown->point))
    losses.push_back(fmt::format("this node has itself shown version {}", shown->point.version));
  if (auto error = objection(kept, std::move(losses), findings_.gaps())) return std::unexpected(*error);
  return kept.version;
} catch (const Error& error) {
  return std::unexpected(error);
}

}  // namespace tidemark
