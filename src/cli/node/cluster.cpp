// A primary or a group, and followers, as child processes, for trying things out on one machine.
#include <fmt/ranges.h>

#include <list>

#include "cli/node/address_book.h"
#include "cli/node/local.h"
#include "cli/shell/files.h"
#include "client/client.h"
#include "etcd/local_servers.h"
#include "io/memory_limit.h"
#include "io/process.h"
#include "replica/offline/offline.h"

namespace tidemark::cli {
namespace {

using namespace std::chrono_literals;
using Words = std::vector<std::string>;

constexpr auto kGroupName = "tidemark";
constexpr int kNoSuchProgram = 127;

struct Child {
  Child(std::string name, std::string address, Path log, const Words& command)
      : name(std::move(name)),
        address(std::move(address)),
        log(std::move(log)),
        process(command, this->log) {}

  [[noreturn]] void fail_with_log(int code) const {
    if (name == "etcd" && code == kNoSuchProgram)
      fail(Code::kInvalid, "a group needs the program etcd on PATH; on Debian, it is in etcd-server");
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
    prepare_directory();
    if (start_etcd() && start_primaries() && start_followers() && wait_for_group()) {
      print_addresses();
      watch();
    }
    stop();
  }

 private:
  [[nodiscard]] bool is_group() const { return command_.members > 1; }
  [[nodiscard]] bool is_pair() const { return command_.members == 2; }
  [[nodiscard]] Path path_of(const std::string& name) const { return command_.local.directory / name; }
  [[nodiscard]] std::string primary_name(unsigned number) const {
    return is_group() ? fmt::format("member-{}", number) : "primary";
  }
  [[nodiscard]] std::string fleet_list() const { return fmt::to_string(fmt::join(fleet_addresses_, ",")); }
  // A group knows its members by their addresses, so they stay the same from run to run.
  std::string address_for(const std::string& use) {
    return is_group() ? book_.address_for(use) : free_address();
  }

  void prepare_directory() {
    if (std::filesystem::exists(path_of(is_group() ? "primary" : "member-1"))) {
      fail(Code::kInvalid, "{} holds a cluster {} --members; run it so again, or choose another directory",
           command_.local.directory.string(), is_group() ? "without" : "with");
    }
    const bool has_run = std::filesystem::exists(path_of("member-2"));
    if (has_run && is_pair() == std::filesystem::exists(path_of("etcd"))) {
      fail(Code::kInvalid,
           "{} holds a cluster with --members {}; run it so again, or choose another directory",
           command_.local.directory.string(), is_pair() ? "3 or 5" : "2");
    }
    const Local first{path_of(primary_name(1)), command_.local.state_directory};
    const Environment environment = system_environment();
    if (!store_exists(environment.disk, first.directory) && !has_run)
      init_database(environment, replica_options(first));
  }

  bool start_etcd() {
    if (!is_group() || is_pair()) return true;
    const etcd::LocalServer server{path_of("etcd"), address_for("etcd"), address_for("etcd-peer")};
    etcd_.emplace("etcd", server.client_address, path_of("etcd.log"), server.command({server}));
    return wait_until_listening(*etcd_);
  }

  bool start_primaries() {
    for (unsigned number = 1; number <= command_.members; ++number)
      fleet_addresses_.push_back(address_for(primary_name(number) + "-fleet"));
    for (unsigned number = 1; number <= command_.members; ++number) {
      const std::string name = primary_name(number);
      Words options{"--fleet-listen", fleet_addresses_[number - 1]};
      if (!command_.http.empty())
        options.insert(options.end(), {"--http", number == 1 ? command_.http : address_for(name + "-http")});
      if (is_group()) {
        options.insert(options.end(),
                       {etcd_ ? "--etcd=http://" + etcd_->address : "--members=" + fleet_list(), "--group",
                        kGroupName, "--key-file", path_of(primary_name(1)) / kKeyFile});
      }
      start("primary", name, number == 1 && !command_.listen.empty() ? command_.listen : address_for(name),
            options);
    }
    return wait_until_all_listen();
  }

  bool start_followers() {
    for (unsigned number = 1; number <= command_.followers; ++number) {
      start("follower", fmt::format("follower-{}", number), free_address(),
            {"--primary", fleet_list(), "--token-file", path_of(primary_name(1)) / kFirstTokenFile,
             "--fleet-listen", free_address()});
    }
    return wait_until_all_listen();
  }

  void start(const std::string& role, const std::string& name, const std::string& address,
             const Words& options) {
    Words words{std::filesystem::read_symlink("/proc/self/exe"), role, path_of(name)};
    words.insert(words.end(), {"--name", name, "--listen", address, "--state-dir",
                               replica_options(command_.local).state_directory});
    words.insert(words.end(), options.begin(), options.end());
    words.insert(words.end(), command_.shared_options.begin(), command_.shared_options.end());
    if (shared_option("--cache-mb").empty()) {
      const uint64_t share = usable_memory_bytes() / (command_.members + command_.followers);
      words.insert(words.end(), {"--cache-mb", std::to_string(default_cache_mb(share))});
    }
    nodes_.emplace_back(name, address, path_of(name + ".log"), words);
  }

  // False if a signal to stop came first.
  bool wait_until_listening(Child& child) {
    while (!child.is_listening()) {
      if (signals_.wait_for(20ms)) return false;
      if (const auto code = child.process.poll()) child.fail_with_log(*code);
    }
    return true;
  }

  bool wait_until_all_listen() {
    return std::ranges::all_of(nodes_, [this](Child& node) { return wait_until_listening(node); });
  }

  [[nodiscard]] std::string shared_option(std::string_view name) const {
    const auto found = std::ranges::find(command_.shared_options, name);
    return found == command_.shared_options.end() ? "" : *std::next(found);
  }

  [[nodiscard]] bool sees_whole_group(const Child& member) const try {
    const std::string password_file = shared_option("--password-file");
    auto info = Client(member.address,
                       {.password = read_password(
                            password_file.empty() ? shared_option("--read-password-file") : password_file),
                        .tls_ca_file = shared_option("--tls-cert")})
                    .info();
    return info["ready"] == "1" && info["group_has_majority"] == "1" &&
           info["group_members"] == std::to_string(command_.members);
  } catch (const Error&) {
    return true;  // There is no asking, as when its certificate is for another name.
  }

  // Until then, to kill the primary would be to stop the group.
  bool wait_for_group() {
    const auto is_unready = [this](const Child& node) {
      return node.name.starts_with("member") && !sees_whole_group(node);
    };
    for (const Instant end = Instant::clock::now() + 30s; Instant::clock::now() < end;) {
      if (std::ranges::none_of(nodes_, is_unready)) return true;
      if (signals_.wait_for(20ms)) return false;
    }
    fmt::print(stderr, "Not every member counts yet; see 'tidemark status'.\n");
    return true;
  }

  void print_addresses() const {
    for (const Child& node : nodes_) fmt::print("{:<13} {}\n", node.name, node.address);
    fmt::print("{:<13} {}\n", "fleet-listen", fleet_list());
    if (!command_.http.empty()) fmt::print("{:<13} {}\n", "http", command_.http);
    if (etcd_) fmt::print("{:<13} http://{}\n{:<13} {}\n", "etcd", etcd_->address, "group", kGroupName);
    std::fflush(stdout);
    fmt::print(stderr, "Logs are in {}. Stop with Ctrl-C.\n", command_.local.directory.string());
  }

  static bool report_exit(Child& child) {
    const auto code = child.process.poll();
    if (code)
      fmt::print(stderr, "{} exited with code {}; its log is {}\n", child.name, *code, child.log.string());
    return code.has_value();
  }

  // The others go on when one ends, since killing a node is one of the things to try.
  void watch() {
    while (!signals_.wait_for(200ms)) {
      nodes_.remove_if(report_exit);
      if (etcd_ && report_exit(*etcd_)) etcd_.reset();
      if (nodes_.empty()) fail(Code::kIo, "every node has exited");
    }
  }

  void stop() {
    // A primary hands its last commits to the followers, so they stop after it.
    for (const bool followers : {false, true}) {
      const auto is_due = [&](const Child& node) { return node.name.starts_with("follower") == followers; };
      for (const Child& node : nodes_) {
        if (is_due(node)) node.process.signal(SIGTERM);
      }
      for (Child& node : nodes_) {
        if (is_due(node)) node.process.wait();
      }
    }
    for (Child& node : nodes_) {
      if (const int code = node.process.wait(); code != 0) node.fail_with_log(code);
    }
  }

  const ClusterCommand& command_;
  StopSignals signals_;
  AddressBook book_{path_of("addresses")};
  Words fleet_addresses_;
  std::optional<Child> etcd_;
  std::list<Child> nodes_;
};

}  // namespace

void run_cluster(const ClusterCommand& command) { Cluster(command).run(); }

}  // namespace tidemark::cli
