// A ship returns over a thin link with two slices, under `tidemark followers`: a small urgent one, and the
// rest.
#include <csignal>
#include <fstream>

#include "bench/scenarios/field_set_up.h"
#include "bench/scenarios/scenarios.h"
#include "bench/ship_return.h"
#include "workload/voyages.h"

namespace tidemark::bench {
namespace {

constexpr double kAskInterval = 0.25;
constexpr double kRequestGap = 5;

struct HeldSlice {
  NodeUnderTest& node;
  StatusLog log{node.endpoint, kAskInterval};
  Watcher* watcher = nullptr;
};

std::filesystem::path config_file(Rig& rig) { return rig.deployment.scratch() / "followers.toml"; }

// The first follower has the link.
void write_config(Rig& rig, const std::vector<NodeUnderTest*>& followers, const std::string& rate) {
  std::ofstream config(config_file(rig));
  config << fmt::format("pace = {:?}\nmonthly-budget = \"20GB\"\nprimary = [{:?}]\nstate-dir = {:?}\n",
                        rig.options.ship_pace, followers.front()->link->address(),
                        (rig.deployment.scratch() / "state").string());
  config << "cache-mb = 300\n";
  if (!rate.empty()) config << fmt::format("max-rate = {:?}\n", rate);
  for (const NodeUnderTest* node : followers) {
    config << fmt::format("[[follower]]\ndir = {:?}\nlisten = {:?}\nname = {:?}\ntoken-file = {:?}\n",
                          node->directory.string(), node->endpoint.address, node->name(),
                          *std::next(std::ranges::find(node->command, "--token-file")));
  }
}

// The first follower's process is that of all. The rate holds only once they are seeded.
void seed_together(Rig& rig, const std::vector<NodeUnderTest*>& followers) {
  rig.report.step("seeding both slices");
  for (const NodeUnderTest* node : followers) rig.deployment.define_slice(*node);
  write_config(rig, followers, "");
  NodeUnderTest& first = *followers.front();
  const std::vector<std::string> command{rig.options.binary, "followers", "--config", config_file(rig)};
  first.process = std::make_unique<Process>(command, first.log());
  rig.await_caught_up(followers);
  write_config(rig, followers, rig.options.shared_rate);
  first.process->signal(SIGHUP);
}

// Through each in turn, from when the first is in step until the last is.
Histogram forward_meanwhile(Rig& rig, std::span<const HeldSlice> slices, double start) {
  Histogram times;
  for (size_t turn = 0; now() < start + rig.options.give_up_seconds; rig.pass_time(kRequestGap)) {
    if (slices.back().watcher->in_step_since(start, now())) break;
    if (!slices.front().watcher->in_step_since(start, now())) continue;
    const Endpoint& node = slices[turn++ % slices.size()].node.endpoint;
    Client client = node.connect();
    times.add(timed([&] { client.call({"LATEST", "READ", node.slice.front()}); }));
  }
  return times;
}

void report_return(Rig& rig, const HeldSlice& slice, double start, double seconds, double missed) {
  const double end = start + seconds;
  const auto found = ShipReturn::from(slice.log.between(start, end), start, end, missed);
  const double bytes = slice.log.growth(&StatusSample::bytes_received, start, end) - found.thrown_bytes;
  const double link_seconds = mbit_per_second(bytes, 1) / parse_link_shape(rig.options.link).mbit_per_second;
  const std::string& name = slice.node.group;
  rig.report.figure(name + ": what it missed", "{:.2f} MB, shown after {:.1f} s", found.kept_bytes / kMb,
                    found.ends[ShipReturn::kApplied] - start);
  rig.report.figure(name + ": in step", "after {:.1f} s and {:.2f} MB, for which the link needs {:.1f} s",
                    seconds, bytes / kMb, link_seconds);
  rig.report.headline(name + "_s", seconds, 1);
  rig.report.headline(name + "_mb", bytes / kMb);
  rig.report.headline(name + "_over_link", seconds / link_seconds, 3);
}

}  // namespace

void prepare_urgent_slice(Options& options) {
  if (options.workload != "one-voyage")
    fail(Code::kInvalid, "only the workload one-voyage has an urgent slice");
}

void urgent_slice(Rig& rig) {
  rig.load();
  NodeUnderTest& urgent =
      rig.deployment.add_follower("urgent", Route::kLinkToPrimary, {workload::voyage_prefix(1)});
  NodeUnderTest& rest = rig.deployment.add_follower(
      "rest", Route::kDirect, {workload::voyage_prefix(0), std::string(workload::kPortsPrefix)});
  seed_together(rig, {&urgent, &rest});

  rig.report.step("the ship's link falls silent for {} commits", rig.commits_away());
  urgent.link->set_state(LinkState::kSilent);
  rig.hurry(rig.commits_away());
  rig.report.shortcut("the absence was hurried, and the primary restarted so that it forgot those steps");
  rig.primary().stop();
  start_primary_again(rig);
  const auto missed = static_cast<double>(rig.primary().version().value_or(0));
  rig.committer.start(rig.rate());
  std::array slices{HeldSlice{urgent}, HeldSlice{rest}};
  for (HeldSlice& slice : slices) slice.watcher = &rig.watch(slice.node, kAskInterval);
  rig.pass_time(1);

  rig.report.step("it returns over a {} link, with {:.0f} commits a second", rig.options.link, rig.rate());
  urgent.link->set_shape(parse_link_shape(rig.options.link));
  urgent.link->set_state(LinkState::kUp);
  const double start = now();
  const Histogram requests = forward_meanwhile(rig, slices, start);
  const auto seconds = rig.await_in_step({slices[0].watcher, slices[1].watcher}, start);
  for (size_t index = 0; index < slices.size(); ++index) {
    if (seconds[index]) {
      report_return(rig, slices[index], start, *seconds[index], missed);
    } else {
      rig.report.problem(slices[index].node.name() + " did not get in step");
    }
  }
  if (seconds[0])
    rig.report.figure("urgent: lag since", "{}",
                      slices[0].watcher->lags(start + *seconds[0], now()).summary());
  const double urgent_bytes = slices[0].log.growth(&StatusSample::bytes_received, start, now());
  rig.report.figure("urgent: in all", "{:.2f} MB", urgent_bytes / kMb);
  if (requests.count() > 0) rig.report.figure("forwarded meanwhile", "{}", requests.summary());
}

}  // namespace tidemark::bench
