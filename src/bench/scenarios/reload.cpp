// Every record is put again and a few differ. What does that cost a connected follower, and one that is away?
#include "bench/scenarios/scenarios.h"

namespace tidemark::bench {
namespace {

// Returns the last commit's version.
uint64_t put_every_record_again(Rig& rig) {
  Client client = rig.primary().endpoint.connect();
  workload::SplitMix random{rig.options.trace.seed};
  const auto changed_per_million = static_cast<uint64_t>(rig.options.changed_percent * 10'000);
  uint64_t version = 0;
  for (std::string from;;) {
    const Reply page = client.call({"RANGE", from, "", "LIMIT", std::to_string(rig.options.job_keys)});
    const std::vector<Reply>& words = page.at(2).elements;
    if (words.empty()) return version;
    workload::Batch batch;
    const std::string end = words[words.size() - 2].text + '\0';
    if (rig.options.empties_first) batch.erase_range(from, end);
    for (size_t i = 0; i < words.size(); i += 2) {
      std::string value = words[i + 1].text;
      if (!value.empty() && random.below(1'000'000) < changed_per_million)
        value[random.below(value.size())] ^= 1;
      batch.put(words[i].text, value);
    }
    version = commit_now(rig, client, batch);
    from = end;
  }
}

// Counts from when it is made.
class ReloadCost {
 public:
  explicit ReloadCost(NodeUnderTest& follower) : follower_(follower) {}

  // The follower's link has carried a snapshot, and nothing else before this was made.
  void report_at(Rig& rig, std::string_view name, uint64_t version) const {
    const double start = now();
    rig.wait_until(rig.set_up_limit(), "the follower to catch up",
                   [&] { return follower_.version() >= version; });
    rig.report.headline(fmt::format("{}_seconds", name), now() - start);
    const auto down = static_cast<double>(follower_.link->bytes_down() - down_);
    const auto up = static_cast<double>(follower_.link->bytes_up() - up_);
    const double share = (down + up) / static_cast<double>(down_);
    const double saved = saved_bytes();
    const double added = std::max(saved, peak_.bytes()) - disk_;
    rig.report.figure(
        name,
        "{:.2f} MB down and {:.2f} up, {:.1f}% of a snapshot; at most {:.0f} MB of disk on top of {:.0f}",
        down / kMb, up / kMb, 100 * share, added / kMb, disk_ / kMb);
    rig.report.headline(fmt::format("{}_over_snapshot", name), share, 3);
    rig.report.headline(fmt::format("{}_added_disk", name), added / disk_, 2);
  }

 private:
  // A clean stop saves all pages.
  [[nodiscard]] double saved_bytes() const {
    follower_.stop();
    const double bytes = directory_bytes(follower_.directory);
    follower_.start();
    follower_.await_serving(kStartSeconds);
    return bytes;
  }

  static constexpr double kStartSeconds = 60;
  NodeUnderTest& follower_;
  const double disk_ = saved_bytes();
  const PeakSize peak_{follower_.directory};
  const uint64_t down_ = follower_.link->bytes_down();
  const uint64_t up_ = follower_.link->bytes_up();
};

}  // namespace

uint64_t commit_now(Rig& rig, Client& client, const workload::Batch& batch) {
  std::string request;
  batch.append_request(request);
  const Ledger::Ticket ticket = rig.ledger.note(batch);
  client.send_encoded(request);
  const auto version = static_cast<uint64_t>(client.receive_in_place().integer);
  rig.ledger.acknowledge(ticket, version);
  return version;
}

void reload(Rig& rig) {
  const Options& options = rig.options;
  rig.load();
  rig.report.step("seeding two ships by snapshot, on {} links", options.link);
  NodeUnderTest& connected = rig.deployment.add_follower("ship", Route::kLinkToPrimary);
  NodeUnderTest& away = rig.deployment.add_follower("ship", Route::kLinkToPrimary);
  for (NodeUnderTest* ship : {&connected, &away}) {
    ship->link->set_shape(parse_link_shape(options.link));
    ship->start();
  }
  rig.await_caught_up({&connected, &away});
  const ReloadCost of_connected(connected);
  const ReloadCost of_away(away);
  away.stop();

  rig.report.step("putting every record again, with {}% changed", options.changed_percent);
  const uint64_t version = put_every_record_again(rig);
  of_connected.report_at(rig, "connected", version);

  rig.report.step("the primary restarts, and so forgets its steps as after a long absence");
  rig.primary().stop();
  rig.primary().start();
  rig.primary().await_serving(rig.set_up_limit());
  rig.committer.connect_again();
  away.start();
  of_away.report_at(rig, "away", version);
  rig.watch(connected);
  rig.watch(away);
  rig.pass_time(1);
}

}  // namespace tidemark::bench
