#include "fleet/uplink/inquiry.h"

namespace tidemark {

Inquiry::Inquiry(const FleetContext& context, std::string address, std::optional<SignedHeader> evidence,
                 std::move_only_function<void(Reply)> done)
    : context_(context),
      evidence_(evidence),
      done_(std::move(done)),
      // A node of 0.1.0 takes the caller for a follower. With this approach it answers, and does not
      // redirect.
      call_(Call::dial(context, std::move(address), Approach::kPromoting, *this)) {}

void Inquiry::opened(Call& call) {
  Hello hello{.follower = {.row = {.name = context_.name}}, .approach = call.approach};
  if (evidence_) hello.question.evidence.push_back(*evidence_);
  call.send(hello);
}

void Inquiry::received(Call& /*call*/, Frame& frame, const Message& /*message*/) {
  if (std::holds_alternative<Refusal>(frame)) return end(std::nullopt);
  auto* answer = std::get_if<Answer>(&frame);
  if (answer == nullptr) return;
  if (answer->position && !answer->position->authentic(context_.replica.database_key())) {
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
