// The machines that one run is spread over. Each runs the same scenario, and does its own part of it. They
// tell each other only which phase they have reached and what they have measured, as keys in a small database
// that machine 0 keeps. That machine, the driver, also commits, reads and prints the figures.
#pragma once

#include <condition_variable>
#include <functional>
#include <thread>

#include "bench/cleanup.h"
#include "bench/endpoint.h"
#include "bench/options.h"
#include "io/process.h"

namespace tidemark::bench {

// A new folder in `options.directory`, which is removed unless the options keep it.
std::filesystem::path make_scratch(const Options& options, std::string_view kind, Cleanup& cleanup);

// The driver has a machine to itself and so has each member, if there are enough. The followers fill the rest
// in order.
size_t machine_of_member(const Options& options, size_t member);
size_t machine_of_follower(const Options& options, size_t follower);
unsigned followers_here(const Options& options);

class Machines {
 public:
  // Returns once all have come, with the same `settings`.
  Machines(const Options& options, const std::string& settings);
  Machines(const Machines&) = delete;

  [[nodiscard]] bool several() const { return hosts_.size() > 1; }
  [[nodiscard]] bool drives() const { return own_ == 0; }
  [[nodiscard]] const ClientOptions& client_options() const { return client_options_; }
  [[nodiscard]] std::string name(size_t machine) const;
  // Every machine must ask in the same order.
  std::string next_address(size_t machine);

  // Returns on all machines at once, when the last has reached this phase. The driver waits for `limit`
  // seconds, and the others for as long as it is heard. `meanwhile` is called often, and may throw.
  void meet(std::string_view phase, double limit, const std::function<void()>& meanwhile);
  // Throws if another machine has failed, or is no longer heard.
  void check() const;
  // Before a meeting, and the other after it: what each machine has last shared, in their order.
  void share(std::string measurement);
  std::vector<std::string> gather();
  // Tells the others how the run has ended here: with a problem, or with none.
  void leave(const std::string& problem);

 private:
  struct Other {
    std::string phase;  // its number and name
    std::string pulse;
    double heard = 0;  // never, for 0
    bool left = false;
  };

  void start_database();
  void await_arrivals(const std::string& settings);
  void tell(Client& client, std::string_view what, std::string_view value) const;
  void listen(const std::stop_token& stop, Client client);
  void hear(const std::string& key, const std::string& value);
  // Those whose phase this machine waits for, and who are not at it.
  [[nodiscard]] std::vector<size_t> not_at(const std::string& phase) const;
  [[nodiscard]] std::string names(const std::vector<size_t>& machines) const;

  const Options& options_;
  const size_t own_ = options_.machine;
  std::vector<std::string> hosts_;
  std::vector<unsigned> ports_taken_;
  ClientOptions client_options_;
  unsigned phases_ = 0;
  std::string shared_;
  Cleanup cleanup_;
  std::optional<Process> database_;
  Endpoint notes_;
  std::optional<Client> client_;

  mutable std::mutex mutex_;
  std::condition_variable changed_;
  std::map<size_t, Other> others_;  // the driver hears all, and they hear only it
  std::string problem_;             // the first
  bool driver_lost_ = false;
  std::jthread listener_;
};

}  // namespace tidemark::bench
