#include "bench/node_states.h"

#include <boost/json.hpp>
#include <fstream>
#include <numeric>

#include "workload/random.h"

namespace tidemark::bench {

std::map<std::string, ThreadState> active_threads(pid_t pid) {
  std::map<std::string, ThreadState> threads;
  std::error_code ended;
  for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", pid), ended), end; task != end;
       task.increment(ended)) {
    std::string line;  // as "12 (name) R ..."
    std::getline(std::ifstream(task->path() / "stat"), line);
    const size_t name_start = line.find('(') + 1;
    const size_t name_end = line.rfind(") ");
    if (name_end == std::string::npos) continue;
    const char letter = line[name_end + 2];
    if (letter != 'R' && letter != 'D') continue;
    const std::string name = line.substr(name_start, name_end - name_start);
    const ThreadState running = name == "fleet-net" ? ThreadState::kSending : ThreadState::kComputing;
    threads[name] = std::max(threads[name], letter == 'R' ? running : ThreadState::kOnDisk);
  }
  return threads;
}

StateSampler::StateSampler(const std::vector<NodeUnderTest*>& nodes) : nodes_(nodes), states_(nodes.size()) {
  // Which keeps this thread to a few hundredths of a core.
  const double interval = std::max(0.05, 0.01 * static_cast<double>(nodes.size()));
  take_sample();
  thread_ = std::jthread([this, interval](const std::stop_token& stop) {
    // At uneven times, or they could keep step with a node's timers.
    for (workload::SplitMix random{1}; !stop.stop_requested(); take_sample())
      sleep_for(interval * (0.5 + random.unit()));
  });
}

void StateSampler::take_sample() {
  std::ifstream file("/proc/stat");
  std::string name;
  std::array<double, 8> ticks{};  // user, nice, system, idle, iowait, irq, softirq and steal
  file >> name;
  for (double& each : ticks) file >> each;
  machine_.push_back(
      {now() - start_, std::accumulate(ticks.begin(), ticks.end(), 0.0), ticks[3] + ticks[4], ticks[7]});
  for (size_t index = 0; index < nodes_.size(); ++index) {
    ThreadState most = ThreadState::kWaiting;
    for (const auto& [thread, state] : active_threads(nodes_[index]->process->pid()))
      most = std::max(most, state);
    states_[index] += static_cast<char>('0' + static_cast<int>(most));
  }
}

std::string StateSampler::finish() {
  thread_ = {};
  boost::json::object nodes;
  for (size_t index = 0; index < nodes_.size(); ++index)
    nodes[nodes_[index]->name()] = boost::json::array{states_[index], nodes_[index]->peak_memory()};
  return serialize(boost::json::object{{"samples", boost::json::value_from(machine_)}, {"nodes", nodes}});
}

double NodeStates::Tally::percent(ThreadState state) const {
  return 100 * of.at(static_cast<size_t>(state)) / std::max(1.0, std::accumulate(of.begin(), of.end(), 0.0));
}

NodeStates::NodeStates(const std::vector<std::string>& samplers, double start) : start_(start) {
  for (const std::string& text : samplers) {
    const boost::json::value sampler = boost::json::parse(text);
    machines_.push_back({value_to<decltype(Machine::samples)>(sampler.at("samples")),
                         value_to<decltype(Machine::nodes)>(sampler.at("nodes"))});
  }
}

size_t NodeStates::samples_before(size_t machine, double time) const {
  const auto& samples = machines_.at(machine).samples;
  return std::ranges::lower_bound(samples, time - start_, {}, [](const auto& each) { return each[0]; }) -
         samples.begin();
}

void NodeStates::add_to(Tally& tally, const NodeUnderTest& node, double from, double to) const {
  const std::string& states = machines_.at(node.machine).nodes.at(node.name()).first;
  for (size_t index = samples_before(node.machine, from); index < samples_before(node.machine, to); ++index)
    ++tally.of.at(states.at(index) - '0');
}

NodeStates::Load NodeStates::load(size_t machine, double from, double to) const {
  const auto& samples = machines_.at(machine).samples;
  const auto at = [&](double time) {
    return samples.at(std::min(samples_before(machine, time), samples.size() - 1));
  };
  const auto percent = [first = at(from), last = at(to)](size_t column) {
    return 100 * (last.at(column) - first.at(column)) / std::max(1.0, last[1] - first[1]);
  };
  return {percent(1) - percent(2) - percent(3), percent(3)};
}

double NodeStates::peak_memory(const NodeUnderTest& node) const {
  return machines_.at(node.machine).nodes.at(node.name()).second;
}

}  // namespace tidemark::bench
