#include "group/refill_out.h"

#include <spdlog/spdlog.h>

#include "fleet/source/encoding.h"

namespace tidemark::group {
namespace {

constexpr unsigned kMostInARow = 3;

std::vector<RefillStart::Logged> logged_after(const GroupLog& log, Index index) {
  std::vector<RefillStart::Logged> logged;
  while (index < log.last()) {
    const Entry& entry = *log.at(++index);
    if (entry.record.empty()) continue;
    if (logged.empty() || logged.back().epoch != entry.epoch) logged.push_back({entry.epoch});
    logged.back().version = entry.version;
  }
  return logged;
}

}  // namespace

struct RefillOut::Work {
  SnapshotPtr snapshot;
  std::shared_ptr<void> hold;
  std::shared_ptr<std::atomic<bool>> let_go = std::make_shared<std::atomic<bool>>();
  std::atomic<bool> needs_hold = true;
  std::optional<Encoder> encoder;
  std::optional<uint64_t> next_ids;

  decltype(RefillPiece::content) next(MemberEngine& engine, RefillRequest request, size_t bytes) {
    if (request.floors && snapshot)
      encoder.emplace(std::exchange(snapshot, nullptr), std::move(*request.floors),
                      ChunkLimits{.bytes = bytes});
    if (encoder) {
      RefillPages pages;
      while (!encoder->done() && pages.chunks.size() < std::min(request.chunks, kMostRefillChunks))
        pages.chunks.push_back(pack(next_chunk(*encoder, engine).raw, Effort::kFast));
      if (encoder->done()) {
        encoder.reset();
        hold.reset();
        needs_hold = false;
      }
      return pages;
    }
    // It saves every id up to the refill's version.
    if (!next_ids) engine.store().checkpoint();
    RefillIds ids;
    for (size_t taken = 0; !ids.last && taken < bytes;) {
      SavedIdRecord saved = engine.store().ids().saved(next_ids.value_or(0));
      next_ids = saved.next;
      ids.complete_since = saved.complete_since;
      ids.last = saved.last;
      taken += ids.records.emplace_back(std::move(saved.record)).size();
    }
    return ids;
  }
};

// The standby may have all that this member had shown when it asked, and the newest seal can be older than
// that.
void RefillOut::begin_if_sealed(Refill& refill) {
  const SealedPtr sealed = core_.engine.newest();
  if (refill.work || !sealed || sealed->position.version() < refill.least) return;
  const Version version = sealed->position.version();
  refill.work = std::make_shared<Work>();
  try {
    const auto index = core_.log.index_of(version);
    if (!index || core_.log.state().refilling) fail(Code::kLoading, "the primary has no version to send yet");
    refill.work->hold = core_.engine.hold(version, [flag = refill.work->let_go] { *flag = true; }, true);
    refill.work->snapshot = sealed->snapshot;
    refill.last = {refill.id, 0,
                   RefillStart{sealed->position, sealed->snapshot->label().restore_id,
                               core_.log.base_at(*index), logged_after(core_.log, *index)}};
  } catch (const Error& error) {
    refill.last = {refill.id, 0, RefillFailure{error.what()}};
  }
  core_.send(refill.address, *refill.last, Route::kSide);
}

void RefillOut::take(const Contact& from, RefillRequest request) {
  const auto send = [&core = core_, address = from.fleet_address](RefillPiece piece) {
    core.send(address, std::move(piece), Route::kSide);
  };
  const auto found = refills_.find(from.id);
  if (found == refills_.end() || found->second->id != request.refill) {
    if (request.piece != 0)
      return send({request.refill, request.piece, RefillFailure{std::string(kRefillGivenUp)}});
    // It needs another so soon because the log passed the last.
    const bool again = found != refills_.end() && found->second->has_its_pages();
    const unsigned count = again ? std::min(found->second->in_a_row + 1, kMostInARow) : 1;
    refills_[from.id] =
        std::make_shared<Refill>(request.refill, from.fleet_address,
                                 core_.engine.store().current()->version(), core_.context.now(), count);
    return begin_if_sealed(*refills_[from.id]);
  }
  const std::shared_ptr<Refill> refill = found->second;
  refill->asked = core_.context.now();
  if (!refill->last || request.piece < refill->last->piece) return;
  if (request.piece == refill->last->piece) return send(*refill->last);

  refill->last.reset();
  const FleetContext& fleet = core_.context.fleet;
  fleet.offload(
      fleet.workers,
      [work = refill->work, &engine = core_.engine, request,
       bytes = core_.context.tuning.piece_bytes]() mutable {
        return work->next(engine, std::move(request), bytes);
      },
      [wanted = std::weak_ptr(refill), piece = request.piece, send](auto content) {
        const auto same = wanted.lock();
        if (!same) return;
        if (!content) spdlog::warn("cannot send a member its copy: {}", content.error().what());
        same->last = {same->id, piece, content ? std::move(*content) : RefillFailure{content.error().what()}};
        send(*same->last);
      });
}

size_t RefillOut::kept_bytes() const {
  size_t times = 1;
  for (const auto& [id, refill] : refills_) times = std::max(times, size_t{2} << refill->in_a_row);
  return times * core_.context.tuning.kept_bytes;
}

void RefillOut::keep_entries_for(MemberId member) {
  const auto found = refills_.find(member);
  if (found != refills_.end() && found->second->has_its_pages()) found->second->asked = core_.context.now();
}

unsigned RefillOut::in_a_row(MemberId member) const {
  const auto found = refills_.find(member);
  return found == refills_.end() ? 0 : found->second->in_a_row;
}

void RefillOut::tick() {
  std::erase_if(refills_, [&](const auto& each) {
    const Refill& refill = *each.second;
    return (refill.work && *refill.work->let_go && refill.work->needs_hold) ||
           core_.context.now() - refill.asked > 4 * core_.context.tuning.patience;
  });
  for (const auto& [id, refill] : refills_) begin_if_sealed(*refill);
}

}  // namespace tidemark::group
