#include "bench/etcd_cluster.h"

#include "base/error.h"
#include "bench/clock.h"
#include "etcd/gateway.h"

namespace tidemark::bench {
namespace {

constexpr double kElectionSeconds = 30;

bool leads(const etcd::LocalServer& server) try {
  const auto status = etcd::Gateway(server.url(), {}).call("/v3/maintenance/status", {}, [end = now() + 1] {
    return now() < end;
  });
  return status.contains("leader") && status.at("leader") == status.at("header").at("member_id");
} catch (const Error&) {
  return false;
}

}  // namespace

EtcdCluster::EtcdCluster(const std::filesystem::path& directory,
                         const std::function<std::string()>& next_address)
    : processes_(3) {
  for (size_t index = 0; index < processes_.size(); ++index)
    servers_.push_back({directory / fmt::format("etcd-{}", index + 1), next_address(), next_address()});
}

void EtcdCluster::start() {
  for (size_t index = 0; index < servers_.size(); ++index) restart(index);
  std::ignore = leader();
}

std::string EtcdCluster::urls() const {
  std::string list;
  for (const etcd::LocalServer& server : servers_) list += (list.empty() ? "" : ",") + server.url();
  return list;
}

size_t EtcdCluster::leader() const {
  for (const double end = now() + kElectionSeconds; now() < end; sleep_for(0.05)) {
    for (size_t index = 0; index < servers_.size(); ++index) {
      if (processes_[index]->poll())
        fail(Code::kIo, "etcd, which must be on PATH, ended:\n{}",
             tail_of(servers_[index].directory.string() + ".log"));
      if (leads(servers_[index])) return index;
    }
  }
  fail(Code::kTimeout, "etcd has no leader after {} s", kElectionSeconds);
}

void EtcdCluster::restart(size_t server) {
  processes_[server].reset();
  processes_[server] = std::make_unique<Process>(servers_[server].command(servers_),
                                                 servers_[server].directory.string() + ".log");
}

}  // namespace tidemark::bench
