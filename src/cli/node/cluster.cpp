// A primary and its followers as child processes, for trying things out on one machine.
#include <list>

#include "cli/node/local.h"
#include "client/client_socket.h"
#include "io/free_address.h"
#include "io/process.h"
#include "replica/offline/offline.h"

namespace tidemark::cli {
namespace {

using namespace std::chrono_literals;

struct Member {
  Member(std::string name, std::string address, Path log, const std::vector<std::string>& command)
      : name(std::move(name)),
        address(std::move(address)),
        log(std::move(log)),
        process(command, this->log) {}

  [[noreturn]] void fail_with_log(int code) const {
    fmt::print(stderr, "{}\n", tail_of(log));
    fail(Code::kIo, "{} exited with code {}; its log is {}", name, code, log.string());
  }

  [[nodiscard]] bool is_listening() const {
    try {
      const ClientSocket probe(address, {});
      return true;
    } catch (const Error&) {
      return false;
    }
  }

  std::string name;
  std::string address;
  Path log;
  Process process;
};

class Cluster {
 public:
  explicit Cluster(const ClusterCommand& command) : command_(command) {}

  void run() {
    const Local primary{command_.local.directory / "primary", command_.local.state_directory};
    const Environment environment = system_environment();
    if (!Store::exists(environment.disk, primary.directory))
      init_database(environment, replica_options(primary));

    const std::string fleet_address = free_address();
    std::vector<std::string> options{"--fleet-listen", fleet_address};
    if (!command_.http.empty()) options.insert(options.end(), {"--http", command_.http});
    start("primary", "primary", command_.listen.empty() ? free_address() : command_.listen, options);
    if (wait_until_listening()) {
      for (unsigned number = 1; number <= command_.followers; ++number) {
        start("follower", fmt::format("follower-{}", number), free_address(),
              {"--primary", fleet_address, "--token-file", primary.directory / kFirstTokenFile,
               "--fleet-listen", free_address()});
      }
      if (wait_until_listening()) {
        print_addresses(fleet_address);
        watch();
      }
    }
    stop();
  }

 private:
  void start(const std::string& role, const std::string& name, const std::string& address,
             const std::vector<std::string>& options) {
    const Path directory = command_.local.directory / name;
    std::vector<std::string> words{std::filesystem::read_symlink("/proc/self/exe"),
                                   role,
                                   directory,
                                   "--name",
                                   name,
                                   "--listen",
                                   address,
                                   "--state-dir",
                                   replica_options(command_.local).state_directory};
    words.insert(words.end(), options.begin(), options.end());
    words.insert(words.end(), command_.shared_options.begin(), command_.shared_options.end());
    members_.emplace_back(name, address, directory.string() + ".log", words);
  }

  // False if a signal to stop came first.
  bool wait_until_listening() {
    for (Member& member : members_) {
      while (!member.is_listening()) {
        if (signals_.wait_for(20ms)) return false;
        if (const auto code = member.process.poll()) member.fail_with_log(*code);
      }
    }
    return true;
  }

  void print_addresses(const std::string& fleet_address) const {
    for (const Member& member : members_) fmt::print("{:<13} {}\n", member.name, member.address);
    fmt::print("{:<13} {}\n", "fleet-listen", fleet_address);
    if (!command_.http.empty()) fmt::print("{:<13} {}\n", "http", command_.http);
    std::fflush(stdout);
    fmt::print(stderr, "Logs are in {}. Stop with Ctrl-C.\n", command_.local.directory.string());
  }

  // The others go on when one ends, since killing a node is one of the things to try.
  void watch() {
    while (!signals_.wait_for(200ms)) {
      members_.remove_if([](Member& member) {
        const auto code = member.process.poll();
        if (code)
          fmt::print(stderr, "{} exited with code {}; its log is {}\n", member.name, *code,
                     member.log.string());
        return code.has_value();
      });
      if (members_.empty()) fail(Code::kIo, "every node has exited");
    }
  }

  void stop() {
    // The primary first, which hands its last commits to the followers.
    if (!members_.empty()) {
      members_.front().process.signal(SIGTERM);
      members_.front().process.wait();
    }
    for (const Member& member : members_) member.process.signal(SIGTERM);
    for (Member& member : members_) member.process.wait();
    for (Member& member : members_) {
      if (const int code = member.process.wait(); code != 0) member.fail_with_log(code);
    }
  }

  const ClusterCommand& command_;
  StopSignals signals_;
  std::list<Member> members_;
};

}  // namespace

void run_cluster(const ClusterCommand& command) { Cluster(command).run(); }

}  // namespace tidemark::cli
