// Tells a follower with little free disk how much a long body will take, while little of it has travelled,
// and whether the fleet can do without its old version.
#include "fleet/source/source.h"
#include "transfer/delta_size.h"

namespace tidemark {

// A slice's size would need its tree.
void Source::handle(Child& child, SizeRequest& request) {
  if (child.slice() != context_.replica.options().slice) return;
  const auto survey = std::make_shared<DeltaSurvey>(Floors(request.base));
  child.size_survey = size_surveyor_.add(
      {.head = [this] { return head(); },
       .part = [survey](const TargetTree& tree) { return survey->advance(tree); },
       .done =
           [&child, survey, base = request.base](const SealedPtr& surveyed) {
             if (!surveyed) return;
             send_unless_stalled(*child.link, encode_frame(SizeReply{base, survey->size().stored_bytes}));
           }});
}

// One copy is too few: it may be lost during the snapshot, or have damage that nobody has noticed yet. Only
// nodes that serve count, since those never erase.
void Source::tell_if_redundant(const Child& child) {
  const FollowerProgress& progress = child.follower.progress;
  if (child.follower.row.state != NodeState::kNoSpace || progress.vouched || progress.held.none() ||
      !child.link->speaks_0_6())
    return;
  const SealedPtr own = context_.replica.newest();
  if (!own || !own->position.includes(progress.held) || !context_.replica.status().ready) return;
  const auto has_it = [&](const auto& each) {
    const Child& other = each.second;
    const Point& held = other.follower.progress.held;
    return other.feed && !is_silent(other) && other.slice() == kWholeDatabase &&
           other.follower.progress.vouched && held.version >= progress.held.version &&
           own->position.includes(held);
  };
  const bool is_relay_in_step = context_.id != 0 && pulse_.follow_state == FollowState::kInStep;
  if (is_relay_in_step || std::ranges::any_of(children_, has_it))
    send_unless_stalled(*child.link, encode_frame(Redundant{progress.held}));
}

}  // namespace tidemark
