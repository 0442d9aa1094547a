// Three etcd servers of the benchmark's own.
#pragma once

#include <functional>
#include <memory>

#include "etcd/local_servers.h"
#include "io/process.h"

namespace tidemark::bench {

class EtcdCluster {
 public:
  EtcdCluster(const std::filesystem::path& directory, const std::function<std::string()>& next_address);

  // Returns once they have a leader.
  void start();

  [[nodiscard]] std::string urls() const;
  [[nodiscard]] const std::string& leader_address() const { return servers_[leader()].client_address; }
  [[nodiscard]] size_t leader() const;
  void signal(size_t server, int number) const { processes_[server]->signal(number); }
  // Kills it if it runs.
  void restart(size_t server);

 private:
  std::vector<etcd::LocalServer> servers_;
  std::vector<std::unique_ptr<Process>> processes_;
};

}  // namespace tidemark::bench
