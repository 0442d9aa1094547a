#include "group/fleet_share.h"

#include <spdlog/spdlog.h>

#include "group/logged_slice.h"

namespace tidemark::group {

void FleetShare::review_copy() {
  if (core_.context.now() < next_) return;
  next_ = core_.context.now() + core_.context.tuning.fleet_interval;
  const KnownFleet& known = root_.source().fleet_list().known();
  std::string slices;
  known.list.encode_slices(slices);
  for (const IssuedToken& token : known.issued) token.encode_prefixes(slices);
  std::string text = encoded(FleetNotes{{.list = known.list},
                                        core_.engine.follower_notes().encode(),
                                        {known.issued.begin(), known.issued.end()},
                                        std::move(slices)});
  if (newest_ && newest_->text == text) return;
  std::string packed = compressed(text);
  newest_ = std::make_shared<const Copy>(core_.context.fleet.environment.random.next(), std::move(text),
                                         std::move(packed), known.list.revision.edition);
}

void FleetShare::tell(const Roster& roster) {
  const Instant now = core_.context.now();
  const GroupTuning& tuning = core_.context.tuning;
  if (now < roster.began() + tuning.silence) {
    next_ = {};
    return;
  }
  review_copy();
  std::erase_if(deliveries_, [&](const auto& each) { return !roster.others().contains(each.first); });
  for (const auto& [id, other] : roster.others()) {
    if (!roster.reachable(id)) continue;
    Delivery& to = deliveries_[id];
    if (to.member.run != other.member.run || to.term != core_.log.term())
      to = {other.member, core_.log.term()};
    to.round_trip = other.round_trip.value_or(Duration());
    if (to.under_way()) {
      if (now - to.sent < tuning.patience) continue;
      to.part_bytes = kPartBytes;
      send_part(to);
    } else if (to.copy != newest_ && now >= to.next_copy) {
      to.copy = newest_;
      to.held = 0;
      to.next_copy = now;
      send_part(to);
    }
  }
}

void FleetShare::forget(std::string_view name_or_id, SeatKeeper& seats, Done<void> done) {
  const auto id = root_.forget_follower(name_or_id);
  if (!id) return done(std::unexpected(id.error()));
  next_ = {};
  seats.forget(
      {*id, root_.source().fleet_list().known().list.revision.edition}, edition_everywhere(),
      [done = std::move(done)](const std::expected<void, Error>& logged) mutable {
        if (logged) return done({});
        done(std::unexpected(Error(Code::kTimeout,
                                   "that is done on this member, but no majority has confirmed it; if "
                                   "the follower is listed again after a takeover, repeat it")));
      });
}

// Editions are times. A standby saves its copy only after a moment, so none that recent counts.
uint64_t FleetShare::edition_everywhere() const {
  const uint64_t now = core_.context.fleet.environment.clock.unix_micros();
  uint64_t edition = now - std::min<uint64_t>(now, to_millis(core_.context.tuning.patience) * 1000);
  for (const Member& member : core_.log.config().members) {
    if (member.id == core_.self.id) continue;
    const auto to = deliveries_.find(member.id);
    const bool told = to != deliveries_.end() && to->second.term == core_.log.term();
    edition = std::min(edition, told ? to->second.edition : 0);
  }
  return edition;
}

void FleetShare::catch_up_on_forgettings() {
  FleetList& list = root_.source().fleet_list();
  const uint64_t held = list.known().list.revision.edition;
  for (const auto& [follower, edition] : core_.log.config().forgettings()) {
    if (edition > held) list.forget(follower);
  }
}

void FleetShare::send_part(Delivery& to) {
  const std::string& packed = to.copy->packed;
  to.sent = core_.context.now();
  core_.send(to.member.fleet_address, NotesPart{to.copy->id, to.held, packed.substr(to.held, to.part_bytes),
                                                to.held + to.part_bytes >= packed.size()});
}

void FleetShare::take(const Process& from, const NotesHeld& held) {
  const auto found = deliveries_.find(from.id);
  if (found == deliveries_.end()) return;
  Delivery& to = found->second;
  if (to.member.run != from.run || !to.under_way() || held.copy != to.copy->id || held.bytes == to.held)
    return;
  to.held = held.bytes;
  // About the time for which the part kept the link busy. The copies get a fifth of it at most.
  const GroupTuning& tuning = core_.context.tuning;
  const Duration busy = std::max(core_.context.now() - to.sent - to.round_trip, Duration());
  to.next_copy += 5 * std::min(busy, tuning.silence);
  to.part_bytes =
      std::max(kPartBytes, busy < tuning.heartbeat ? std::min(2 * to.part_bytes, tuning.piece_bytes / 16)
                                                   : to.part_bytes / 2);
  if (to.under_way()) return send_part(to);
  to.edition = to.copy->edition;
}

void FleetShare::take(const Process& from, const NotesPart& part) try {
  constexpr size_t kMostNotesBytes = size_t{256} << 20;
  if (part.copy != held_.copy) {
    held_ = {part.copy};
    arriving_.clear();
  }
  const bool fits = part.offset == held_.bytes;
  if (fits) {
    arriving_ += part.bytes;
    held_.bytes = arriving_.size();
  }
  core_.send(from.fleet_address, held_);
  if (fits && part.ends)
    take(decoded<FleetNotes>(decompressed(std::exchange(arriving_, {}), kMostNotesBytes)));
} catch (const Error& error) {
  spdlog::warn("cannot read the primary's list of followers: {}", error.what());
}

void FleetShare::take(FleetNotes notes) try {
  // Before it can lead, the log and a quorum give it all that this primary knows.
  root_.source().revocations().trust();
  ByteReader slices(notes.slices);
  if (!slices.done()) notes.fleet.list.decode_slices(slices);
  for (IssuedToken& token : notes.issued) token.decode_prefixes(slices);
  root_.source().fleet_list().note_issued(notes.issued);
  root_.source().fleet_list().take({.fleet = std::move(notes.fleet)});
  core_.engine.follower_notes().merge(notes.notes);
} catch (const Error& error) {
  spdlog::warn("ignored the primary's list of followers: {}", error.what());
}

void FleetShare::revoke_tokens() {
  // Unlike the doubt, a hold gets into the log, and so binds whoever takes over.
  if (Source& source = root_.source();
      source.revocations().in_doubt() && !core_.engine.stands_by() && source.token_gate().hold() == 0) {
    const std::string hold = start_of_hold(hold_for_doubt(core_.logged_version()));
    if (!root_.revoked({.name = hold})) root_.revoke(hold);
  }
  const std::vector<std::string>& names = core_.decided_config().revoked;
  for (; revoked_ < names.size(); ++revoked_) {
    if (is_slice_slot(names[revoked_])) continue;
    try {
      if (!root_.revoked({.name = names[revoked_]})) root_.revoke(names[revoked_]);
    } catch (const Error& error) {
      spdlog::warn("the group's log revokes a name that no token can have: {}", error.what());
    }
  }
}

}  // namespace tidemark::group
