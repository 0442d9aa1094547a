#include "replica/rig.h"

#include "support/witnessed.h"

#include <spdlog/spdlog.h>
#include "support/page_offset.h"

namespace tidemark {

Machine::Machine(SimEnvironment& world, std::string name)
    : disk(world.random.bits()), environment{disk, world.clock, world.random}, name(std::move(name)) {
  options.store.cache_bytes = 4 << 20;
  options.store.log_segment_bytes = 32 << 10;
  options.tuning.step_bytes = 16 << 10;
  options.tuning.save_bytes = 8 << 10;
  options.tuning.deltas_in_memory = false;
}

void Machine::kill() {
  primary.reset();
  follower.reset();
  disk.restart();
}

void Machine::lose_power() {
  kill();
  disk.crash();
}

void Machine::stop() {
  node().stop();
  kill();
}

Rig::Rig() {
  spdlog::set_level(spdlog::level::off);
  init_database(head.environment, head.options, {512});
  key = read_primary_key(head.disk, head.options.directory / kKeyFile);
  start_primary(head);
}

void Rig::start_primary(Machine& machine) {
  machine.primary = Primary::open(machine.environment, world.scheduler, machine.options);
}

void Rig::start_follower(Machine& machine) {
  const auto witnessed = [&] {
    return witnessed_on(machine.disk, machine.options.state_directory, machine.options.directory,
                        key->public_key());
  };
  const bool is_new = !witnessed();
  machine.follower =
      Follower::open(machine.environment, world.scheduler, machine.options, key->public_key(), machine.name);
  if (is_new) machine.first_restore_id = witnessed().value().restore_id;
}

void Rig::join(Machine& machine) {
  start_follower(machine);
  ship(head, machine);
  vouch(head, machine);
  ASSERT_EQ(machine.data(), head.data());
}

CommitResult Rig::commit(Machine& machine, const Commit& commit) {
  return world.await<std::vector<CommitResult>>(
      [&](auto done) { machine.primary->commit({commit}, done); })[0];
}

Version Rig::write(int keys, Values values) {
  Commit all;
  ++writes;
  for (int i = 0; i < keys; ++i)
    all.put(TestStore::key(i),
            values == Values::kAlike ? fmt::format("write {:<40}", writes) : world.random.bytes(46));
  const CommitResult result = commit(head, all);
  EXPECT_FALSE(result.error) << result.error->what();
  return result.version;
}

std::expected<Label, Error> Rig::wait_version(Machine& machine, Version version, Duration timeout) {
  return world.await<std::expected<Label, Error>>(
      [&](auto done) { machine.node().wait_version(version, timeout, done); });
}

SealedPtr Rig::sealed(Machine& machine) {
  if (machine.follower) return machine.follower->newest();
  return world.await<std::expected<SealedPtr, Error>>([&](auto done) { machine.primary->seal_current(done); })
      .value();
}

Want Rig::want(Machine& machine) {
  return world.await<Want>([&](auto done) { machine.follower->want(done); });
}

EncodedBody Rig::body_for(const Want& want, Machine& source) {
  const SealedPtr target = sealed(source);
  Offer offer{.target = target->position, .body_id = world.random.bits()};
  Floors floors;
  if (want.partial && target->position.includes(want.partial->offer.target.point())) {
    offer.base = want.partial->offer.base;
    offer.builds_on_partial = true;
    floors = want.partial->floors;
  } else if (want.base && target->position.includes(want.base->point())) {
    offer.base = want.base->point();
    floors = want.floors;
  }
  EncodedBody body{std::make_shared<const Offer>(offer)};
  for (Encoder encoder(target->snapshot, floors, {.bytes = 4096}); !encoder.done();) {
    body.chunks.push_back(encoder.next().raw);
  }
  return body;
}

Verdict Rig::send(Machine& to, const EncodedBody& body, size_t first, size_t end) {
  for (size_t index = first; index < std::min(end, body.chunks.size()); ++index) {
    const std::string& raw = body.chunks[index];
    const ArrivedChunk chunk{raw, to.options.tuning.deltas_in_memory ? pack(raw) : ""};
    const auto outcome =
        world.await<Outcome>([&](auto done) { to.follower->receive(body.offer, index, chunk, done); });
    if (outcome.verdict != Verdict::kTaken) return outcome.verdict;
  }
  return Verdict::kTaken;
}

void Rig::vouch(Machine& primary, Machine& follower) {
  if (const auto challenge = follower.follower->challenge()) {
    follower.follower->take_voucher(primary.primary->vouch(*challenge).value());
    want(follower);
  }
  primary.primary->hear(follower.name, follower.follower->progress());
}

std::string Rig::drain(std::expected<std::unique_ptr<Download>, Error> download) {
  if (!download) throw download.error();
  std::string file;
  for (bool last = false; !last;) {
    const auto piece =
        world.await<std::expected<Download::Piece, Error>>([&](auto done) { (*download)->next(done); });
    if (!piece) throw piece.error();
    file += piece->bytes;
    last = piece->last;
  }
  return file;
}

std::string Rig::backup(Machine& machine) {
  return drain(world.await<std::expected<std::unique_ptr<Download>, Error>>(
      [&](auto done) { start_backup(machine.node(), *workers, {}, done); }));
}

Restored Rig::restore(Machine& machine, const std::optional<std::string>& backup) {
  if (backup) replace_file(machine.disk, "/backup", *backup);
  return restore_directory(machine.environment, machine.options,
                           backup ? std::optional<Path>("/backup") : std::nullopt);
}

Restored Rig::promote(Machine& machine) {
  machine.stop();
  const Restored promoted = promote_directory(machine.environment, machine.options, *key);
  start_primary(machine);
  return promoted;
}

void Rig::rot_leaf(Machine& machine, int key) {
  machine.stop();
  uint64_t offset = 0;
  {
    Store store(machine.environment, machine.options.directory, {});
    const SnapshotPtr snapshot = store.current();
    Ref ref = snapshot->root();
    for (PageHandle page; !(page = snapshot->pages().load(ref, Access::kKeep))->is_leaf();) {
      ref = page->ref(page->child_for(TestStore::key(key)));
    }
    offset = byte_of(ref);
  }
  machine.disk.rot(machine.options.directory / "data", offset);
}

std::expected<void, Error> Rig::repair(Machine& machine, Machine& from) {
  const Damage damage = machine.node().damage().at(0);
  std::vector<std::string> chunks;
  for (auto encoder = Encoder::for_damage(sealed(from)->snapshot, damage); !encoder.value().done();) {
    chunks.push_back(encoder->next().raw);
  }
  return world.await<std::expected<void, Error>>(
      [&](auto done) { machine.node().repair(damage, chunks, done); });
}

void Rig::expect_sound(Machine& machine) {
  machine.kill();
  EXPECT_THAT(verify_directory(machine.environment, machine.options).problems, testing::IsEmpty());
}

}  // namespace tidemark
