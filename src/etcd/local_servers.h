// etcd servers on this machine, for trials and benchmarks.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace tidemark::etcd {

struct LocalServer {
  std::filesystem::path directory;
  std::string client_address;
  std::string peer_address;

  [[nodiscard]] std::string url() const { return "http://" + client_address; }
  // The command that starts it as one of `cluster`. The program is found through PATH.
  [[nodiscard]] std::vector<std::string> command(const std::vector<LocalServer>& cluster) const;
};

}  // namespace tidemark::etcd
