#include "bench/machines.h"

#include <fmt/ranges.h>
#include <unistd.h>

#include <fstream>
#include <ranges>

#include "bench/clock.h"
#include "bench/sockets.h"
#include "io/free_address.h"

namespace tidemark::bench {
namespace {

constexpr double kPulseSeconds = 1;
constexpr double kLeavingSeconds = 5;
constexpr size_t kMachinesNamed = 8;

// Keys are such a prefix, the machine's number, a slash, and one of the words below.
constexpr std::string_view kOfDriver = "d/";
constexpr std::string_view kOfOthers = "o/";
constexpr std::string_view kPulse = "pulse";
constexpr std::string_view kPhase = "phase";
constexpr std::string_view kLeft = "left";

std::string measurement_key(size_t machine) { return fmt::format("measured/{}", machine); }
size_t last_machine(const Options& options) { return std::max<size_t>(1, options.machines.size()) - 1; }
unsigned all_followers(const Options& options) {
  return std::max(options.followers, options.returning) + options.at_sea;
}

}  // namespace

std::filesystem::path make_scratch(const Options& options, std::string_view kind, Cleanup& cleanup) {
  std::filesystem::path scratch = options.directory / fmt::format("tidemark-bench-{}{}", getpid(), kind);
  std::filesystem::create_directories(options.directory);
  if (!std::filesystem::create_directory(scratch))
    fail(Code::kInvalid, "{} exists already", scratch.string());
  // After a kill, the nodes take a moment to end.
  if (!options.keep)
    cleanup.add(fmt::format("for try in $(seq 50); do rm -rf {} 2>/dev/null && break; sleep 0.1; done",
                            for_shell(scratch)));
  return scratch;
}

size_t machine_of_member(const Options& options, size_t member) {
  return std::min(1 + member, last_machine(options));
}

size_t machine_of_follower(const Options& options, size_t follower) {
  const size_t first = machine_of_member(options, options.members);
  const size_t count = std::max<size_t>(all_followers(options), follower + 1);
  const size_t machines = last_machine(options) + 1 - first;
  if (options.ship_machines == 0) return first + follower * machines / count;
  const size_t ships = options.returning + options.at_sea;
  const size_t relays = count - ships;
  if (options.ship_machines >= machines)
    fail(Code::kInvalid, "--ship-machines must leave one of the followers' {} machines to the relays",
         machines);
  const size_t ashore = machines - options.ship_machines;
  if (follower < relays) return first + follower * ashore / relays;
  return first + ashore + (follower - relays) * options.ship_machines / ships;
}

unsigned followers_here(const Options& options) {
  return std::ranges::count_if(std::views::iota(0U, all_followers(options)), [&](unsigned follower) {
    return machine_of_follower(options, follower) == options.machine;
  });
}

Machines::Machines(const Options& options, const std::string& settings) : options_(options) {
  if (!options.password_file.empty()) std::ifstream(options.password_file) >> client_options_.password;
  if (own_ > last_machine(options))
    fail(Code::kInvalid, "there is no machine {}; they are counted from 0, in the order of --machines", own_);
  if (options.machines.size() < 2) return;
  if (options.database.empty() || client_options_.password.empty())
    fail(Code::kInvalid, "several machines need --database and --password-file, with the same files on each");
  asio::io_context lookups;
  for (const std::string& host : options.machines) {
    boost::system::error_code error;
    const auto found = tcp::resolver(lookups).resolve(tcp::v4(), host, "", error);
    if (error) fail(Code::kInvalid, "the machine '{}' has no IPv4 address: {}", host, error.message());
    const std::string address = found.begin()->endpoint().address().to_string();
    if (std::ranges::find(hosts_, address) != hosts_.end())
      fail(Code::kInvalid, "--machines has the address {} twice", address);
    hosts_.push_back(address);
    if (const size_t machine = hosts_.size() - 1; drives() != (machine == 0)) others_[machine] = {};
  }
  ports_taken_.resize(hosts_.size());
  notes_ = {"notes", next_address(0), client_options_};
  notes_.options.timeout =
      std::chrono::ceil<std::chrono::milliseconds>(as_duration(options.patience_seconds));
  if (drives()) start_database();
  await_arrivals(settings);
}

std::string Machines::name(size_t machine) const {
  return several() ? fmt::format("machine {} ({})", machine, options_.machines[machine]) : "this machine";
}

std::string Machines::names(const std::vector<size_t>& machines) const {
  std::vector<std::string> words;
  for (const size_t machine : machines | std::views::take(kMachinesNamed)) words.push_back(name(machine));
  if (machines.size() > words.size()) words.push_back(fmt::format("{} more", machines.size() - words.size()));
  return fmt::to_string(fmt::join(words, ", "));
}

std::string Machines::next_address(size_t machine) {
  if (!several()) return free_address();
  const unsigned port = options_.first_port + ports_taken_[machine]++;
  if (port > UINT16_MAX) fail(Code::kInvalid, "{} has run out of ports; lower --port", name(machine));
  return fmt::format("{}:{}", hosts_[machine], port);
}

// Of the benchmark's own build, whichever is measured.
void Machines::start_database() {
  const std::filesystem::path scratch = make_scratch(options_, "-notes", cleanup_);
  const std::string program = std::filesystem::read_symlink("/proc/self/exe").replace_filename("tidemark");
  const std::string state = "--state-dir=" + (scratch / "state").string();
  run_or_fail({program, "init", scratch / "data", state}, scratch / "log");
  database_.emplace(std::vector<std::string>{program, "primary", scratch / "data", state, "--cache-mb=64",
                                             "--listen", notes_.address, "--fleet-listen=127.0.0.1:0",
                                             "--password-file", options_.password_file},
                    scratch / "log");
  notes_.name = scratch / "log";
}

void Machines::await_arrivals(const std::string& settings) {
  const double patience = options_.patience_seconds;
  std::string refusal;
  const auto connected = [&] {
    if (database_ && database_->poll())
      fail(Code::kIo, "the driver cannot listen on {}:\n{}", notes_.address, tail_of(notes_.name));
    try {
      tell(client_.emplace(notes_.connect()), kPulse, "first");
      return true;
    } catch (const Error& error) {
      if (error.code() == Code::kNoAuth) throw;
      refusal = error.what();
      return false;
    }
  };
  if (!await(patience, connected, 0.1))
    fail(Code::kTimeout, "the driver, {}, has not answered in {} s: {}", name(0), patience, refusal);
  listener_ = std::jthread([this, client = notes_.connect()](const std::stop_token& stop) mutable {
    listen(stop, std::move(client));
  });
  try {
    share(settings);
    meet("the start", patience, [] {});
    for (size_t machine = 0; const std::string& theirs : drives() ? gather() : std::vector<std::string>()) {
      if (theirs != settings)
        fail(Code::kInvalid, "{} was given other options than the driver", name(machine));
      ++machine;
    }
    meet("the check of the options", patience, [] {});
  } catch (const Error& error) {
    leave(error.what());
    throw;
  }
}

void Machines::tell(Client& client, std::string_view what, std::string_view value) const {
  client.call({"SET", fmt::format("{}{}/{}", drives() ? kOfDriver : kOfOthers, own_, what), value});
}

void Machines::listen(const std::stop_token& stop, Client client) {
  const std::string start(drives() ? kOfOthers : kOfDriver);
  std::string since = "0";
  double pulsed = -kPulseSeconds;
  try {
    while (!stop.stop_requested()) {
      if (now() > pulsed + kPulseSeconds) tell(client, kPulse, std::to_string(pulsed = now()));
      const Reply changes =
          client.call({"CHANGES", since, start, start + "~", "LIMIT", "100000", "BLOCK", "200"});
      since = std::to_string(changes.at(0).integer);
      const std::scoped_lock lock(mutex_);
      for (const Reply& change : changes.at(2).elements) {
        if (change.at(0).text == "PUT") hear(change.at(1).text.substr(start.size()), change.at(2).text);
      }
      for (auto& [machine, other] : others_) {
        if (other.left || other.heard == 0 || now() < other.heard + options_.patience_seconds) continue;
        other.left = true;
        driver_lost_ = machine == 0;
        if (problem_.empty())
          problem_ = fmt::format("{} has not been heard for {} s", name(machine), options_.patience_seconds);
      }
      // At once, since the driver may be long in a load.
      if (drives() && !problem_.empty()) tell(client, kLeft, problem_);
      changed_.notify_all();
    }
  } catch (const Error& error) {
    const std::scoped_lock lock(mutex_);
    if (problem_.empty() && (drives() || !others_[0].left))
      problem_ = fmt::format("the driver, {}, is lost: {}", name(0), error.what());
    driver_lost_ = true;
  }
}

void Machines::hear(const std::string& key, const std::string& value) {
  const size_t machine = std::strtoul(key.c_str(), nullptr, 10);
  const auto other = others_.find(machine);
  if (other == others_.end()) return;
  if (key.ends_with(kPulse) && std::exchange(other->second.pulse, value) != value)
    other->second.heard = now();
  if (key.ends_with(kPhase)) other->second.phase = value;
  if (!key.ends_with(kLeft)) return;
  other->second.left = true;
  if (problem_.empty() && !value.empty()) problem_ = fmt::format("{} says: {}", name(machine), value);
}

void Machines::check() const {
  const std::scoped_lock lock(mutex_);
  if (!problem_.empty()) fail(Code::kIo, "{}", problem_);
}

std::vector<size_t> Machines::not_at(const std::string& phase) const {
  std::vector<size_t> machines;
  for (const auto& [machine, other] : others_) {
    if (other.phase != phase) machines.push_back(machine);
  }
  return machines;
}

// The others say that they are there, and go on when the driver says it too.
void Machines::meet(std::string_view phase, double limit, const std::function<void()>& meanwhile) {
  if (!several()) return;
  const std::string numbered = fmt::format("{} {}", ++phases_, phase);
  if (!drives()) tell(*client_, kPhase, numbered);
  for (const double deadline = now() + limit;; check(), meanwhile()) {
    std::unique_lock lock(mutex_);
    if (changed_.wait_for(lock, as_duration(0.1), [&] { return not_at(numbered).empty(); })) break;
    if (drives() && now() > deadline)
      fail(Code::kTimeout, "gave up after {:.0f} s of waiting at {} for {}", limit, phase,
           names(not_at(numbered)));
  }
  if (drives()) tell(*client_, kPhase, numbered);
}

void Machines::share(std::string measurement) {
  if (!drives()) client_->call({"SET", measurement_key(own_), measurement});
  shared_ = std::move(measurement);
}

std::vector<std::string> Machines::gather() {
  std::vector<std::string> all{shared_};
  for (size_t machine = 1; machine < hosts_.size(); ++machine)
    all.push_back(client_->call({"GET", measurement_key(machine)}).text);
  return all;
}

// The database ends with the driver, which therefore waits until the others have read its last words.
void Machines::leave(const std::string& problem) {
  if (!several()) return;
  const auto all_left = [&] {
    return std::ranges::all_of(others_ | std::views::values,
                               [](const Other& other) { return other.left || other.heard == 0; });
  };
  std::unique_lock lock(mutex_);
  if (problem_.empty()) problem_ = problem;
  if (driver_lost_) return;
  lock.unlock();
  try {
    tell(*client_, kLeft, problem);
  } catch (const Error&) {
    return;  // they will find that it is silent
  }
  lock.lock();
  if (drives()) changed_.wait_for(lock, as_duration(kLeavingSeconds), all_left);
}

}  // namespace tidemark::bench
