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

bool lacks_the_last_keys(const Floors& floors) {
  const std::vector<KeyRange> lacking = floors.ranges_at(0);
  return !lacking.empty() && lacking.back().high.empty();
}

uint64_t bytes_of_pages(const RefillPiece& piece) {
  uint64_t bytes = 0;
  if (const auto* pages = std::get_if<RefillPages>(&piece.content)) {
    for (const std::string& chunk : pages->chunks) bytes += chunk.size();
  }
  return bytes;
}

}  // namespace

struct RefillOut::Work {
  SnapshotPtr snapshot;
  std::shared_ptr<void> hold;
  std::shared_ptr<std::atomic<bool>> let_go = std::make_shared<std::atomic<bool>>();
  std::atomic<bool> needs_hold = true;
  std::optional<Encoder> encoder;
  bool told_of_end = false;
  std::optional<uint64_t> next_ids;
  std::atomic<uint64_t> raw_bytes = 0;  // of the pages so far

  // With threads, it sends stored leaves, which they compress.
  decltype(RefillPiece::content) next(MemberEngine& engine, RefillRequest request, size_t bytes,
                                      std::optional<SpareThreads> threads) {
    if (request.floors && snapshot)
      encoder.emplace(std::exchange(snapshot, nullptr), std::move(*request.floors),
                      ChunkLimits{.bytes = bytes / kRefillChunksInAPiece});
    if (encoder) {
      RefillPages pages;
      encoder->send_stored_leaves(threads.has_value());
      while (!encoder->done() && pages.chunks.size() < std::min(request.chunks, kMostRefillChunks))
        pages.chunks.push_back(
            pack(next_chunk(*encoder, engine, threads.value_or(SpareThreads())).raw, Effort::kFast));
      raw_bytes = encoder->raw_bytes();
      if (encoder->done()) {
        encoder.reset();
        hold.reset();
        needs_hold = false;
      }
      return pages;
    }
    // The member takes entries from the first such piece on, so that one must not be long in coming.
    if (!std::exchange(told_of_end, true)) return RefillIds();
    // It saves every id up to the refill's version.
    if (!next_ids) engine.store().checkpoint();
    RefillIds ids;
    const size_t most = bytes / kRefillChunksInAPiece * std::clamp(request.chunks, 1U, kRefillChunksInAPiece);
    for (size_t taken = 0; !ids.last && taken < most;) {
      SavedIdRecord saved = engine.store().ids().saved(next_ids.value_or(0), request.lacking);
      next_ids = saved.next;
      ids.complete_since = saved.complete_since;
      ids.last = saved.last;
      if (saved.record.empty() && !saved.last) continue;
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
    const bool again = found != refills_.end() && found->second->has_its_pages;
    const unsigned count = again ? std::min(found->second->in_a_row + 1, kMostInARow) : 1;
    refills_[from.id] =
        std::make_shared<Refill>(request.refill, from.fleet_address,
                                 core_.engine.store().current()->version(), core_.context.now(), count);
    refills_[from.id]->attempt = request.attempt;
    return begin_if_sealed(*refills_[from.id]);
  }
  const std::shared_ptr<Refill> refill = found->second;
  refill->asked = core_.context.now();
  if (!refill->last || request.piece < refill->last->piece) return;
  if (request.piece == refill->last->piece) {
    return core_.send_piece_again(from.fleet_address, *refill->last,
                                  {request.refill, request.piece, request.attempt}, refill->attempt);
  }

  if (request.floors) refill->whole = lacks_the_last_keys(*request.floors);
  if (const uint64_t bytes = bytes_of_pages(*refill->last); bytes != 0 && refill->whole)
    refill->form.note_piece(bytes, refill->asked - refill->sent);
  refill->last.reset();
  refill->attempt = request.attempt;
  refill->moved = refill->asked;
  const FleetContext& fleet = core_.context.fleet;
  std::optional<SpareThreads> threads;
  if (refill->form.stored() && core_.peers.speaks_0_6(from.fleet_address))
    threads = {&fleet.workers, fleet.tuning.workers / 2};
  fleet.offload(
      fleet.workers,
      [work = refill->work, &engine = core_.engine, request, threads,
       bytes = core_.context.tuning.piece_bytes]() mutable {
        return work->next(engine, std::move(request), bytes, threads);
      },
      [wanted = std::weak_ptr(refill), piece = request.piece, send, &fleet](auto content) {
        const auto same = wanted.lock();
        if (!same) return;
        if (!content) spdlog::warn("cannot send a member its copy: {}", content.error().what());
        same->last = {same->id, piece, content ? std::move(*content) : RefillFailure{content.error().what()}};
        if (const auto* ids = std::get_if<RefillIds>(&same->last->content)) {
          same->has_its_pages = true;
          same->has_its_ids = ids->last;
        }
        same->sent = fleet.now();
        send(*same->last);
      });
}

// They are all in memory. If the log passes a refill all the same, the next one is smaller.
size_t RefillOut::kept_bytes() const {
  size_t times = 1;
  for (const auto& [id, refill] : refills_) times = std::max(times, size_t{1} << (2 * refill->in_a_row - 1));
  return std::min(times * core_.context.tuning.kept_bytes, core_.context.tuning.most_kept_bytes);
}

bool RefillOut::brakes_for(MemberId member) {
  const auto found = refills_.find(member);
  if (found == refills_.end()) return false;
  Refill& refill = *found->second;
  const Instant now = core_.context.now();
  const GroupTuning& tuning = core_.context.tuning;
  // Commits do not wait for one that stands still.
  if (refill.in_a_row > 1 && refill.work && !refill.has_its_pages && now - refill.moved < tuning.patience)
    return refill.brake.holds({now, core_.log.bytes_to(core_.log.last()), refill.work->raw_bytes}, {});
  refill.brake = {};
  return false;
}

uint64_t RefillOut::bytes_for(MemberId member) const {
  const auto found = refills_.find(member);
  return found == refills_.end() || !found->second->work ? 0 : found->second->work->raw_bytes.load();
}

void RefillOut::keep_entries_for(MemberId member) {
  const auto found = refills_.find(member);
  if (found != refills_.end() && found->second->has_its_pages) found->second->asked = core_.context.now();
}

unsigned RefillOut::in_a_row(MemberId member) const {
  const auto found = refills_.find(member);
  return found == refills_.end() ? 0 : found->second->in_a_row;
}

void RefillOut::tick() {
  std::erase_if(refills_, [&](const auto& each) {
    const Refill& refill = *each.second;
    // Another refill would send every id again, and waiting with those holds no old pages.
    const int waits = refill.has_its_pages && !refill.has_its_ids ? 120 : 4;
    return (refill.work && *refill.work->let_go && refill.work->needs_hold) ||
           core_.context.now() - refill.asked > waits * core_.context.tuning.patience;
  });
  for (const auto& [id, refill] : refills_) begin_if_sealed(*refill);
}

}  // namespace tidemark::group
