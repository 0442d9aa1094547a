#include "fleet/source/body_target.h"

#include <spdlog/spdlog.h>

#include "transfer/spilled_tree.h"

namespace tidemark {
namespace {

// A sync of the log waits for whatever the system is writing back, so a spill syncs each small write itself.
// Commits need its memory even more: journal/commits-during-a-catch-up.md.
bool has_time_to_sync(const FleetContext& context, Instant began, uint64_t written) {
  constexpr double kLeastBytesPerSecond = 100e6;
  constexpr uint64_t kMostHeldOverRoom = 5;
  const StoreStats store = context.replica.status().store;
  return store.held_memory_bytes <= kMostHeldOverRoom * store.room_for_unsaved_bytes &&
         static_cast<double>(written) >= kLeastBytesPerSecond * to_seconds(context.now() - began);
}

}  // namespace

BodyTarget::BodyTarget(const FleetContext& context, const Sealed& sealed)
    : context_(context),
      position_(sealed.position),
      snapshot_(sealed.snapshot),
      tree_(TargetTree::of(snapshot_)),
      next_spill_(context.now() + context.tuning.in_step_lag),
      unsaved_bytes_(context.replica.status().store.unsaved_bytes) {}

void BodyTarget::begin_measuring() {
  busy_ = true;
  context_.offload(
      context_.workers, [snapshot = snapshot_] { return spill_bytes(*snapshot); },
      [weak = weak_from_this()](const std::expected<uint64_t, Error>& size) {
        const auto self = weak.lock();
        if (!self) return;
        self->busy_ = false;
        self->size_ = size.value_or(UINT64_MAX);
      });
}

void BodyTarget::begin_spill(const Path& directory, const Account& account) {
  busy_ = true;
  file_ = std::make_shared<const Charge>(account, likely_size());
  context_.offload(
      context_.workers,
      [&context = context_, &disk = context_.environment.disk, snapshot = snapshot_, size = file_,
       path = directory / fmt::format("{:016x}", context_.environment.random.next())] {
        disk.make_directory(path.parent_path());
        auto file = disk.open(path, Open::kCreate);
        disk.remove(path);
        return spill(*snapshot, std::move(file), size->bytes(),
                     std::bind_front(has_time_to_sync, std::cref(context), context.now()));
      },
      [weak = weak_from_this()](std::expected<SpilledTree, Error> spilled) {
        const auto self = weak.lock();
        if (!self) return;
        self->busy_ = false;
        if (!spilled) {
          self->file_.reset();
          self->next_spill_ = self->context_.now() + self->context_.tuning.drop_limit;
          return spdlog::info("a transfer of version {} keeps its old pages in memory: {}",
                              self->position_.version(), spilled.error().what());
        }
        self->snapshot_.reset();
        self->tree_ = std::move(spilled->tree);
      });
}

}  // namespace tidemark
