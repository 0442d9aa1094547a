#include "store/room.h"

namespace tidemark {
namespace {

constexpr Duration kAnswerStands = std::chrono::seconds(5);
constexpr uint64_t kFewSegments = 16;

}  // namespace

std::optional<uint64_t> Room::file_system_bytes() {
  const std::optional<uint64_t> bytes = environment_.disk.free_bytes(directory_);
  const Instant now = environment_.clock.now();
  const bool silent = !bytes && now >= answer_stands_until_.load();
  needs_ballast_ = silent;
  if (!bytes) return silent ? ballast_.free_bytes() : answer_.load();
  answer_ = *bytes;
  answer_stands_until_ = now + kAnswerStands;
  return bytes;
}

uint64_t Room::measure() {
  const LogOffset end = log_.end();
  const uint64_t spare = file_.space().spare_bytes();
  const uint64_t outside = room_in(file_system_bytes());
  full_at_ = end + outside + spare;
  little_outside_ = outside < kFewSegments * file_.layout().segment_bytes();
  return now().bytes;
}

void Room::keep_ballast(uint64_t unsaved_pages, bool write_failed) {
  if (!needs_ballast_) return ballast_.drop();
  const StoreRoom room = now();
  ballast_.hold(2 * room.reserve(StoreRoom::Use::kDeletes) + unsaved_pages * room.page_bytes, write_failed);
  measure();
}

void Room::note_change(uint64_t added, uint64_t dropped) {
  if (dropped > added && now().is_much(dropped - added)) freed_much_at_ = environment_.clock.now();
}

StoreRoom Room::now() const {
  const LogOffset full_at = full_at_;
  return {.bytes = full_at - std::min(full_at, log_.end()),
          .page_bytes = file_.geometry().page_size,
          .segment_bytes = file_.layout().segment_bytes(),
          .file_bytes = file_.space().file_bytes(),
          .saved_pages = file_.saved_pages(),
          .saved_bytes = file_.saved_bytes(),
          .waste = waste_};
}

}  // namespace tidemark
