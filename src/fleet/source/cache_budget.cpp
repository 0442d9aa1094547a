#include "fleet/source/cache_budget.h"

namespace tidemark {
namespace {

constexpr uint64_t kLeastDiskBudget = uint64_t{64} << 20;

uint64_t what_is_left(uint64_t of, uint64_t taken) { return of - std::min(of, taken); }

}  // namespace

// The lanes take one and a half times this, and the rest is for packing.
uint64_t CacheBudget::memory_for_chunks() const {
  return what_is_left(context_.tuning.memory_bytes, input_bytes()) / 2;
}

uint64_t CacheBudget::memory_left() const {
  return what_is_left(context_.tuning.memory_bytes, chunks.bytes() + packing.bytes() + input_bytes());
}

// The ring always stays, or followers that are in step would need bodies too.
uint64_t CacheBudget::memory_for_steps() const {
  const FleetTuning& tuning = context_.tuning;
  const uint64_t useful =
      std::max(std::min(tuning.backlog_bytes, 4 * tuning.ring_bytes), tuning.backlog_bytes / 8);
  return std::max<uint64_t>(tuning.ring_bytes, std::min(useful, memory_left() / 2));
}

uint64_t CacheBudget::memory_for_each_chain() const {
  return std::min<uint64_t>(context_.tuning.ring_bytes, memory_for_steps() / chains.bytes());
}

uint64_t CacheBudget::memory_for_patches() const {
  const FleetTuning& tuning = context_.tuning;
  const uint64_t left = what_is_left(memory_left(), steps.bytes());
  return std::max<uint64_t>(tuning.ring_bytes, std::min<uint64_t>(tuning.backlog_bytes / 2, left));
}

uint64_t CacheBudget::step_file_bytes() const {
  uint64_t bytes = 0;
  for (const StepRoom& files : files_) bytes += files.disk_bytes();
  return bytes;
}

// Steps that outgrow the data are of no use, since even a snapshot is smaller.
void CacheBudget::trim_files() {
  if (std::ranges::any_of(files_, &StepRoom::in_use)) {
    const uint64_t most =
        chosen_ != 0 ? std::min(chosen_ / 2, what_is_left(chosen_, body_file_bytes() + spills.bytes()))
                     : std::max(kLeastDiskBudget, context_.replica.status().store.used_bytes);
    uint64_t left = std::min(most, context_.replica.measure_room().spools / 2);
    for (StepRoom& files : files_) {
      files.fit_into(left);
      left = what_is_left(left, files.disk_bytes());
    }
  }
  context_.replica.room().note_spools(body_file_bytes() + step_file_bytes());
}

// The disk's share shrinks as pages wait for a checkpoint, and as a body's own target keeps old ones. A body
// that must then give chunks back is cut short. So bodies take all of it only if that lets their targets go.
// Once one has been cut all the same, long ones hold their targets and take none.
void CacheBudget::review(const Demand& demand) {
  const uint64_t of_steps = step_file_bytes();
  context_.replica.room().note_spools(body_file_bytes() + of_steps);
  spare_ = what_is_left(context_.replica.measure_room().spools, of_steps);
  uint64_t lasting = demand.was_cut && demand.whole_bytes > spare_ / 4 ? 0 : spare_;
  if (lasting != 0 && demand.whole_bytes > spare_)
    lasting = (spare_ - std::min(spare_, context_.replica.status().store.room_for_unsaved_bytes) / 2) / 4 * 3;
  most_ = chosen_ != 0 ? chosen_ : std::max(kLeastDiskBudget, demand.tree_bytes);
  // Spills go before chunks, since commits may wait for them.
  const uint64_t before = chosen_ != 0 ? of_steps + spills.bytes() + demand.next_spill_bytes : 0;
  for_bodies_ = std::min(lasting, what_is_left(most_, before));
}

bool CacheBudget::files_take(uint64_t bytes) const {
  return body_file_bytes() + packing.bytes() + bytes <= (chosen_ != 0 ? for_bodies_ : spare_);
}

uint64_t CacheBudget::left_for_spills() const {
  return what_is_left(std::min(spare_, most_), spills.bytes());
}

bool CacheBudget::takes_spill(uint64_t bytes) const {
  return chosen_ == 0 || body_file_bytes() + packing_for_files.bytes() + spills.bytes() + bytes <= chosen_;
}

}  // namespace tidemark
