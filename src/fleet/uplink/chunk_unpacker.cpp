#include "fleet/uplink/chunk_unpacker.h"

#include "transfer/chunk.h"

namespace tidemark {

namespace {

// One thread rebuilds, and it is slower than one that unpacks.
constexpr size_t kMostUnpacking = 2;

void decode_frames(ChunkUnpacker::Arrival& arrival) {
  const std::vector<Message> frames = std::exchange(arrival.frames, {});
  arrival.step = std::get<Step>(decode_frame(*frames.back())).chunks;
  if (frames.size() > 1) arrival.patches = std::get<StepPatches>(decode_frame(*frames.front())).patches;
}

}  // namespace

ChunkUnpacker::ChunkUnpacker(const FleetContext& context, Follower& follower,
                             std::function<void(Outcome, uint64_t)> finished,
                             std::function<void(uint64_t)> set_aside)
    : context_(context),
      follower_(follower),
      finished_(std::move(finished)),
      set_aside_(std::move(set_aside)) {}

void ChunkUnpacker::add(Arrival arrival) {
  const bool ready = !arrival.step.empty();
  Item& item = *queue_.emplace_back(std::make_shared<Item>(Item{std::move(arrival), ready}));
  for (const Message& frame : item.arrival.frames) item.frame_bytes += frame->size();
  advance();
}

void ChunkUnpacker::clear() {
  for (const auto& item : queue_) raw_bytes_ -= item->raw_bytes;
  queue_.clear();
  started_ = aside_ = 0;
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
    if (const auto& item = queue_[started_++]; !item->unpacked)
      item->frame_bytes > 0 ? fetch_frames(item) : unpack_item(item);
  }
  set_frames_aside();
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
    if (aside_ > 0) --aside_;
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

void ChunkUnpacker::fetch_frames(const std::shared_ptr<Item>& item) {
  raw_bytes_ += item->raw_bytes = item->frame_bytes;
  if (!item->filed) {
    item->unpacked = true;
    return decode_frames(item->arrival);
  }
  ++unpacking_;
  file_.read(*item->filed, [this, item](std::vector<Message> frames) {
    --unpacking_;
    item->filed.reset();
    item->unpacked = true;
    if (frames.empty()) item->error.emplace(Code::kIo, "steps that waited in a file cannot be read");
    item->arrival.frames = std::move(frames);
    if (!item->error) decode_frames(item->arrival);
    advance();
  });
}

void ChunkUnpacker::set_frames_aside() {
  if (file_.in_use()) file_.fit_into(UINT64_MAX);
  for (; aside_ < queue_.size(); ++aside_) {
    const auto& item = queue_[aside_];
    if (item->frame_bytes == 0) continue;
    if (aside_ >= started_ && !item->filed) return file_frames(item);
    set_aside_(item->arrival.mark);
  }
}

void ChunkUnpacker::file_frames(const std::shared_ptr<Item>& item) {
  if (filing_ || file_.disk_bytes() + item->frame_bytes > most_file_bytes_) return;
  filing_ = true;
  file_.write(item->arrival.frames, [this, item](std::optional<StepRoom::Extent> extent) {
    filing_ = false;
    if (!extent) most_file_bytes_ = 0;
    if (extent && !item->unpacked) {
      item->filed = std::move(extent);
      item->arrival.frames.clear();
    }
    // Until this call ends, it keeps the file from being removed.
    context_.loop.post([this] { advance(); });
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
