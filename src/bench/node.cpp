#include "bench/node.h"

#include <csignal>
#include <fstream>

#include "bench/clock.h"

namespace tidemark::bench {
namespace {

constexpr double kStopSeconds = 120;
constexpr double kPageBytes = 4096;

}  // namespace

Meter Meter::operator-(const Meter& earlier) const {
  return {time - earlier.time,
          cpu_seconds - earlier.cpu_seconds,
          written_bytes - earlier.written_bytes,
          fleet_bytes_sent - earlier.fleet_bytes_sent,
          fleet_bytes_received - earlier.fleet_bytes_received,
          snapshots - earlier.snapshots,
          page_bytes_written - earlier.page_bytes_written,
          bodies_encoded - earlier.bodies_encoded,
          device - earlier.device};
}

double NodeUnderTest::peak_of_this_phase() const {
  return std::max(earlier_peak_memory, process ? process->usage().peak_resident_bytes : 0);
}

double NodeUnderTest::peak_memory() const {
  double most = peak_of_this_phase();
  for (const PhasePeak& peak : phase_peaks) most = std::max(most, peak.resident_bytes);
  return most;
}

void NodeUnderTest::end_phase(const std::string& phase) {
  if (const double peak = peak_of_this_phase(); peak > 0) phase_peaks.push_back({phase, peak});
  earlier_peak_memory = 0;
  // The kernel then counts its peak afresh.
  if (process) std::ofstream(fmt::format("/proc/{}/clear_refs", process->pid())) << "5";
}

void NodeUnderTest::kill() {
  earlier_peak_memory = peak_of_this_phase();
  process.reset();
}

// SIGKILL marks every thread before it returns, so none comes back from a call that the dead disk has failed.
// SIGSTOP lets them run until one has taken it. Waiting for either would let a sync under way finish.
void NodeUnderTest::lose_power() {
  earlier_peak_memory = peak_of_this_phase();
  process->signal(SIGKILL);
  computer->disk().cut_power();
  process.reset();
  computer->disk().remount();
}

void NodeUnderTest::stop() {
  earlier_peak_memory = peak_of_this_phase();
  process->signal(SIGTERM);
  await(kStopSeconds, [&] { return process->poll().has_value(); });
  if (process->poll() != 0) fail(Code::kIo, "{} did not stop cleanly:\n{}", name(), tail_of(log()));
  process.reset();
}

void NodeUnderTest::check_alive() const {
  if (const auto code = process ? process->poll() : std::nullopt) {
    const bool capped = computer && *code == 128 + SIGKILL;
    fail(Code::kIo, "{} ended with exit code {}{}:\n{}", name(), *code,
         capped ? ", probably for exceeding its memory" : "", tail_of(log()));
  }
}

std::optional<uint64_t> NodeUnderTest::version() const {
  check_alive();
  try {
    return endpoint.connect().call({"VERSION"}).at(0).integer;
  } catch (const Error& error) {
    if (error.code() == Code::kNoAuth) throw;
    return std::nullopt;
  }
}

void NodeUnderTest::await_serving(double limit_seconds) const {
  if (!await(limit_seconds, [&] { return version().has_value(); }, 0.005)) {
    fail(Code::kTimeout, "{} at {} answers no reads after {} s", name(), endpoint.address, limit_seconds);
  }
}

std::map<std::string, std::string> NodeUnderTest::info() const {
  try {
    return endpoint.connect().info();
  } catch (const Error&) {
    return {};
  }
}

Meter NodeUnderTest::meter() const {
  auto fields = info();
  const auto count = [&](const char* field) { return std::strtod(fields[field].c_str(), nullptr); };
  // A store that does not count the bytes writes whole pages, of the size that the benchmark chose.
  const double page_bytes = fields.contains("store_page_bytes_written")
                                ? count("store_page_bytes_written")
                                : count("store_pages_written") * kPageBytes;
  const Usage usage = process ? process->usage() : Usage{};
  return {now(),
          process ? usage.cpu_seconds : count("processor_ms") / 1e3,
          usage.written_bytes,
          count("fleet_bytes_sent"),
          count("fleet_bytes_received"),
          count("snapshots_applied"),
          page_bytes,
          count("bodies_encoded"),
          computer ? computer->disk().traffic() : DeviceTraffic{}};
}

}  // namespace tidemark::bench
