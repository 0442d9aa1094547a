// Serves a Node to clients, over RESP and HTTP. docs/protocol.md and docs/http.md describe both.
#pragma once

#include <chrono>
#include <cstddef>
#include <filesystem>
#include <memory>
#include <optional>
#include <string>

namespace tidemark {

class Node;
namespace server {
class StartingServer;
}

struct ServerLimits {
  // RESP and HTTP together. Lowered to fit the process's limit on open files.
  size_t max_connections = 10'000;
  // Requests, commits and replies in memory, beyond a small allowance for each connection.
  size_t max_buffered_bytes = size_t{512} << 20;
  // A connection that sends nothing for this long is closed. Zero keeps it.
  std::chrono::milliseconds idle_timeout = std::chrono::hours(1);
  // The longest that a peer may take to log in, or stall within a request or a reply.
  std::chrono::milliseconds stall_timeout = std::chrono::seconds(30);
  // For the followers of each token together. A large request or reply counts as several.
  size_t forwarded_per_second = 50'000;
};

struct ServerOptions {
  std::string listen;  // host:port; port 0 takes a free one
  std::string http;    // empty for no HTTP
  // The secrets themselves, or empty for none. An address beyond loopback needs at least one.
  std::string password;
  std::string read_password;
  std::optional<std::string> users;  // the content of a users file
  // How long the passwords that reload() replaces stay valid.
  std::chrono::milliseconds password_grace = std::chrono::minutes(10);
  // PEM files. With them, both addresses speak only TLS.
  std::filesystem::path tls_cert;
  std::filesystem::path tls_key;
  std::filesystem::path etcd_cert;  // only for the metric of its expiry
  unsigned network_threads = 0;     // at most; 0 goes by the number of cores
  // Lets a follower or a standby serve GET and its kin, so that stock clients can read there. It is off
  // because their replies do not report a version: journal/redis-requests.md.
  bool plain_reads = false;
  ServerLimits limits;
};

class Server {
 public:
  // Binds and starts serving, on threads of its own. Throws Error(kInvalid) for bad options and
  // Error(kIo) for an address that cannot be resolved or bound. It takes the HTTP address from `starting`, if
  // given.
  Server(Node& node, const ServerOptions& options, server::StartingServer* starting = nullptr);
  Server(const Server&) = delete;
  // Closes every connection and makes no more calls to the node. Destroy the Server before its Node;
  // callbacks that the node runs or drops later are harmless.
  ~Server();

  // Takes the options' passwords, users and certificate for later logins and connections. If it throws, it
  // has taken none. They must set the same of these as at the start.
  void reload(const ServerOptions& options);

  // As bound, so with the real port. The HTTP address is empty if there is none.
  [[nodiscard]] std::string address() const;
  [[nodiscard]] std::string http_address() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace tidemark
