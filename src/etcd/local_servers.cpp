#include "etcd/local_servers.h"

#include <fmt/ranges.h>

namespace tidemark::etcd {

std::vector<std::string> LocalServer::command(const std::vector<LocalServer>& cluster) const {
  std::vector<std::string> peers;
  peers.reserve(cluster.size());
  for (const LocalServer& server : cluster)
    peers.push_back(fmt::format("{}=http://{}", server.directory.filename().string(), server.peer_address));
  return {"etcd",
          "--name=" + directory.filename().string(),
          "--data-dir=" + directory.string(),
          "--listen-client-urls=" + url(),
          "--advertise-client-urls=" + url(),
          "--listen-peer-urls=http://" + peer_address,
          "--initial-advertise-peer-urls=http://" + peer_address,
          fmt::format("--initial-cluster={}", fmt::join(peers, ","))};
}

}  // namespace tidemark::etcd
