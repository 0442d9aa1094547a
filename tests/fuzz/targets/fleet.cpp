// What nodes send each other.
#include "fleet/frames.h"
#include "fuzz/targets/specimen.h"
#include "net/framing.h"
#include "net/note.h"
#include "sim/model/history.h"
#include "support/sim_environment.h"
#include "transfer/changed_values.h"
#include "transfer/encoder.h"
#include "transfer/range_proof.h"
#include "transfer/rebuilder.h"
#include "transfer/row_prints.h"
#include "transfer/row_sketch.h"
#include "transfer/unchanged_ranges.h"

namespace tidemark::fuzz {
namespace {

void parse_frame(Bytes input) {
  rest_of_step(input);
  const Message again = encode_frame(decode_frame(input));
  TIDEMARK_CHECK(*encode_frame(decode_frame(*again)) == *again);
  if (const Frame frame = decode_frame(input); std::holds_alternative<Revoked>(frame)) {
    Revocations().merge(std::get<Revoked>(frame).list,
                        KeyRing(sim::Founding::of(Specimen::get().geometry).key.public_key()));
  }
}

void parse_stream(Bytes input) {
  FrameReader reader;
  while (const Message message = reader.take(input)) {
    if (reader.took_note()) Note::decode(*message);
  }
}

Samples streams() {
  std::string note;
  Note{Note::Kind::kSegment, 3, "ab"}.append_to(note);
  return {std::string("\2\0\0\0ab\0\0\0\0\1", 11), note};
}

// A running node, and a peer with a token that sends it the input's frames, each after its size.
void converse(Bytes input, bool with_primary,
              const std::function<void(sim::Machine&, SimNetwork&)>& prepare = {},
              const sim::Settings& settings = {}) {
  using namespace std::chrono_literals;
  const sim::Founding& founding = sim::Founding::of(settings.geometry);
  SimEnvironment world;
  SimNetwork network(world.scheduler, 1);
  sim::Machine machine("node", settings, world.scheduler, network, 1, [](sim::Machine&) {});
  machine.is_primary = with_primary;
  machine.options.fleet_listen = machine.address();
  machine.options.primaries = {"peer:1"};
  if (with_primary) machine.disk.copy_tree(Specimen::get().primary, "/", "/");
  if (prepare) prepare(machine, network);

  const auto executor = world.scheduler.make_executor("peer", 1);
  const auto peer = network.attach(
      "peer", with_primary ? machine.slice_token.value_or(founding.follower_token) : founding.primary_token);
  std::unique_ptr<Link> link;
  const auto listener = peer->listen("peer:1", *executor, [&](auto accepted) { link = std::move(accepted); });
  machine.start();
  if (with_primary) link = peer->dial(machine.address(), *executor);
  world.scheduler.run_for(10ms);
  for (ByteReader reader(input); !reader.done(); world.scheduler.run_for(30ms)) {
    link->send(std::make_shared<const std::string>(reader.sized()));
  }
  world.scheduler.run_for(1s);
  std::ignore = machine.node()->status(true);
}

void for_a_slice(sim::Machine& machine, SimNetwork& /*network*/) {
  machine.slice_token = Specimen::get().slice_token;
}

void feed_cold_follower(Bytes input) {
  converse(
      input, false, [](auto& machine, auto&) { machine.disk.copy_tree(Specimen::get().cold, "/", "/"); },
      kColdSettings);
}

void call_as_outdated(Bytes input) {
  converse(input, true, [](auto&, SimNetwork& network) { network.set_outdated("peer", true); });
}

Samples traffic_samples() {
  SimDisk disk;
  disk.copy_tree(Specimen::get().staging, "/", "/");
  return {read_file(disk, sim::kDataDirectory / "traffic")};
}

void count_traffic(Bytes input) {
  converse(Specimen::get().downward, false, [&](sim::Machine& machine, auto&) {
    machine.disk.copy_tree(Specimen::get().staging, "/", "/");
    replace_file(machine.disk, sim::kDataDirectory / "traffic", input);
    machine.options.monthly_bytes = 1 << 20;
  });
}

const RowQuestion kAllRows{.samples = 4, .end_sum = 300};

std::string question_about_rows() {
  std::string bytes;
  kAllRows.encode(bytes);
  return bytes;
}

// A store at a base, and bodies that lead from there to a later version.
class Receiver {
 public:
  static Receiver& get() {
    static Receiver receiver;
    return receiver;
  }

  // The input is raw chunks, each after its size. Whatever tree they make must be safe to read. A logged step
  // is replayed with other threads than it was checked with, so sharing the work may change nothing.
  void rebuild(Bytes input) {
    const auto idle = world_.scheduler.make_executor("spare", 1);
    const std::optional<Digest> root = root_from(input, {});
    TIDEMARK_CHECK(root == root_from(input, {idle.get(), 2}));
    if (!root) fail(Code::kCorrupt, "the body was refused");
  }

  void check_proof(Bytes input) const {
    const ProvenRange proven = read_proven_range(input, {}, base_root_, kGeometry);
    Records rest = proven_;
    for (const KeyRange& gap : proven.gaps)
      std::erase_if(rest, [&](const auto& record) { return gap.contains(record.first); });
    TIDEMARK_CHECK(proven.records == rest);
  }

  std::string proof;  // of all the base's keys
  Samples bodies;
  Samples packed;

  std::string print(Bytes input) {
    return ValuePrinter(TargetTree::of(store_->sync()), std::string(input), 1 << 20, kFinestGrain)
        .next(SIZE_MAX);
  }
  std::string print_rows(Bytes input) {
    return RowPrinter(TargetTree::of(store_->sync()), std::string(input)).next(SIZE_MAX);
  }
  std::string print_unchanged() {
    const SnapshotPtr held = store_->sync();
    return UnchangedPrinter(TargetTree::of(held), held->version()).next(SIZE_MAX);
  }
  Samples ranges;
  Samples prints;

 private:
  // Nothing if the body is refused.
  std::optional<Digest> root_from(Bytes input, SpareThreads threads) {
    try {
      store_->steps().apply({}, [&](Draft& draft) -> tidemark::Target {
        Rebuilder rebuilder(draft);
        for (ByteReader reader(input); !rebuilder.done();) {
          const Bytes chunk = reader.sized();
          describe_chunk(chunk);
          rebuilder.apply(chunk, threads);
        }
        throw Rebuilt{hash_of(rebuilder.root())};
      });
    } catch (const Rebuilt& rebuilt) {
      return rebuilt.root;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
    }
    return std::nullopt;
  }
  struct Rebuilt {
    Digest root;
  };

  Receiver() {
    sim::History history(3, kGeometry, 60);
    const auto open = [&](std::optional<Store>& store, const Path& directory) {
      create_store(world_, directory, kGeometry, {.version = 1});
      store.emplace(world_, directory, StoreOptions());
    };
    const auto document = [](double edition) {
      std::string text = std::to_string(edition);
      for (int i = 0; i < 1000; ++i) text += std::to_string(i);
      Commit commit;
      commit.put("document", text);
      return commit;
    };
    std::optional<Store> source;
    open(source, "/source");
    open(store_, "/receiver");
    sim::StateId state = history.draw_load(0, false, 1);
    for (Store* each : {&*source, &*store_}) each->commit(std::array{history[state].commit, document(0)});
    store_->checkpoint();
    const SnapshotPtr base = source->sync();
    base_root_ = base->root_hash();
    prove_range(*base, {}, SIZE_MAX, proof);
    proven_ = read_proven_range(proof, {}, base_root_, kGeometry).records;
    for (const double share : {0.02, 0.1, 0.5}) {
      state = history.draw_commit(history.draw_load(state, false, share), false);
      source->commit(
          std::array{history[history[state].parent].commit, history[state].commit, document(share)});
      const SnapshotPtr target = source->sync();
      add(Encoder(target, base));
      const ChangedValues changed = ChangedValues::find(TargetTree::of(target), Floors(base->version()));
      const auto held = std::make_shared<ValuePrints>(kFinestGrain);
      held->add(prints.emplace_back(print(ranges.emplace_back(changed.own_keys + changed.gaps))));
      Encoder borrowing(target, Floors(base->version()));
      borrowing.borrow_from(lender_by_prints(held));
      add(std::move(borrowing));
      add(Encoder(target, Floors(base->version()), {.bytes = 400}));
    }
    add(Encoder(base, Floors()));
  }

  void add(Encoder encoder) {
    std::string& body = bodies.emplace_back();
    while (!encoder.done()) {
      const std::string raw = encoder.next().raw;
      put_sized(body, raw);
      if (encoder.done()) packed.push_back(pack(raw));
    }
  }

  static constexpr Geometry kGeometry{512};
  Digest base_root_{};
  Records proven_;
  SimEnvironment world_;
  std::optional<Store> store_;
};

}  // namespace

Targets fleet_targets() {
  return {
      {"frame", {[] { return Specimen::get().frames; }, parse_frame}},
      {"source",
       {[] { return Samples{Specimen::get().upward}; }, [](Bytes input) { converse(input, true); }}},
      {"uplink",
       {[] { return Samples{Specimen::get().downward}; }, [](Bytes input) { converse(input, false); }}},
      {"slice_source",
       {[] { return Samples{Specimen::get().slice_upward}; },
        [](Bytes input) { converse(input, true, for_a_slice); }}},
      {"slice_uplink",
       {[] { return Samples{Specimen::get().slice_downward}; },
        [](Bytes input) { converse(input, false, for_a_slice); }}},
      {"cold_uplink", {[] { return Samples{Specimen::get().cold_downward}; }, feed_cold_follower}},
      {"outdated_caller", {[] { return Samples{Specimen::get().upward}; }, call_as_outdated}},
      {"traffic", {traffic_samples, count_traffic}},
      {"stream", {streams, parse_stream}},
      {"proof",
       {[] { return Samples{Receiver::get().proof}; },
        [](Bytes input) { Receiver::get().check_proof(input); }}},
      {"body", {[] { return Receiver::get().bodies; }, [](Bytes input) { Receiver::get().rebuild(input); }}},
      {"print_ranges",
       {[] { return Receiver::get().ranges; }, [](Bytes input) { Receiver::get().print(input); }}},
      {"prints",
       {[] { return Receiver::get().prints; },
        [](Bytes input) {
          ValuePrints prints(kFinestGrain);
          prints.add(input);
          std::string patch;
          if (!input.empty()) prints.make_patch(ByteReader(input).sized(), input, patch);
        }}},
      {"row_questions",
       {[] { return Samples{question_about_rows()}; },
        [](Bytes input) { Receiver::get().print_rows(input); }}},
      {"row_prints",
       {[] { return Samples{Receiver::get().print_rows(question_about_rows())}; },
        [](Bytes input) {
          if (const auto print = RowPrint::take(input, kAllRows)) rows_apart({}, print->sums);
        }}},
      {"unchanged_ranges",
       {[] { return Samples{Receiver::get().print_unchanged()}; },
        [](Bytes input) {
          UnchangedRanges ranges(1);
          ranges.add(input);
          static_cast<void>(ranges.cover(input.substr(input.size() / 2), input));
        }}},
      {"packed", {[] { return Receiver::get().packed; }, unpack}},
  };
}

}  // namespace tidemark::fuzz
