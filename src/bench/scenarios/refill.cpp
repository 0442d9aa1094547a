// A slice's table is emptied and filled again while its ship is away, and few rows differ. That is set beside
// an absence in which only such rows are put.
#include "bench/scenarios/scenarios.h"

namespace tidemark::bench {
namespace {

constexpr std::string_view kTariffs = "~tariff/";

class TariffTable {
 public:
  explicit TariffTable(Rig& rig) : rig_(rig), editions_(rig.options.table_rows) {}

  void erase() {
    workload::Batch batch;
    batch.erase_range(kTariffs, "~tariff0");
    Client client = rig_.primary().endpoint.connect();
    commit_now(rig_, client, batch);
  }

  // Returns the last commit's version.
  uint64_t put(double changed_percent, bool only_changed, double seconds) {
    Client client = rig_.primary().endpoint.connect();
    const double start = now();
    uint64_t version = 0;
    for (size_t first = 0; first < editions_.size(); first += rig_.options.job_keys) {
      sleep_until(start + seconds * static_cast<double>(first) / static_cast<double>(editions_.size()));
      workload::Batch batch;
      for (size_t row = first; row < std::min(first + rig_.options.job_keys, editions_.size()); ++row) {
        const bool changes = static_cast<double>(random_.below(1'000'000)) < changed_percent * 10'000;
        editions_[row] += changes ? 1 : 0;
        if (changes || !only_changed)
          batch.put(fmt::format("{}{:04}/{:03}", kTariffs, row / 300, row % 300), value_of(row));
      }
      if (batch.size() > 0) version = commit_now(rig_, client, batch);
    }
    return version;
  }

 private:
  [[nodiscard]] std::string value_of(size_t row) const {
    workload::SplitMix facts{row};
    workload::SplitMix prices{row << 16 | editions_[row]};
    std::string value = fmt::format(R"({{"contract":"{:010x}","bands":[)", facts.next() >> 24);
    for (uint64_t bands = 1 + facts.below(6); bands > 0; --bands)
      value += fmt::format(R"({{"up_to_kg":{},"cents":{}}},)", 500 * bands, prices.below(900'000));
    value.back() = ']';
    return value + '}';
  }

  Rig& rig_;
  std::vector<uint16_t> editions_;
  workload::SplitMix random_{rig_.options.trace.seed};
};

}  // namespace

void refill(Rig& rig) {
  const Options& options = rig.options;
  rig.load();
  TariffTable table(rig);
  NodeUnderTest& ship = rig.deployment.add_follower("ship", Route::kLinkToPrimary, {std::string(kTariffs)});
  rig.deployment.define_slice(ship);
  const auto cost_of_reaching = [&](uint64_t version) {
    // It forgets its steps, as after a long absence.
    rig.primary().stop();
    rig.primary().start();
    rig.primary().await_serving(rig.set_up_limit());
    rig.committer.connect_again();
    const uint64_t before = ship.link->bytes();
    ship.start();
    rig.wait_until(rig.set_up_limit(), "the ship to catch up", [&] { return ship.version() >= version; });
    const auto bytes = static_cast<double>(ship.link->bytes() - before);
    ship.stop();
    return bytes;
  };
  ship.link->set_shape(parse_link_shape(options.link));
  const double snapshot = cost_of_reaching(table.put(0, false, 0));
  rig.report.step("changing {}% of {} rows", options.changed_percent, options.table_rows);
  const double change = cost_of_reaching(table.put(options.changed_percent, true, 0));
  rig.report.step("emptying the table, and filling it over {} s with as many changed", options.seconds);
  table.erase();
  const double refilled = cost_of_reaching(table.put(options.changed_percent, false, options.seconds));

  const double bound = 2 * change + 2 * static_cast<double>(options.table_rows);
  rig.report.figure("the ship's link",
                    "{:.0f} kB for the table, {:.0f} for the change, {:.0f} for the refill", snapshot / 1e3,
                    change / 1e3, refilled / 1e3);
  rig.report.headline("over_change", refilled / change);
  rig.report.headline("over_bound", refilled / bound);
  ship.start();
}

}  // namespace tidemark::bench
