// Times `tidemark import` of a file in the workload's own order and then in key order, and checks each by an
// export.
#include <fstream>

#include "bench/scenarios/scenarios.h"
#include "text/encodings.h"

namespace tidemark::bench {
namespace {

// Returns the bytes of keys and values.
double write_records(const Options& options, const std::filesystem::path& path) {
  std::ofstream file(path);
  file.exceptions(std::ios::failbit | std::ios::badbit);
  const auto records = workload::make(options.workload, options.trace);
  double bytes = 0;
  std::string lines;
  for (workload::Batch batch; records->load(batch); lines.clear()) {
    for (size_t index = 0; index < batch.size(); ++index) {
      append_json_record(lines, batch[index].key, batch[index].value);
      lines += '\n';
    }
    file << lines;
    bytes += static_cast<double>(batch.payload().size());
  }
  file.close();
  return bytes;
}

// The same for any order of the lines.
uint64_t fingerprint_of_lines(const std::filesystem::path& path) {
  std::ifstream file(path);
  uint64_t sum = 0;
  for (std::string line; std::getline(file, line);) sum += Ledger::fingerprint(line);
  return sum;
}

}  // namespace

void import_and_export(Rig& rig) {
  const Deployment& deployment = rig.deployment;
  const Endpoint& primary = rig.primary().endpoint;
  const std::filesystem::path file = deployment.scratch() / "records.jsonl";
  rig.report.step("writing {} MB of {} as JSON Lines", rig.options.trace.size_mb, rig.options.workload);
  const double megabytes = write_records(rig.options, file) / kMb;
  const uint64_t expected = fingerprint_of_lines(file);
  const auto time_tool = [&](const std::string& name, const std::vector<std::string>& arguments) {
    const double rate = megabytes / timed([&] { deployment.run_tool(arguments); });
    rig.report.figure(name, "{:.0f} MB/s of keys and values", rate);
    return rate;
  };
  for (const std::string order : {"unsorted", "sorted"}) {
    const double rate = time_tool(
        order + " import",
        {"import", primary.address, file, deployment.state_option(), "--temp-dir", deployment.scratch()});
    rig.report.headline(order + "_mb_s", rate, 0);
    std::filesystem::remove(file);
    time_tool("export", {"export", primary.address, file});
    if (fingerprint_of_lines(file) != expected)
      rig.ledger.submit_violation("an export differs from the import");
    primary.connect().call({"COMMIT", "DELRANGE", "", ""});
    // Ends the export's pin, which would keep the old pages.
    rig.primary().stop();
    rig.primary().start();
    rig.primary().await_serving(rig.options.give_up_seconds);
  }
}

}  // namespace tidemark::bench
