#include "replica/primary/primary.h"

#include <spdlog/spdlog.h>

#include "history/new_database.h"
#include "replica/saved_keys.h"
#include "replica/stored_history.h"

namespace tidemark {
namespace {

ReplicaOptions with_list_of(const PrimaryKey& key, ReplicaOptions options) {
  options.key_list = key.list();
  return options;
}

}  // namespace

Primary::Primary(Environment environment, Scheduler& scheduler, ReplicaOptions options, const PrimaryKey& key)
    : Replica(environment, scheduler, with_list_of(key, std::move(options)), key.database_key()),
      keys_held_{key},
      notes_(environment, this->options().directory),
      sealer_(scheduler.make_executor("seal", 1)),
      seal_alarm_(environment.clock, *sealer_, [this] { seal(); }) {}

void Primary::follow_keys() {
  if (const auto current = current_primary_key(environment().disk, options().directory, key(), keys())) {
    key_ = &keys_held_.emplace_back(*current);
    note_new_key_file();
    if (const KeyListPtr list = keys().list(); list->abandons_before == list->retired.size())
      fence_witness(event::FenceLifted());
  } else if (!retired_.exchange(true)) {
    retire(fmt::format("its key has been retired by a rotation; {}", kRetiredKeyRemedy));
  }
}

std::optional<Position> Primary::current_place() {
  return has_data_ ? place_at(store().current()->label()) : std::nullopt;
}

std::optional<Position> Primary::place_at(const Label& label) {
  const std::lock_guard lock(place_mutex_);
  if (history_ != label.history || !place_) {
    place_ = place_of(label);
    history_ = label.history;
  }
  if (place_) place_->header.point = place_->lineage->point_at(label.version);
  return place_;
}

Skip Primary::skip_at_start(const Label& label) {
  // The machine that made the database may yet be given this snapshot, and count from 2. Its versions take
  // 17 years to get here.
  constexpr Version kBeyondTheNew = Version{1} << 49;
  const Standing standing = witness().standing();
  const bool first = label.version == 1;
  new_database_ = first && (new_database_ || claim_as_new(environment().disk, key()));
  if (new_database_) return standing.skip_after(label.version).value_or(Skip());
  return standing.skip_at_start(first ? kBeyondTheNew : label.version, label.commit_time_ms,
                                Draw::from(environment()));
}

Version Primary::open_epoch(Label label, const Skip& skip) {
  const auto place = place_at(label);
  TIDEMARK_CHECK(place);
  const Version last = label.version;
  const auto lineage = std::make_shared<const Lineage>(
      place->lineage->with_run(environment().random.next(), last, skip.up_to));
  const Version first = lineage->epochs().back().first;
  label.history =
      StoredHistory{
          .key = database_key(), .lineage = lineage, .added = StoredHistory::of(label).value().added}
          .encode();
  if (skip.up_to > last) {
    label.version = first;
    // Or the next skip would count the same time again.
    label.commit_time_ms = std::max(label.commit_time_ms, environment().clock.unix_micros() / 1000);
  }
  store().relabel(label, skip.forgets_ids ? Leap::kJump : Leap::kSkip);
  if (skip.up_to > last)
    spdlog::info("skipping versions {} to {}, so that none is given out twice", last + 1, skip.up_to);
  return first;
}

void Primary::begin_run() {
  run_ = environment().random.next();
  run_began_ = environment().clock.now();
}

std::optional<Heartbeat> Primary::unsigned_heartbeat() {
  Clock& clock = environment().clock;
  Heartbeat beat{
      .run = run_,
      .uptime_ms = static_cast<uint64_t>((clock.now() - run_began_) / std::chrono::milliseconds(1)),
      .unix_ms = clock.unix_micros() / 1000};
  // After the clock, and sealed or not, so that no pause can make a follower think itself current.
  const auto current = speaks() ? current_place() : std::nullopt;
  if (!current || may_be_replaced()) return std::nullopt;
  beat.newest = current->point();
  return beat;
}

std::optional<Heartbeat> Primary::heartbeat() {
  auto beat = unsigned_heartbeat();
  if (beat) beat->sign(key());
  return beat;
}

std::optional<Voucher> Primary::vouch(const Challenge& challenge) {
  if (nonce_asks(challenge.nonce, Asks::kUptime)) {
    return unsigned_heartbeat().transform([&](const Heartbeat& beat) {
      Voucher voucher = Voucher::of(challenge.nonce, beat);
      voucher.sign(key());
      return voucher;
    });
  }
  const auto current = speaks() ? current_place() : std::nullopt;
  if (!current) return std::nullopt;
  Voucher voucher{.nonce = challenge.nonce, .current = current->point()};
  auto note = notes_.find(challenge);
  // An inherited note. If its version was abandoned, no epoch is needed to tell that.
  if (note && note->shown.epoch == Epoch::kSkipped)
    note->shown.epoch = current->lineage->point_at(note->shown.version).epoch;
  if (note && current->explains(note->shown)) {
    const bool by_tag = note->tag && nonce_asks(challenge.nonce, Asks::kTaggedNote);
    voucher.noted_id = by_tag ? Voucher::id_for_tag(*note->tag) : note->follower_id;
    voucher.noted = note->shown;
    voucher.noted_restore_id = note->restore_id;
  }
  voucher.sign(key());
  return voucher;
}

bool Primary::hear(std::string_view name, const FollowerProgress& progress) {
  if (!speaks() || !progress.vouched || progress.held.none() || !explains(progress.held)) return false;
  if (progress.restore_id >= FollowerNotes::kHighestRestoreId) return false;
  notes_.note(name, progress);
  return true;
}

void Primary::inherit_note(uint64_t follower_id, Version shown, uint64_t restore_id) {
  notes_.inherit({.follower_id = follower_id, .shown = {Epoch::kSkipped, shown}, .restore_id = restore_id});
}

bool Primary::explains(const Point& point) {
  const auto current = current_place();
  return current && current->explains(point);
}

// A jump that no primary has signed was never served or announced, so it may have been a trial.
bool Primary::proves_a_version(const SignedHeader& header) const {
  return header.signed_by(keys()) || (!is_a_jump(header.point) && is_attested(header, key()));
}

bool Primary::contradicted_by(const SignedHeader& header) {
  return !explains(header.point) && proves_a_version(header);
}

Version Primary::skip_called_for(const SignedHeader& header) {
  // That primary may have gone on since it signed this, or have been killed before it could sign again.
  constexpr Version kUnsigned = Version{1} << 24;
  const auto current = current_place();
  const bool beyond = current && header.point.version >= current->version() &&
                      current->lineage->abandons(header.point) &&
                      (header.signed_by(keys()) || is_attested(header, key()));
  return beyond ? header.point.version + kUnsigned : 0;
}

void Primary::fence_witness(const event::Any& contradiction) try {
  witness().apply_regardless(contradiction);
} catch (const Error& error) {
  spdlog::error("the fence cannot be saved yet, so do not restart this node: {}", error.what());
}

void Primary::disown_foreign_since(std::span<Commit> commits, Version sure_up_to) {
  std::optional<Position> current;
  for (Commit& commit : commits) {
    const std::optional<Version> since = commit.since();
    if (!since) continue;
    if (!current) current = current_place();
    if (*since > sure_up_to || (current && current->lineage->point_at(*since).none())) commit.set_since(0);
  }
}

Position Primary::sign(const Snapshot& snapshot) {
  const auto place = place_at(snapshot.label());
  TIDEMARK_CHECK(place);
  Position position = position_of(snapshot, database_key(), *place->lineage);
  position.header.sign(key());
  return position;
}

void Primary::seal() {
  if (!has_data_ || !may_seal()) return;
  SnapshotPtr snapshot = store().current();
  if (const SealedPtr last = newest(); last && last->snapshot == snapshot) return;
  seal_pace_.begin(*snapshot, environment().clock.now());
  sealing_ = true;
  Position position = sign(*snapshot);
  sealing_ = false;
  set_newest(std::make_shared<const Sealed>(std::move(snapshot), std::move(position)));
}

void Primary::seal_current(Done<SealedPtr> done) {
  sealer_->post([this, done = std::move(done)]() mutable {
    seal();
    SealedPtr sealed = newest();
    if (!sealed || !showing()) return done(std::unexpected(refusal()));
    done(std::move(sealed));
  });
}

bool Primary::seal_overruns() { return sealing_ && environment().clock.now() >= seal_pace_.next(); }

}  // namespace tidemark
