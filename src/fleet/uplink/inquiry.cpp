#include "fleet/uplink/inquiry.h"

namespace tidemark {

Hello inquiry_hello(std::string name, const std::optional<Position>& evidence, const Link& link) {
  Hello hello{.follower = {.row = {.name = std::move(name)}}, .approach = Approach::kPromoting};
  if (!evidence) return hello;
  hello.question.evidence.push_back(evidence->header);
  // A follower needs the lineage to learn of a jump. To a primary that mends itself, a base says more,
  // unless it is of a slice, whose definition may be news.
  if (!link.peer().is_primary || evidence->slice)
    hello.ask.want = Want{.base = evidence, .floors = Floors(evidence->version())};
  return hello;
}

Inquiry::Inquiry(const FleetContext& context, std::string address, std::optional<Position> evidence,
                 std::move_only_function<void(Reply)> done)
    : context_(context),
      evidence_(std::move(evidence)),
      done_(std::move(done)),
      call_(Call::dial(context, std::move(address), Approach::kPromoting, *this)) {}

void Inquiry::opened(Call& call) {
  Hello hello = inquiry_hello(context_.name, evidence_, *call.link);
  hello.revoked = summarize(context_.revoked);
  call.send(hello);
}

void Inquiry::received(Call& /*call*/, Frame& frame, const Message& /*message*/) {
  if (const auto* refusal = std::get_if<Refusal>(&frame)) {
    // A primary that is mending its log will serve soon, and must be shown the evidence again by then.
    if (refusal->code == Code::kLoading) fail(refusal->code, "it is not ready");
    // A rival that this call has fenced shows its version no other way. No follower is to move there.
    const bool rival = context_.id == 0 && refusal->code == Code::kFenced && refusal->position &&
                       refusal->position->authentic(context_.replica.keys());
    return end(rival ? refusal->position : std::nullopt);
  }
  if (const auto* revoked = std::get_if<Revoked>(&frame)) context_.take_revocations(revoked->list);
  auto* answer = std::get_if<Answer>(&frame);
  if (answer == nullptr) return;
  if (answer->position && !answer->position->authentic(context_.replica.keys())) {
    fail(Code::kCorrupt, "its version is not signed");
  }
  end(std::move(answer->position));
}

void Inquiry::closed(Call& /*call*/, const Error& error) { end(std::unexpected(error)); }

void Inquiry::end(Reply reply) {
  call_.reset();
  std::exchange(done_, nullptr)(std::move(reply));
}

}  // namespace tidemark
