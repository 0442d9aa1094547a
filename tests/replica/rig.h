// Primaries and followers on simulated machines, with the test itself in the place of the network.
#pragma once

#include "replica/carried/carried.h"
#include "replica/offline/offline.h"
#include "replica/primary/primary.h"
#include "store/store_fixture.h"
#include "transfer/encoder.h"

namespace tidemark {

using namespace std::chrono_literals;

struct Machine {
  Machine(SimEnvironment& world, std::string name);

  // With no clean stop.
  void kill();
  void lose_power();
  void stop();
  Replica& node() { return primary ? static_cast<Replica&>(*primary) : *follower; }
  Label shown() { return node().view()->label(); }
  Model data() { return contents(*node().view()); }
  std::optional<Code> refusal() {
    return code_thrown_by([&] { node().view(); });
  }
  // Like cp -r, of a stopped or idle node.
  void copy(const Path& from, const Path& to) { disk.copy_tree(disk, from, to); }

  SimDisk disk;
  Environment environment;
  std::string name;
  ReplicaOptions options{"/m/db", "/m/state"};
  uint64_t first_restore_id = 0;  // that it took when it last started as a follower with no witness
  std::unique_ptr<Primary> primary;
  std::unique_ptr<Follower> follower;
};

struct EncodedBody {
  OfferPtr offer;
  std::vector<std::string> chunks;
};

enum class Values : uint8_t { kAlike, kNoise /* which does not compress */ };

class Rig : public testing::Test {
 protected:
  Rig();

  void start_primary(Machine& machine);
  void start_follower(Machine& machine);
  // Starts it, and brings it in step with `head`.
  void join(Machine& machine);

  CommitResult commit(Machine& machine, const Commit& commit);
  // Each call gives the first `keys` keys a new value, in one commit on `head`.
  Version write(int keys = 1, Values values = Values::kAlike);
  std::expected<Label, Error> wait_version(Machine& machine, Version version, Duration timeout = 1s);

  SealedPtr sealed(Machine& machine);
  Want want(Machine& machine);
  // What a source would send.
  EncodedBody body_for(const Want& want, Machine& source);
  // The first outcome other than kTaken, of chunks `first` up to `end`.
  Verdict send(Machine& to, const EncodedBody& body, size_t first = 0, size_t end = SIZE_MAX);
  Verdict ship(Machine& from, Machine& to) { return send(to, body_for(want(to), from)); }
  // The follower's challenge, if it has one, and then its progress.
  void vouch(Machine& primary, Machine& follower);

  std::string drain(std::expected<std::unique_ptr<Download>, Error> download);
  std::string backup(Machine& machine);
  Restored restore(Machine& machine, const std::optional<std::string>& backup = {});
  Restored promote(Machine& machine);
  // Stops the node, and spoils the stored leaf of this key.
  static void rot_leaf(Machine& machine, int key);
  std::expected<void, Error> repair(Machine& machine, Machine& from);
  static void expect_sound(Machine& machine);

  SimEnvironment world;
  std::unique_ptr<Executor> workers = world.scheduler.make_executor("workers", 4);
  Machine head{world, "head"};
  Machine ship_a{world, "a"};
  Machine ship_b{world, "b"};
  std::optional<PrimaryKey> key;
  int writes = 0;

 public:
  ~Rig() override { workers->stop(); }
};

}  // namespace tidemark
