// An Assembler keeps a delta in a BodyInMemory for as long as all goes well, and otherwise stages its chunks.
#include <ranges>

#include "replica/follower/assembler.h"
#include "replica/stored_history.h"
#include "store/directory.h"
#include "transfer/body_file.h"

namespace tidemark {
namespace {

// One that outgrows the memory is built twice. So where other cores can help to stage it, a body is not begun
// in memory if its start promises that. Changes crowd into a few ranges, so the start may promise too much.
constexpr uint64_t kMostOverestimate = 4;

// A body in memory also keeps its packed chunks, outside the cache, and a restart rebuilds from them. One
// that outgrows this is built twice, so a machine with memory to spare allows more:
// journal/the-fleets-tails.md.
uint64_t most_packed_bytes(const ReplicaOptions& options) {
  const uint64_t cache = options.store.cache_bytes;
  return cache / (options.tuning.machine_memory_bytes >= 2 * cache ? 16 : 32);
}

struct ReceivedChunks {
  Offer offer;
  std::vector<std::string> packed;
};

// Releases up to 0.3.0 kept such a delta's chunks in a file of their own.
std::optional<ReceivedChunks> take_received_chunks(Disk& disk, const Path& directory) {
  std::optional<ReceivedChunks> received;
  try {
    if (!disk.exists(directory / kReceivedFile)) return std::nullopt;
    const auto file = disk.open(directory / kReceivedFile, Open::kRead);
    disk.remove(directory / kReceivedFile);
    BodyFileReader reader(source_from(*file), BodyFileKind::kDelta);
    ByteReader header(reader.header());
    received.emplace(Offer::decode(header));
    while (auto chunk = reader.next()) received->packed.push_back(std::move(*chunk));
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it has no end mark, so reading always ends here
  }
  return received;
}

}  // namespace

// They are staged when the follower next asks for data, so that its start is not held up.
void Assembler::resume_received() {
  auto received = take_received_chunks(disk_, options_.directory);
  if (!received || body_ || received->packed.empty() || refusal_of(received->offer)) return;
  body_ = std::make_unique<Body>(std::make_shared<const Offer>(received->offer), received->packed.size());
  body_->must_stage = true;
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
  const uint64_t room = store_.space().memory_for_a_change();
  const uint64_t most = std::min(room, (room + store_.stats().unsaved_bytes) / 3 * 2);
  const uint64_t bytes = pages_in_memory(body.pages, body.patched) * page_size;
  const bool hopeless = bytes * 1000 / (body.permille + 1) > kMostOverestimate * most;
  return bytes <= most && (body.in_memory || threads_.count == 0 || !hopeless) &&
         packed_bytes <= most_packed_bytes(options_) &&
         room_for_logged_transfer(2 * packed_bytes, (body.pages + kReservedPages) * page_size) <=
             store_.space().room_bytes();
}

bool Assembler::build_in_memory(Body& body) try {
  if (!fits_in_memory(body)) return false;
  const OfferPtr offer = body.offer;
  if (!body.in_memory) body.in_memory = std::make_unique<BodyInMemory>(store_, *offer);
  for (; !body.waiting.empty(); body.waiting.pop_front())
    body.in_memory->apply(body.waiting.front().raw, body.waiting.front().packed);
  if (!body.complete) return true;

  const uint64_t restore_id = restore_ids_(offer->target);
  body.in_memory->finish(
      [&](const LoggedChunks& chunks) { return step_for(offer->target, chunks, restore_id); },
      label_for(keys_.database_key(), offer->target, restore_id, store_.current()->label()));
  reach(*offer, restore_id);
  return true;
} catch (const Error&) {
  return false;
}

void Assembler::leave_memory(Body& body) {
  const auto built = std::move(body.in_memory);
  if (!built) return;
  body.must_stage = true;
  for (std::string& packed : built->take_chunks() | std::views::reverse)
    body.waiting.push_front({.packed = std::move(packed)});
}

}  // namespace tidemark
