#include "group/id_exchange.h"

#include <spdlog/spdlog.h>

#include "base/printable.h"

namespace tidemark::group {

std::optional<IdReach> IdExchange::own() const {
  if (core_.log.last() == 0 || core_.log.state().copying) return std::nullopt;
  return core_.engine.applier().ids();
}

bool IdExchange::wants(MemberId member, const std::optional<IdReach>& theirs) const {
  const auto mine = own();
  if (!mine || !theirs || mine->full || mine->since < theirs->since) return false;
  const auto taken = taken_.find(member);
  if (theirs->gains > (taken == taken_.end() ? 0 : taken->second.gains)) return true;
  if (mine->since == theirs->since) return false;
  // The last time it was too far behind to have them all.
  return taken == taken_.end() || theirs->since < taken->second.since || theirs->tip >= mine->since;
}

void IdExchange::fetch(const Contact& from, const std::optional<IdReach>& theirs) {
  const Instant now = core_.context.now();
  if (fetch_ && fetch_->from.id == from.id) fetch_->wanted = now;
  if (fetch_ || !wants(from.id, theirs)) return;
  fetch_ = {
      .from = from, .request = {.serial = core_.context.fleet.environment.random.next()}, .wanted = now};
  ask();
}

void IdExchange::ask() {
  if (!fetch_) return;
  fetch_->asked = core_.context.now();
  core_.send(fetch_->from.fleet_address, fetch_->request);
}

void IdExchange::tick() {
  const Instant now = core_.context.now();
  const GroupTuning& tuning = core_.context.tuning;
  std::erase_if(gifts_, [&](const auto& each) { return now - each.second->asked > tuning.patience; });
  if (!own()) taken_.clear();
  if (!fetch_ || fetch_->merging) return;
  if (now - fetch_->wanted > tuning.silence) return fetch_.reset();
  if (now - fetch_->asked > 2 * tuning.silence) ask();
}

void IdExchange::take(const Contact& from, const IdRequest& request) {
  if (const auto found = gifts_.find(from.id);
      found != gifts_.end() && found->second->serial == request.serial) {
    found->second->asked = core_.context.now();
    return give(from, *found->second, request.piece);
  }
  if (request.piece != 0 || !own())
    return core_.send(from.fleet_address, IdPiece{request.serial, request.piece});
  const auto gift = gifts_[from.id] = std::make_shared<Gift>(request.serial, core_.context.now());
  // On the writer, and so ahead of any copy that would replace them.
  core_.context.fleet.offload(
      core_.engine.applier().writer(),
      [&engine = core_.engine, bytes = core_.context.tuning.piece_bytes] {
        return engine.store().held_ids(bytes);
      },
      [this, from, wanted = std::weak_ptr(gift)](std::expected<HeldIds, Error> ids) {
        const auto same = wanted.lock();
        if (!same || !ids) return;
        same->ids = std::move(*ids);
        give(from, *same, 0);
      });
}

void IdExchange::give(const Contact& to, const Gift& gift, uint64_t piece) {
  if (!gift.ids) return;
  const std::vector<std::string>& records = gift.ids->records;
  core_.send(to.fleet_address,
             IdPiece{gift.serial, piece, gift.ids->reach, piece < records.size() ? records[piece] : ""},
             Route::kSide);
}

void IdExchange::take(IdPiece piece) {
  if (!fetch_ || fetch_->merging || piece.serial != fetch_->request.serial ||
      piece.piece != fetch_->request.piece)
    return;
  if (!piece.reach || !own()) return fetch_.reset();
  fetch_->ids.reach = *piece.reach;
  if (!piece.record.empty()) {
    fetch_->ids.records.push_back(std::move(piece.record));
    ++fetch_->request.piece;
    return ask();
  }
  fetch_->merging = true;
  core_.context.fleet.offload(
      core_.engine.applier().writer(),
      [&engine = core_.engine, ids = std::move(fetch_->ids)] {
        engine.store().merge_ids(ids);
        engine.applier().measure_ids();
        return ids.reach;
      },
      [this, from = fetch_->from](const std::expected<IdReach, Error>& reach) {
        if (reach) {
          spdlog::info("took the commit IDs that it lacked from {}", printable(from.name));
          taken_[from.id] = *reach;
          return fetch_.reset();
        }
        spdlog::warn("cannot take the commit IDs of {}: {}", printable(from.name), reach.error().what());
        core_.context.fleet.loop.post_after(core_.context.tuning.patience, [this] { fetch_.reset(); });
      });
}

}  // namespace tidemark::group
