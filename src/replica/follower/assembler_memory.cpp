// An Assembler keeps a delta in a BodyInMemory for as long as all goes well, and otherwise stages its chunks.
#include <ranges>

#include "replica/follower/assembler.h"
#include "replica/stored_history.h"

namespace tidemark {
namespace {

// A body in memory also keeps its packed chunks, outside the cache, and a restart rebuilds from them.
constexpr uint64_t kCacheBytesPerPackedByte = 32;

}  // namespace

// They are staged when the follower next asks for data, so that its start is not held up.
void Assembler::resume_received() {
  auto received = read_received_chunks(disk_, options_.directory);
  if (!received) return;
  if (body_ || received->packed.empty() || refusal_of(received->offer))
    return remove_received_chunks(disk_, options_.directory);
  body_ = std::make_unique<Body>(std::make_shared<const Offer>(received->offer), received->packed.size());
  body_->must_stage = body_->has_file = true;
  for (std::string& packed : received->packed) body_->waiting.push_back({.packed = std::move(packed)});
}

// The commits that follow need memory too, while a checkpoint saves these pages.
bool Assembler::fits_in_memory(const Body& body) const {
  if (!options_.tuning.deltas_in_memory || body.staged || body.must_stage || body.offer->base.none())
    return false;
  uint64_t packed_bytes = body.in_memory ? body.in_memory->packed_bytes() : 0;
  for (const ArrivedChunk& chunk : body.waiting) {
    if (chunk.packed.empty()) return false;
    packed_bytes += chunk.packed.size();
  }
  const uint64_t page_size = store_.geometry().page_size;
  const uint64_t room = store_.memory_for_a_change();
  return body.pages * page_size <= std::min(room, (room + store_.stats().unsaved_bytes) / 3 * 2) &&
         packed_bytes <= options_.store.cache_bytes / kCacheBytesPerPackedByte &&
         room_for_logged_transfer(2 * packed_bytes, (body.pages + kReservedPages) * page_size) <=
             store_.room_bytes();
}

bool Assembler::build_in_memory(Body& body, uint64_t unsaved_bytes) try {
  if (!fits_in_memory(body)) return false;
  const OfferPtr offer = body.offer;
  body.has_file = true;
  if (!body.in_memory)
    body.in_memory = std::make_unique<BodyInMemory>(disk_, options_.directory, store_, *offer);
  for (; !body.waiting.empty(); body.waiting.pop_front())
    body.in_memory->apply(body.waiting.front().raw, body.waiting.front().packed);
  if (!body.complete) {
    body.in_memory->save(unsaved_bytes);
    return true;
  }

  const uint64_t restore_id = restore_ids_(offer->target);
  body.in_memory->finish(
      [&](const LoggedChunks& chunks) { return step_for(offer->target, chunks, restore_id); },
      label_for(key_, offer->target, restore_id));
  remove_file(body);
  reach(*offer, restore_id);
  return true;
} catch (const Error&) {
  return false;
}

void Assembler::leave_memory(Body& body) {
  body.must_stage = body.must_stage || body.has_file;
  const auto built = std::move(body.in_memory);
  if (!built) return;
  for (std::string& packed : built->take_chunks() | std::views::reverse)
    body.waiting.push_front({.packed = std::move(packed)});
}

void Assembler::remove_file(Body& body) {
  if (std::exchange(body.has_file, false)) remove_received_chunks(disk_, options_.directory);
}

}  // namespace tidemark
