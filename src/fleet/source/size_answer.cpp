// Tells a follower with little free disk how much a long body will take, while little of it has travelled.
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

}  // namespace tidemark
