// A real primary places 10,000 followers. They are only models, which call it, report through its direct
// followers, and go where they are sent.
#include <ctime>
#include <ranges>

#include "base/release.h"
#include "fleet/fleet_rig.h"
#include "fleet/uplink/call.h"

namespace tidemark::fleet_test {
namespace {

// Adds up the processor time of a node's loop.
class TimedLoop final : public Scheduler {
 public:
  explicit TimedLoop(Scheduler& scheduler) : scheduler_(scheduler) {}

  std::unique_ptr<Executor> make_executor(std::string_view name, unsigned threads) override {
    auto executor = scheduler_.make_executor(name, threads);
    return name == "fleet" ? std::make_unique<Timed>(std::move(executor), seconds) : std::move(executor);
  }

  double seconds = 0;

 private:
  struct Timed final : Executor {
    Timed(std::unique_ptr<Executor> inner, double& seconds) : inner(std::move(inner)), seconds(seconds) {}
    void post(Task task) override { inner->post(timed(std::move(task))); }
    void post_after(Duration delay, Task task) override { inner->post_after(delay, timed(std::move(task))); }
    void stop() override { inner->stop(); }
    Task timed(Task task) {
      return [this, task = std::move(task)]() mutable {
        const std::clock_t began = std::clock();
        task();
        seconds += static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC;
      };
    }

    std::unique_ptr<Executor> inner;
    double& seconds;
  };

  Scheduler& scheduler_;
};

constexpr uint32_t kCapacity = 8;

class TenThousand : public Fleet, private Call::Owner {
 protected:
  struct Model {
    uint64_t id = 0;
    bool relays = false;
    std::optional<uint64_t> source;
    std::set<uint64_t> children;
    Instant late_until;
    CallPtr call;  // to the primary
  };

  TenThousand() {
    stop(first);
    first.options.fleet.max_children = kCapacity;
    NodeOptions options{first.options};
    options.fleet_listen = first.address();
    first.network = network.attach(first.name, key->own_token());
    first.node = open_primary(first.environment, loop, *first.network, options);
    write();
    tick();
  }
  ~TenThousand() override {
    executor_->stop();
    models.clear();
    stop(first);
  }

  // They come at an even rate, over that time.
  void call(const std::vector<Model*>& callers, Duration over, Duration late_for = {}) {
    for (Model* model : callers) {
      model->late_until = world.clock.now() + late_for;
      dial(*model);
      run_for(over / std::ssize(callers));
    }
  }
  std::vector<Model*> add_models(size_t count, bool relays) {
    std::vector<Model*> added;
    while (added.size() < count)
      added.push_back(&models.emplace_back(Model{.id = models.size(), .relays = relays}));
    return added;
  }
  void leave(Model& model) {
    if (model.source) models[*model.source].children.erase(model.id);
    model.source.reset();
  }
  [[nodiscard]] unsigned depth(const Model& model) const {
    return model.id == 0 ? 0 : 1 + depth(models[model.source.value()]);
  }
  [[nodiscard]] size_t most(const std::function<size_t(const Model&)>& measure) const {
    return std::ranges::max(models | std::views::transform(measure));
  }

  TimedLoop loop{world.scheduler};
  std::deque<Model> models{Model{}};  // by id; the first stands for the primary
  std::optional<Position> newest;     // as the primary has answered
  std::optional<Position> base;       // of those that call while they are late
  size_t moves = 0;

 private:
  FollowerReport report_of(const Model& model) {
    const bool late = world.clock.now() < model.late_until;
    const std::string name = std::to_string(model.id);
    return {.row = {.name = name,
                    .relay = model.relays ? name + ":7" : "",
                    .state = late ? NodeState::kCatchingUp : NodeState::kInStep,
                    .lag_ms = late ? 60'000U : 100U,
                    .release = std::string(release_name())},
            .progress = {.follower_id = model.id, .held = {.version = 1}},
            .parent = model.source.value_or(0),
            .capacity = model.relays ? kCapacity : 0,
            .children = static_cast<uint32_t>(model.children.size()),
            .round_trip_ms = model.relays ? 0U : 100U,
            .run = model.id};
  }

  void dial(Model& model) {
    model.call = Call::dial(*attachment_, *executor_, world.clock, first.address(), {}, *this);
    callers_[model.call.get()] = &model;
  }
  void opened(Call& call) override {
    const Model& model = *callers_[&call];
    Hello hello{.run = model.id, .follower = report_of(model), .patient = model.source.has_value()};
    if (world.clock.now() < model.late_until) hello.ask.want = Want{base, Floors(base->version())};
    hello.question.challenge = Challenge{world.random.next(), model.id};
    call.send(hello);
  }
  void received(Call& call, Frame& frame, const Message& /*message*/) override {
    Model& model = *callers_[&call];
    if (std::holds_alternative<Welcome>(frame)) attach(model, 0);
    if (const auto* answer = std::get_if<Answer>(&frame)) newest = answer->position;
    if (const auto* redirect = std::get_if<Redirect>(&frame)) obey(model, *redirect);
    if (const auto* move = std::get_if<Move>(&frame)) obey(models[move->follower], move->advice);
  }
  void closed(Call& call, const Error& /*error*/) override { callers_[&call]->call.reset(); }

  void obey(Model& model, const Redirect& redirect) {
    if (redirect.addresses.empty()) return model.call ? void() : dial(model);
    // A relay that is full sends it further down.
    const Model* relay = &models[std::stoull(redirect.addresses.front())];
    while (relay->children.size() >= kCapacity) {
      const auto load = [&](uint64_t id) {
        return models[id].relays ? models[id].children.size() : SIZE_MAX;
      };
      const Model& below = models[std::ranges::min(relay->children, {}, load)];
      if (!below.relays) break;
      relay = &below;
    }
    for (const Model* above = relay; above->source; above = &models[*above->source]) {
      if (above == &model) return;
    }
    attach(model, relay->id);
    model.call.reset();
  }
  void attach(Model& model, uint64_t source) {
    moves += model.source ? 1 : 0;
    leave(model);
    model.source = source;
    models[source].children.insert(model.id);
  }

  // Each reports once a second.
  void gather(const Model& model, Report& report) {
    if (model.id % 10 == ticks_ % 10) report.followers.push_back(report_of(model));
    for (const uint64_t child : model.children) gather(models[child], report);
  }
  void tick() {
    ++ticks_;
    for (const uint64_t child : models.front().children) {
      Report report;
      gather(models[child], report);
      if (models[child].call) models[child].call->send(report);
    }
    executor_->post_after(100ms, [this] { tick(); });
  }

  std::unique_ptr<Executor> executor_ = world.scheduler.make_executor("models", 1);
  std::unique_ptr<Network> attachment_ = network.attach("models", key->issue("models", world.random));
  std::map<const Call*, Model*> callers_;
  uint64_t ticks_ = 0;
};

TEST_F(TenThousand, AQuarterReturnTogetherAndEachGetsARelayOfItsOwn) {
  const std::vector<Model*> relays = add_models(7500, true);
  const std::vector<Model*> ships = add_models(2500, false);
  for (size_t from = 0; from < relays.size(); from = from * 4 + 8)
    call({relays.begin() + from, relays.begin() + std::min(from * 4 + 8, relays.size())}, 2s);
  call(ships, 2s);
  run_for(5s);
  const auto depth_of = [&](const Model& model) { return depth(model); };
  EXPECT_LE(most(depth_of), 6);
  EXPECT_LE(most([](const Model& model) { return model.children.size(); }), kCapacity);

  base = newest;
  std::map<uint64_t, uint64_t> old_relays;
  for (Model* ship : ships) {
    old_relays[ship->id] = *ship->source;
    leave(*ship);
  }
  run_for(12s);
  write();
  const auto busy_during = [&](const std::function<void()>& work) {
    const double before = loop.seconds;
    work();
    return loop.seconds - before;
  };
  const double calm = busy_during([&] { run_for(2s); });
  const double returning = busy_during([&] { call(ships, 2s, 6s); });
  RecordProperty("calm_ms", static_cast<int>(1000 * calm));
  RecordProperty("return_ms", static_cast<int>(1000 * returning));
  run_for(100ms);

  std::map<uint64_t, unsigned> ships_at;
  for (const Model* ship : ships) ++ships_at[ship->source.value()];
  const auto back =
      std::ranges::count_if(ships, [&](auto* ship) { return ship->source == old_relays[ship->id]; });
  RecordProperty("back_at_their_relay", static_cast<int>(back));
  EXPECT_LE(std::exchange(ships_at[0], 0), 4);
  EXPECT_EQ(std::ranges::max(ships_at | std::views::values), 1);
  EXPECT_GT(back, 2000);

  run_for(20s);
  moves = 0;
  run_for(5s);
  EXPECT_EQ(moves, 0);
  EXPECT_LE(most(depth_of), 6);
  EXPECT_LE(most([](const Model& model) { return model.children.size(); }), kCapacity);
  EXPECT_EQ(first.status().fleet.size(), 10'000);
}

}  // namespace
}  // namespace tidemark::fleet_test
