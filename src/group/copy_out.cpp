#include "group/copy_out.h"

#include <spdlog/spdlog.h>

#include "fleet/source/encoding.h"

namespace tidemark::group {
namespace {

constexpr unsigned kMostInARow = 3;

std::vector<CopyStart::Logged> logged_after(const GroupLog& log, Index index) {
  std::vector<CopyStart::Logged> logged;
  while (index < log.last()) {
    const Entry& entry = *log.at(++index);
    if (entry.record.empty()) continue;
    if (logged.empty() || logged.back().epoch != entry.epoch) logged.push_back({entry.epoch});
    logged.back().version = entry.version;
  }
  return logged;
}

}  // namespace

struct CopyOut::Work {
  SnapshotPtr snapshot;
  std::shared_ptr<void> hold;
  std::shared_ptr<std::atomic<bool>> let_go = std::make_shared<std::atomic<bool>>();
  std::atomic<bool> needs_hold = true;
  std::optional<Encoder> encoder;
  std::optional<uint64_t> next_ids;

  decltype(CopyPiece::content) next(MemberEngine& engine, CopyRequest request, size_t bytes) {
    if (request.floors && snapshot)
      encoder.emplace(std::exchange(snapshot, nullptr), std::move(*request.floors),
                      ChunkLimits{.bytes = bytes});
    if (encoder) {
      CopyPages pages;
      while (!encoder->done() && pages.chunks.size() < std::min(request.chunks, kMostCopyChunks))
        pages.chunks.push_back(pack(next_chunk(*encoder, engine).raw, Effort::kFast));
      if (encoder->done()) {
        encoder.reset();
        hold.reset();
        needs_hold = false;
      }
      return pages;
    }
    // It saves every id up to the copy's version.
    if (!next_ids) engine.store().checkpoint();
    CopyIds ids;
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
void CopyOut::begin_if_sealed(Copy& copy) {
  const SealedPtr sealed = core_.engine.newest();
  if (copy.work || !sealed || sealed->position.version() < copy.least) return;
  const Version version = sealed->position.version();
  copy.work = std::make_shared<Work>();
  try {
    const auto index = core_.log.index_of(version);
    if (!index || core_.log.state().copying) fail(Code::kLoading, "the primary has no version to send yet");
    copy.work->hold = core_.engine.hold(version, [flag = copy.work->let_go] { *flag = true; }, true);
    copy.work->snapshot = sealed->snapshot;
    copy.last = {copy.id, 0,
                 CopyStart{sealed->position, sealed->snapshot->label().restore_id, core_.log.base_at(*index),
                           logged_after(core_.log, *index)}};
  } catch (const Error& error) {
    copy.last = {copy.id, 0, CopyFailure{error.what()}};
  }
  core_.send(copy.address, *copy.last, Route::kSide);
}

void CopyOut::take(const Contact& from, CopyRequest request) {
  const auto send = [&core = core_, address = from.fleet_address](CopyPiece piece) {
    core.send(address, std::move(piece), Route::kSide);
  };
  const auto found = copies_.find(from.id);
  if (found == copies_.end() || found->second->id != request.copy) {
    if (request.piece != 0)
      return send({request.copy, request.piece, CopyFailure{std::string(kCopyGivenUp)}});
    // It needs another so soon because the log passed the last.
    const bool again = found != copies_.end() && found->second->has_its_pages();
    const unsigned count = again ? std::min(found->second->in_a_row + 1, kMostInARow) : 1;
    copies_[from.id] =
        std::make_shared<Copy>(request.copy, from.fleet_address, core_.engine.store().current()->version(),
                               core_.context.now(), count);
    return begin_if_sealed(*copies_[from.id]);
  }
  const std::shared_ptr<Copy> copy = found->second;
  copy->asked = core_.context.now();
  if (!copy->last || request.piece < copy->last->piece) return;
  if (request.piece == copy->last->piece) return send(*copy->last);

  copy->last.reset();
  const FleetContext& fleet = core_.context.fleet;
  fleet.offload(
      fleet.workers,
      [work = copy->work, &engine = core_.engine, request,
       bytes = core_.context.tuning.piece_bytes]() mutable {
        return work->next(engine, std::move(request), bytes);
      },
      [wanted = std::weak_ptr(copy), piece = request.piece, send](auto content) {
        const auto same = wanted.lock();
        if (!same) return;
        if (!content) spdlog::warn("cannot send a member its copy: {}", content.error().what());
        same->last = {same->id, piece, content ? std::move(*content) : CopyFailure{content.error().what()}};
        send(*same->last);
      });
}

size_t CopyOut::kept_bytes() const {
  size_t times = 1;
  for (const auto& [id, copy] : copies_) times = std::max(times, size_t{2} << copy->in_a_row);
  return times * core_.context.tuning.kept_bytes;
}

void CopyOut::keep_entries_for(MemberId member) {
  const auto found = copies_.find(member);
  if (found != copies_.end() && found->second->has_its_pages()) found->second->asked = core_.context.now();
}

unsigned CopyOut::in_a_row(MemberId member) const {
  const auto found = copies_.find(member);
  return found == copies_.end() ? 0 : found->second->in_a_row;
}

void CopyOut::tick() {
  std::erase_if(copies_, [&](const auto& each) {
    const Copy& copy = *each.second;
    return (copy.work && *copy.work->let_go && copy.work->needs_hold) ||
           core_.context.now() - copy.asked > 4 * core_.context.tuning.patience;
  });
  for (const auto& [id, copy] : copies_) begin_if_sealed(*copy);
}

}  // namespace tidemark::group
