#include "group/id_exchange.h"

#include <spdlog/spdlog.h>

#include "base/printable.h"

namespace tidemark::group {

std::optional<IdReach> IdExchange::own() const {
  if (core_.log.last() == 0 || core_.log.state().refilling) return std::nullopt;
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
  fetch_ = {.from = from,
            .request = {.serial = core_.context.fleet.environment.random.next(), .attempt = 1},
            .wanted = now};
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
  auto found = gifts_.find(from.id);
  if (found == gifts_.end() || found->second->serial != request.serial) {
    if (request.piece != 0 || !own())
      return core_.send(from.fleet_address, IdPiece{request.serial, request.piece});
    return give(from, gifts_[from.id] = std::make_shared<Gift>(request.serial, core_.context.now()), request);
  }
  Gift& gift = *found->second;
  gift.asked = core_.context.now();
  if (!gift.last) return;
  if (request.piece == gift.last->piece) {
    return core_.send_piece_again(from.fleet_address, *gift.last,
                                  {request.serial, request.piece, request.attempt}, gift.attempt);
  }
  if (request.piece == gift.last->piece + 1) give(from, found->second, request);
}

// On the writer, so that the first step is ahead of any refill, and commits take turns with the others.
void IdExchange::give(const Contact& to, const std::shared_ptr<Gift>& gift, const IdRequest& request) {
  gift->attempt = request.attempt;
  gift->last.reset();
  core_.context.fleet.offload(
      core_.engine.applier().writer(),
      [&engine = core_.engine, cursor = gift->cursor, bytes = core_.context.tuning.piece_bytes] {
        return engine.store().ids().read(*cursor, bytes);
      },
      [this, to, request,
       wanted = std::weak_ptr(gift)](std::expected<std::optional<std::string>, Error> read) {
        const auto same = wanted.lock();
        if (!same) return;
        IdPiece next{same->serial, request.piece};
        if (read) {
          std::optional<std::string>& record = *read;
          if (!record) return give(to, same, request);
          next.reach = same->cursor->reach;
          next.record = std::move(*record);
        }
        same->last = next;
        core_.send(to.fleet_address, std::move(next), Route::kSide);
      });
}

void IdExchange::take(const AlreadySent& sent) {
  if (!fetch_ || fetch_->merging) return;
  IdRequest& request = fetch_->request;
  if (sent != AlreadySent{request.serial, request.piece, request.attempt}) return;
  ++request.attempt;
  ask();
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
        engine.store().ids().merge(ids);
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
