#include "fleet/source/body_target.h"

#include <spdlog/spdlog.h>

#include "transfer/spilled_tree.h"

namespace tidemark {

BodyTarget::BodyTarget(const FleetContext& context, const Sealed& sealed)
    : context_(context),
      position_(sealed.position),
      snapshot_(sealed.snapshot),
      tree_(TargetTree::of(snapshot_)),
      next_spill_(context.now() + context.tuning.in_step_lag) {}

void BodyTarget::begin_spill(const Path& directory, uint64_t most_bytes) {
  spilling_ = true;
  context_.offload(
      context_.workers,
      [&disk = context_.environment.disk, snapshot = snapshot_, most_bytes,
       path = directory / fmt::format("{:016x}", context_.environment.random.next())] {
        disk.make_directory(path.parent_path());
        auto file = disk.open(path, Open::kCreate);
        disk.remove(path);
        return spill(*snapshot, std::move(file), most_bytes);
      },
      [weak = weak_from_this()](std::expected<SpilledTree, Error> spilled) {
        const auto self = weak.lock();
        if (!self) return;
        self->spilling_ = false;
        if (!spilled) {
          self->next_spill_ = self->context_.now() + self->context_.tuning.drop_limit;
          return spdlog::info("a transfer of version {} keeps its old pages in memory: {}",
                              self->position_.version(), spilled.error().what());
        }
        self->snapshot_.reset();
        self->tree_ = std::move(spilled->tree);
        self->spilled_bytes_ = spilled->file_bytes;
      });
}

}  // namespace tidemark
