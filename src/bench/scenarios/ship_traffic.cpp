#include "bench/scenarios/ship_traffic.h"

#include "bench/spread.h"
#include "workload/voyages.h"
#include "workload/yardstick.h"

namespace tidemark::bench {

void ShipTraffic::begin_steady() {
  steady_.from = now();
  for (const Observed& ship : ships_) {
    if (ship.node->link) packet_bytes_.push_back(ship.node->link->packet_bytes());
  }
}

void ShipTraffic::end_steady() {
  steady_.to = now();
  if (packet_bytes_.empty()) return;  // The links are on other machines.
  Spread rates;
  for (size_t index = 0; index < ships_.size(); ++index) {
    const NodeUnderTest& ship = *ships_[index].node;
    const auto bytes = static_cast<double>(ship.link->packet_bytes() - packet_bytes_[index]);
    rates.add(1e3 * mbit_per_second(bytes, steady_.to - steady_.from), ship.name());
  }
  rig_.report.figure("a ship's kbit/s, both ways", "mean {:.1f}, {}", rates.mean(), rates.summary(1));
  rig_.report.headline("mean_kbit_s", rates.mean(), 1);
  rig_.report.headline("most_kbit_s", rates.quantile(1), 1);
}

// Each log is one stream from the first commit on, so it has learnt the data before a stretch begins.
std::vector<std::array<double, 2>> ShipTraffic::log_bytes(
    const std::vector<std::array<Stretch, 2>>& stretches) const {
  struct Log {
    workload::Yardstick stream;
    std::vector<double> versions;  // at each stretch's two ends
    std::vector<double> bytes;     // before each of those that it has passed

    void pass(double version) {
      while (bytes.size() < versions.size() && versions[bytes.size()] < version)
        bytes.push_back(static_cast<double>(stream.take()));
    }
  };
  std::deque<Log> logs;
  std::map<Bytes, std::vector<Log*>> by_prefix;
  double last = 0;
  for (size_t index = 0; index < ships_.size(); ++index) {
    Log& log = logs.emplace_back();
    for (const auto [from, to] : stretches[index]) {
      for (const double time : {from, to}) log.versions.push_back(ships_[index].log->at(time).version);
    }
    last = std::max(last, log.versions.back());
    for (const std::string& prefix : ships_[index].node->endpoint.slice) by_prefix[prefix].push_back(&log);
  }

  const auto trace = workload::make(rig_.options.workload, rig_.options.trace);
  workload::Batch batch;
  for (uint64_t version = rig_.loaded_version + 1; static_cast<double>(version) <= last; ++version) {
    trace->step(batch);
    const auto holders = by_prefix.find(batch[0].key.substr(0, workload::kPortsPrefix.size()));
    if (holders == by_prefix.end()) continue;
    for (Log* log : holders->second) {
      log->pass(static_cast<double>(version));
      log->stream.add(batch);
    }
  }

  std::vector<std::array<double, 2>> bytes;
  for (Log& log : logs) {
    log.pass(last + 1);
    bytes.push_back({log.bytes[1], log.bytes[3]});
  }
  return bytes;
}

void ShipTraffic::compare_with_logs(const std::vector<Returner>& returners) {
  std::vector<std::array<Stretch, 2>> stretches;
  for (const Returner& each : returners) {
    if (!each.seconds) return;
    const auto seen =
        each.ship.log->first(each.start + *each.seconds, [](const StatusSample&) { return true; });
    stretches.push_back({steady_, {each.start, seen ? seen->time : now()}});
  }
  const auto logs = log_bytes(stretches);

  for (size_t stretch = 0; const std::string_view name : {"live", "return"}) {
    Spread shares;
    double all_received = 0;
    double all_logs = 0;
    for (size_t index = 0; index < ships_.size(); ++index) {
      const StatusLog& status = *ships_[index].log;
      const auto [from, to] = stretches[index][stretch];
      const double received = status.at(to).bytes_received - status.at(from).bytes_received;
      all_received += received;
      all_logs += logs[index][stretch];
      shares.add(received / std::max(1.0, logs[index][stretch]), ships_[index].name());
    }
    rig_.report.figure(fmt::format("{} bytes over the log's", name), "{:.2f} in all, {}",
                       all_received / all_logs, shares.summary(2));
    rig_.report.headline(fmt::format("{}_over_log", name), all_received / all_logs);
    ++stretch;
  }
}

}  // namespace tidemark::bench
