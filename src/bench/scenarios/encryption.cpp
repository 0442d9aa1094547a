// What encryption adds to a backup, and to the commands that read one.
#include <sys/resource.h>

#include "bench/scenarios/field_set_up.h"
#include "bench/scenarios/scenarios.h"

namespace tidemark::bench {
namespace {

struct CommandTimes {
  std::vector<double> clock;
  std::vector<double> processor;
};

// The primary's, and that of the commands that have ended.
double processor_seconds(Rig& rig) {
  rusage ended{};
  getrusage(RUSAGE_CHILDREN, &ended);
  const auto seconds = [](timeval time) {
    return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
  };
  return seconds(ended.ru_utime) + seconds(ended.ru_stime) + rig.primary().process->usage().cpu_seconds;
}

void report_added(Report& report, const std::string& name, std::vector<double> plain,
                  std::vector<double> encrypted) {
  std::ranges::sort(plain);
  std::ranges::sort(encrypted);
  const size_t middle = plain.size() / 2;
  report.figure(name, "{:.2f} s ({:.2f} to {:.2f}), encrypted {:.2f} s ({:.2f} to {:.2f})", plain[middle],
                plain.front(), plain.back(), encrypted[middle], encrypted.front(), encrypted.back());
  report.headline(name + "_added_percent", 100 * (encrypted[middle] / plain[middle] - 1), 1);
}

}  // namespace

void encryption(Rig& rig) {
  if (rig.options.trials == 0) fail(Code::kInvalid, "--trials must be at least 1");
  rig.load();
  // So that no checkpoint runs meanwhile.
  rig.primary().stop();
  start_primary_again(rig);
  const Deployment& deployment = rig.deployment;
  const std::string key = deployment.scratch() / "vault";
  const std::string backup = deployment.scratch() / "backup";
  const std::string restored = deployment.scratch() / "restored";
  deployment.run_tool({"key", "generate", "--output", key});
  const std::vector<std::vector<std::string>> commands{
      {"backup", rig.primary().endpoint.address, backup, "--encrypt-to=" + key + ".pub"},
      {"verify", backup, "--decrypt-key-file=" + key},
      {"restore", restored, "--from", backup, deployment.state_option(), "--decrypt-key-file=" + key}};

  rig.report.step("plain and encrypted in turns, {} times each", rig.options.trials);
  std::map<std::string, std::array<CommandTimes, 2>> times;
  for (unsigned turn = 0; turn < 2 * rig.options.trials; ++turn) {
    for (std::vector<std::string> words : commands) {
      if (turn % 2 == 0) words.pop_back();
      CommandTimes& own = times[words.front()].at(turn % 2);
      const double before = processor_seconds(rig);
      own.clock.push_back(timed([&] { deployment.run_tool(words); }));
      own.processor.push_back(processor_seconds(rig) - before);
    }
    std::filesystem::remove(backup);
    std::filesystem::remove_all(restored);
  }
  for (const auto& [name, both] : times) {
    report_added(rig.report, name + "_clock", both[0].clock, both[1].clock);
    report_added(rig.report, name + "_processor", both[0].processor, both[1].processor);
  }
}

}  // namespace tidemark::bench
