#include "fleet/uplink/mend_answer.h"

#include "fleet/source/encoding.h"

namespace tidemark {

// For the executor of steps alone, which keeps the chunks in order.
struct MendAnswer::Delta {
  std::optional<Position> target;  // until it is sent
  std::optional<Encoder> encoder;  // until it is done or has failed

  std::optional<MendReply> next(uint64_t serial, Replica& replica) {
    std::optional<Encoder> running = std::exchange(encoder, std::nullopt);
    if (!running) return std::nullopt;
    MendReply reply{serial, std::exchange(target, std::nullopt), pack(next_chunk(*running, replica).raw)};
    if (!running->done()) encoder = std::move(running);
    return reply;
  }
};

void MendAnswer::take(MendRequest request, Link& link) {
  if (const SealedPtr newest = request.floors ? context_.replica.newest() : nullptr) {
    delta_ = std::make_shared<Delta>(newest->position, Encoder(newest->snapshot, std::move(*request.floors),
                                                               {.bytes = context_.tuning.chunk_bytes}));
  }
  if (!delta_) return link.send(encode_frame(MendReply{request.serial}));
  context_.offload(
      context_.steps,
      [this, delta = delta_, serial = request.serial] { return delta->next(serial, context_.replica); },
      [this, delta = delta_, serial = request.serial, &link](auto reply) {
        if (delta != delta_ || (reply && !*reply)) return;
        link.send(encode_frame(reply ? std::move(**reply) : MendReply{serial}));
      });
}

}  // namespace tidemark
