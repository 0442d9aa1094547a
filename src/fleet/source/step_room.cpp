#include "fleet/source/step_room.h"

#include <spdlog/spdlog.h>

#include "replica/node_files.h"

namespace tidemark {
namespace {

constexpr uint64_t kFilesInBudget = 16;

}  // namespace

void StepRoom::write(std::vector<Message> frames, std::move_only_function<void(std::optional<Extent>)> done) {
  std::string joined;
  for (const Message& frame : frames) put_sized(joined, *frame);
  write_bytes(std::move(joined), std::move(done));
}

void StepRoom::write_bytes(std::string joined, std::move_only_function<void(std::optional<Extent>)> done) {
  // Files grow with what is kept, so that steps which have gone never take much more than those that stay.
  const uint64_t file_bytes = std::max<uint64_t>(disk_bytes() / 4, context_.tuning.ring_bytes);
  if (segments_.empty() || segments_.back()->bytes >= std::min(file_bytes, budget_ / kFilesInBudget)) {
    const Path path =
        context_.directory / kSpoolDirectory / fmt::format("{:016x}", context_.environment.random.next());
    segments_.push_back(
        std::make_shared<Segment>(std::make_shared<SpoolFile>(context_.environment.disk, path)));
  }
  const std::shared_ptr<Segment> segment = segments_.back();
  segment->bytes += joined.size();
  context_.offload(
      context_.workers,
      [file = segment->file, joined = std::move(joined)] {
        const std::optional<uint64_t> offset = file->append(joined);
        if (!offset) fail(Code::kIo, "the disk does not take them");
        return Extent{.offset = *offset, .size = joined.size(), .checksum = crc32c(joined)};
      },
      [this, segment, done = std::move(done)](std::expected<Extent, Error> extent) mutable {
        if (!extent) {
          next_write_ = context_.now() + context_.tuning.ring_keep;
          return done(std::nullopt);
        }
        extent->segment = segment;
        done(std::move(*extent));
      });
}

void StepRoom::read(const Extent& extent, std::move_only_function<void(std::vector<Message>)> done) const {
  context_.offload(
      context_.workers,
      [file = extent.segment->file, offset = extent.offset, size = extent.size, checksum = extent.checksum] {
        std::vector<Message> frames;
        if (!file) return frames;
        const std::string joined = file->read(offset, size);
        if (crc32c(joined) != checksum) fail(Code::kIo, "their file is damaged");
        for (ByteReader reader(joined); !reader.done();)
          frames.push_back(std::make_shared<const std::string>(reader.sized()));
        return frames;
      },
      [done = std::move(done)](std::expected<std::vector<Message>, Error> frames) mutable {
        if (!frames)
          spdlog::warn("steps in a temporary file cannot be read, so their changes travel again: {}",
                       frames.error().what());
        done(std::move(frames).value_or(std::vector<Message>()));
      });
}

bool StepRoom::admits(uint64_t bytes) {
  if (context_.now() < next_write_) return false;
  if (disk_bytes() + bytes <= budget_) return true;
  wanted_ = std::max(wanted_, bytes);
  return false;
}

void StepRoom::fit_into(uint64_t budget) {
  const uint64_t wanted = std::exchange(wanted_, 0);
  const uint64_t most = wanted <= budget ? budget - wanted : budget;
  for (const auto& segment : segments_) {
    if (segment.use_count() == 1) drop(*segment);
  }
  for (const auto& segment : segments_) {
    if (disk_bytes() > most) drop(*segment);
  }
  std::erase_if(segments_, [](const auto& segment) { return !segment->file; });
  // With no file it is not asked again, and the disk may fill meanwhile.
  budget_ = segments_.empty() && wanted == 0 ? 0 : budget;
}

void StepRoom::drop(Segment& segment) const {
  // Removing a large file can take seconds.
  if (segment.file) context_.workers.post([file = std::exchange(segment.file, nullptr)] {});
  segment.bytes = 0;
}

uint64_t StepRoom::disk_bytes() const {
  uint64_t bytes = 0;
  for (const auto& segment : segments_) bytes += segment->bytes;
  return bytes;
}

}  // namespace tidemark
