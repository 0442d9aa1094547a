#include "fleet/source/body.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>

#include "fleet/source/encoding.h"

namespace tidemark {

namespace {

// The best effort is some thirty times slower, and the target is held meanwhile.
constexpr uint64_t kMostBestChunks = 64;

}  // namespace

// Made on first use, never synced, and removed by its last user. Workers append while the loop reads.
class Body::SpoolFile {
 public:
  SpoolFile(Disk& disk, Path path) : disk_(disk), path_(std::move(path)) {}
  SpoolFile(const SpoolFile&) = delete;
  ~SpoolFile() {
    try {
      if (file_) disk_.remove(path_);
    } catch (const Error& error) {
      spdlog::warn("a spool file stays until the next start: {}", error.what());
    }
  }

  // The offset, or nothing if the disk will not take it.
  std::optional<uint64_t> append(Bytes bytes) try {
    std::unique_lock lock(mutex_);
    if (!file_) {
      disk_.make_directory(path_.parent_path());
      file_ = disk_.open(path_, Open::kCreate);
    }
    const uint64_t offset = std::exchange(size_, size_ + bytes.size());
    lock.unlock();
    file_->write(offset, bytes);
    return offset;
  } catch (const Error&) {
    return std::nullopt;
  }
  bool used() {
    const std::scoped_lock lock(mutex_);
    return file_ != nullptr;
  }
  // After an append has succeeded.
  File& file() { return *file_; }

 private:
  Disk& disk_;
  const Path path_;
  std::mutex mutex_;
  std::unique_ptr<File> file_;
  uint64_t size_ = 0;
};

Body::Body(const FleetContext& context, SpoolSpace& space, const Path& spool_directory,
           const SealedPtr& target, Floors floors, std::function<void()> changed)
    : context_(context),
      space_(space),
      id_(context.environment.random.next() | 1U),
      target_(target->position),
      floors_(std::move(floors)),
      started_(context.now()),
      changed_(std::move(changed)),
      encoder_(std::make_shared<Encoder>(target->snapshot, floors_,
                                         ChunkLimits{.bytes = context.tuning.chunk_bytes})),
      file_(std::make_shared<SpoolFile>(context.environment.disk,
                                        spool_directory / fmt::format("{:016x}", id_))),
      last_seated_(started_) {}

Body::~Body() { drop_spool(); }

void Body::drop_spool() {
  while (!parts_.empty()) drop_first_part();
  unordered_.clear();
  // Removing a large file can take seconds.
  if (file_ && file_->used()) context_.workers.post([file = std::move(file_)] {});
}

void Body::start(Effort effort, bool brief) {
  effort_ = effort;
  const auto let_go = [&loop = context_.loop, weak = weak_from_this()] {
    loop.post([weak] {
      const auto body = weak.lock();
      if (body && body->encoder_) body->abandon("its version holds too many old pages");
    });
  };
  hold_ = context_.replica.hold(target_.version(), let_go, brief);
  advance();
}

bool Body::can_start_at(uint64_t chunk) const {
  return !failed_ && (part(chunk) != nullptr || (!complete_ && chunk == first_ + parts_.size()));
}

std::optional<Instant> Body::unused_since() const {
  return seats_.empty() ? std::optional(last_seated_) : std::nullopt;
}

const Body::Part* Body::part(uint64_t chunk) const {
  return chunk >= first_ && chunk - first_ < parts_.size() ? &parts_[chunk - first_] : nullptr;
}

std::string Body::read(const Part& part, uint64_t from, size_t size) {
  if (part.memory) return part.memory->substr(from, size);
  // The loop must not wait for the disk, so what comes next is fetched ahead.
  if (from == 0) file_->file().prefetch(part.offset + part.size, 2 * part.size);
  std::string bytes(size, '\0');
  if (file_->file().read(part.offset + from, bytes) != size) fail(Code::kIo, "its spool file is cut short");
  return bytes;
}

Body::SeatPtr Body::take_seat(uint64_t follower, uint64_t first_chunk) {
  return seats_.emplace_back(
      std::make_shared<Seat>(Seat{.follower = follower, .needed = first_chunk, .taken = context_.now()}));
}

void Body::pass(const SeatPtr& seat, uint64_t chunk) {
  const Part* passed = part(chunk);
  if (passed == nullptr) return;
  seat->needed = chunk + 1;
  seat->bytes_applied += passed->size;
  last_seated_ = context_.now();
  if (passed->last) seats_.remove(seat);
  advance();
}

void Body::forget_absent(uint64_t follower) {
  seats_.remove_if([&](const SeatPtr& seat) { return seat->left && seat->follower == follower; });
}

void Body::evict_seats(bool waiting) {
  const FleetTuning& tuning = context_.tuning;
  const Instant now = context_.now();
  const bool starving = stalled() && std::ranges::any_of(seats_, [&](const SeatPtr& seat) {
                          return !seat->left && part(seat->needed) == nullptr;
                        });
  seats_.remove_if([&](const SeatPtr& seat) {
    const Duration seated = now - seat->taken;
    const bool slow = seated > tuning.drop_limit &&
                      static_cast<double>(seat->bytes_applied) <
                          static_cast<double>(tuning.min_bytes_per_second) * to_seconds(seated);
    const bool gone = seat->left && now - *seat->left > (starving ? tuning.drop_limit : tuning.spool_keep);
    seat->evicted = gone || (slow && (waiting || starving) && part(seat->needed) != nullptr);
    return seat->evicted;
  });
}

bool Body::stalled() const { return cramped() && stored_bytes_ >= context_.tuning.window_bytes; }

void Body::advance(bool tick) {
  if (cramped()) drop_passed_parts();
  const uint64_t unready = encoded_ - first_ - parts_.size();
  if (space_.yielding && !tick) return;
  if (!encoder_ || walking_ || stalled() || unready > context_.tuning.workers) return;
  walking_ = true;
  // The other half are left to pack.
  const SpareThreads threads{&context_.workers, space_.yielding ? 0 : context_.tuning.workers / 2};
  context_.offload(
      context_.workers,
      [&replica = context_.replica, encoder = encoder_, threads] {
        Chunk chunk = next_chunk(*encoder, replica, threads);
        return std::pair(std::move(chunk), static_cast<uint32_t>(encoder->progress() * 1000));
      },
      [weak = weak_from_this()](std::expected<std::pair<Chunk, uint32_t>, Error> walked) {
        const auto body = weak.lock();
        if (!body || body->failed_) return;
        body->walking_ = false;
        if (!walked) return body->abandon(walked.error().what());
        body->pack_chunk(std::move(walked->first), walked->second);
        body->advance();
      });
}

void Body::pack_chunk(Chunk chunk, uint32_t permille) {
  if (chunk.last) {
    encoder_.reset();
    hold_.reset();
  }
  // Every link is idle at first, which says nothing about its speed.
  const bool hurried = std::exchange(hurried_, false) && encoded_ > 2 * uint64_t{context_.tuning.workers} + 2;
  if (encoded_ == kMostBestChunks) effort_ = Effort::kNormal;
  const Effort effort = !hurried ? effort_ : effort_ == Effort::kBest ? Effort::kNormal : Effort::kFast;
  const bool in_memory = encoded_ < 2 && space_.memory_bytes < context_.tuning.ring_bytes;
  context_.offload(
      context_.workers,
      [chunk = std::move(chunk), permille, effort, file = in_memory ? nullptr : file_] {
        std::string packed = pack(chunk.raw, effort);
        Part part{.size = packed.size(), .permille = permille, .last = chunk.last};
        if (const auto offset = file ? file->append(packed) : std::nullopt) {
          part.offset = *offset;
        } else {
          part.memory = std::make_shared<const std::string>(std::move(packed));
        }
        return part;
      },
      [weak = weak_from_this(), index = encoded_++, in_memory](std::expected<Part, Error> part) {
        const auto body = weak.lock();
        if (!body || body->failed_) return;
        if (!part) return body->abandon(part.error().what());
        if (!in_memory) body->disk_full_ = part->memory != nullptr;
        body->store_part(index, std::move(*part));
      });
}

void Body::store_part(uint64_t chunk, Part part) {
  unordered_.emplace(chunk, std::move(part));
  while (auto next = unordered_.extract(first_ + parts_.size())) {
    Part& stored = parts_.emplace_back(std::move(next.mapped()));
    stored.bytes_before = std::exchange(ready_bytes_, ready_bytes_ + stored.size);
    stored_bytes_ += stored.size;
    space_.bytes += stored.size;
    if (stored.memory) space_.memory_bytes += stored.size;
    complete_ = stored.last;
  }
  if (complete_) {
    spdlog::debug("encoded version {} from floor {}: {} bytes in {} ms", target_.version(), floors_.lowest(),
                  ready_bytes_, to_millis(context_.now() - started_));
  }
  advance();
  changed_();
}

void Body::drop_passed_parts() {
  if (seats_.empty()) return;
  const uint64_t needed = (*std::ranges::min_element(seats_, {}, &Seat::needed))->needed;
  while (first_ < needed && !parts_.empty()) {
    try {
      if (const Part& part = parts_.front(); !part.memory) file_->file().discard(part.offset, part.size);
    } catch (const Error& error) {
      spdlog::debug("part of a spool stays on disk for now: {}", error.what());
    }
    drop_first_part();
  }
}

void Body::drop_first_part() {
  const Part& part = parts_.front();
  stored_bytes_ -= part.size;
  space_.bytes -= part.size;
  if (part.memory) space_.memory_bytes -= part.size;
  parts_.pop_front();
  ++first_;
}

void Body::abandon(std::string_view why) {
  if (failed_) return;
  spdlog::warn("gave up a transfer of version {}, and its followers will ask again: {}", target_.version(),
               why);
  failed_ = true;
  encoder_.reset();
  hold_.reset();
  drop_spool();
  context_.loop.post([changed = changed_] { changed(); });
}

}  // namespace tidemark
