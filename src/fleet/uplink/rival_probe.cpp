#include "fleet/uplink/rival_probe.h"

#include <algorithm>

namespace tidemark {
namespace {

constexpr size_t kMostVisitsAtOnce = 4;

}  // namespace

RivalProbe::RivalProbe(const FleetContext& context, const std::vector<std::string>& addresses, Pauses pauses,
                       Found found)
    : context_(context), pauses_(pauses), found_(std::move(found)), posts_(addresses.size()) {
  for (size_t index = 0; index < addresses.size(); ++index) posts_[index].address = addresses[index];
}

void RivalProbe::tick(std::string_view except) {
  const Instant now = context_.now();
  for (Post& post : posts_) {
    std::erase_if(post.visits,
                  [&](const auto& each) { return now - each.first > context_.tuning.drop_limit; });
    if (now >= post.due && post.address != except) visit(post);
  }
}

void RivalProbe::look_again(Duration within) {
  for (Post& post : posts_) {
    post.due = std::min(post.due, context_.now() + within);
    post.pause = {};
  }
}

void RivalProbe::visit(Post& post) {
  post.pause = std::min(std::max(2 * post.pause, 2 * context_.tuning.redial), pauses_.unanswered);
  post.due = context_.now() + context_.jittered(post.pause);
  // Visits overlap, since a dial to a machine that is off hangs on after it is back. The oldest is kept, in
  // case the link is just very slow.
  if (post.visits.size() == kMostVisitsAtOnce) post.visits.erase(std::next(post.visits.begin()));
  const auto visit = post.visits.emplace(post.visits.end(), context_.now(), nullptr);
  const SealedPtr newest = context_.replica.newest();
  visit->second = std::make_unique<Inquiry>(context_, post.address,
                                            newest ? std::optional(newest->position) : std::nullopt,
                                            [this, &post, visit](const Inquiry::Reply& reply) {
                                              post.visits.erase(visit);
                                              if (!reply) return;
                                              post.due = context_.now() + context_.jittered(pauses_.answered);
                                              post.pause = {};
                                              found_(post.address, *reply);
                                            });
}

}  // namespace tidemark
