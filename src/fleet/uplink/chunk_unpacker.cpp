#include "fleet/uplink/chunk_unpacker.h"

#include "transfer/chunk.h"

namespace tidemark {

namespace {

// One thread rebuilds, and it is slower than one that unpacks.
constexpr size_t kMostUnpacking = 2;

}  // namespace

ChunkUnpacker::ChunkUnpacker(const FleetContext& context, Follower& follower,
                             std::function<void(Outcome, uint64_t)> finished)
    : context_(context), follower_(follower), finished_(std::move(finished)) {}

void ChunkUnpacker::add(Arrival arrival) {
  const bool ready = !arrival.step.empty();
  queue_.emplace_back(std::make_shared<Item>(Item{std::move(arrival), ready}));
  advance();
}

void ChunkUnpacker::clear() {
  for (const auto& item : queue_) raw_bytes_ -= item->raw_bytes;
  queue_.clear();
  started_ = 0;
  ++generation_;
  advance();
}

void ChunkUnpacker::when_idle(Task task) {
  waiting_.push_back(std::move(task));
  advance();
}

void ChunkUnpacker::advance() {
  while (started_ < queue_.size() && unpacking_ < kMostUnpacking &&
         raw_bytes_ < context_.tuning.window_bytes) {
    if (const auto& item = queue_[started_++]; !item->unpacked) unpack_item(item);
  }
  while (!queue_.empty() && queue_.front()->unpacked) {
    const std::shared_ptr<Item> item = queue_.front();
    if (item->error) {
      if (handed_over_ > 0) return;
      clear();
      if (item->error->code() == Code::kIo)
        return finished_({Verdict::kSkipped, item->error->what()}, item->arrival.mark);
      ++garbled_;
      return finished_({.verdict = Verdict::kBadBody, .reason = item->error->what(), .garbled = true},
                       item->arrival.mark);
    }
    queue_.pop_front();
    if (started_ > 0) --started_;
    hand_over(*item);
  }
  if (!idle()) return;
  for (Task& task : std::exchange(waiting_, {})) context_.loop.post(std::move(task));
}

void ChunkUnpacker::unpack_item(const std::shared_ptr<Item>& item) {
  ++unpacking_;
  context_.offload(
      context_.workers,
      [chunk = *item->arrival.chunk] {
        std::string packed = chunk.read();
        return ArrivedChunk{unpack(packed), std::move(packed)};
      },
      [this, item, generation = generation_](std::expected<ArrivedChunk, Error> chunk) {
        --unpacking_;
        if (generation == generation_) {
          item->unpacked = true;
          if (chunk) {
            raw_bytes_ += item->raw_bytes = chunk->raw.size();
            item->chunk = std::move(*chunk);
          } else {
            item->error = chunk.error();
          }
        }
        advance();
      });
}

void ChunkUnpacker::hand_over(Item& item) {
  Arrival& arrival = item.arrival;
  ++handed_over_;
  auto done = [this, size = item.raw_bytes, mark = arrival.mark, generation = generation_](Outcome outcome) {
    context_.loop.post([=, this, outcome = std::move(outcome)]() mutable {
      --handed_over_;
      raw_bytes_ -= size;
      if (generation == generation_) finished_(std::move(outcome), mark);
      advance();
    });
  };
  if (!arrival.step.empty())
    return follower_.receive_step(
        {std::move(arrival.offer), std::move(arrival.step), arrival.shows_base, std::move(arrival.patches)},
        std::move(done));
  follower_.receive(std::move(arrival.offer), arrival.index, std::move(item.chunk), std::move(done));
}

}  // namespace tidemark
