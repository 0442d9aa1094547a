#include "store/store_space.h"

#include "store/store_core.h"

namespace tidemark {

DiskFacts StoreSpace::disk_facts() const {
  return {.file_system = core_.room.file_system_bytes(),
          .write_failed = core_.write_found_disk_full(),
          .free_segments = core_.file.space().spare_bytes(),
          .unsaved = core_.checkpointer.unsaved_bytes(),
          .unsaved_stored = bytes_to_store(core_.tip.unsaved_pages()),
          .reserve = core_.room.now().reserve(StoreRoom::Use::kAdds)};
}

uint64_t StoreSpace::room_wanted() const {
  const bool stuck = core_.health.is_full(Health::Writer::kPages);
  return std::max(core_.committer.room_wanted(), stuck ? bytes_to_store(core_.tip.unsaved_pages()) : 0);
}

Instant StoreSpace::freed_much_at() const { return core_.room.freed_much_at(); }

uint64_t StoreSpace::memory_for_a_change() const { return core_.checkpointer.memory_for_a_change(); }

uint64_t StoreSpace::bytes_to_store(uint64_t pages) const { return pages * core_.file.usual_record_bytes(); }

BytesByVersion StoreSpace::held_disk_by_version() const {
  BytesByVersion held = core_.tip.lifetimes().held_segments_by_version();
  for (auto& [version, amount] : held) amount *= core_.file.layout().segment_bytes();
  return held;
}

std::vector<HeldSpan> StoreSpace::held_spans() const try {
  std::map<Segment, uint64_t> sizes = core_.file.space().measure_retired();
  std::map<std::pair<Version, Version>, uint64_t> bytes;
  const auto lock = core_.tip.lock();
  core_.tip.collect();
  core_.tip.lifetimes().visit_held_segments(
      [&](Segment segment, Version oldest, Version newest) { bytes[{oldest, newest}] += sizes[segment]; });
  std::vector<HeldSpan> spans;
  spans.reserve(bytes.size());
  for (const auto& [versions, size] : bytes) spans.push_back({versions.first, versions.second, size});
  return spans;
} catch (const Error&) {
  return {};  // No hold should end on a guess.
}

}  // namespace tidemark
