#include "group/copy_out.h"

#include "fleet/source/encoding.h"

namespace tidemark::group {

struct CopyOut::Work {
  SnapshotPtr snapshot;
  std::shared_ptr<void> hold;
  std::shared_ptr<std::atomic<bool>> let_go = std::make_shared<std::atomic<bool>>();
  std::optional<Encoder> encoder;
  std::optional<uint64_t> next_ids;

  decltype(CopyPiece::content) next(MemberEngine& engine, std::optional<Floors> floors, size_t bytes) {
    if (floors && snapshot)
      encoder.emplace(std::exchange(snapshot, nullptr), std::move(*floors), ChunkLimits{.bytes = bytes});
    if (encoder && !encoder->done()) return CopyPages{pack(next_chunk(*encoder, engine).raw, Effort::kFast)};
    if (!next_ids) {
      encoder.reset();
      hold.reset();
      // It saves every id up to the copy's version.
      engine.store().checkpoint();
    }
    SavedIdRecord saved = engine.store().saved_ids(next_ids.value_or(0));
    next_ids = saved.next;
    return CopyIds{std::move(saved.record), saved.complete_since, saved.last};
  }
};

std::shared_ptr<CopyOut::Copy> CopyOut::begin(uint64_t id) {
  const SealedPtr sealed = core_.engine.newest();
  const auto index = sealed ? core_.log.index_of(sealed->position.version()) : std::nullopt;
  if (!index) fail(Code::kLoading, "the primary has no version to send yet");
  auto work = std::make_shared<Work>(sealed->snapshot);
  work->hold = core_.engine.hold(sealed->position.version(), [flag = work->let_go] { *flag = true; }, true);
  const CopyStart start{sealed->position, sealed->snapshot->label().restore_id, core_.log.base_at(*index)};
  return std::make_shared<Copy>(id, core_.context.now(), std::move(work), CopyPiece{id, 0, start});
}

void CopyOut::take(const Contact& from, CopyRequest request) {
  const auto send = [&core = core_, address = from.fleet_address](CopyPiece piece) {
    core.send(address, std::move(piece), Route::kSide);
  };
  const auto found = copies_.find(from.id);
  std::shared_ptr<Copy> copy =
      found != copies_.end() && found->second->id == request.copy ? found->second : nullptr;
  try {
    if (!copy && request.piece != 0) fail(Code::kExpired, "the primary has given that copy up");
    if (!copy) copy = copies_[from.id] = begin(request.copy);
  } catch (const Error& error) {
    return send({request.copy, request.piece, CopyFailure{error.what()}});
  }
  copy->asked = core_.context.now();
  if (!copy->last || request.piece < copy->last->piece) return;
  if (request.piece == copy->last->piece) return send(*copy->last);

  copy->last.reset();
  const FleetContext& fleet = core_.context.fleet;
  fleet.offload(
      fleet.workers,
      [work = copy->work, &engine = core_.engine, floors = std::move(request.floors),
       bytes = core_.context.tuning.piece_bytes]() mutable {
        return work->next(engine, std::move(floors), bytes);
      },
      [wanted = std::weak_ptr(copy), piece = request.piece, send](auto content) {
        const auto same = wanted.lock();
        if (!same) return;
        same->last = {same->id, piece, content ? std::move(*content) : CopyFailure{content.error().what()}};
        send(*same->last);
      });
}

void CopyOut::tick() {
  std::erase_if(copies_, [&](const auto& each) {
    return *each.second->work->let_go ||
           core_.context.now() - each.second->asked > 4 * core_.context.tuning.patience;
  });
}

}  // namespace tidemark::group
