// A connection for a command that may pause for longer than the node lets a client idle or stall.
#pragma once

#include <optional>

#include "cli/remote/members.h"

namespace tidemark::cli {

class LastingClient {
 public:
  using Connect = Client (*)(const std::string& address, const ClientOptions& options);

  LastingClient(std::string address, ClientOptions options, Connect connect = connect_directly);

  // As the node gave it on the latest connection.
  [[nodiscard]] std::string info(const std::string& field) const;
  [[nodiscard]] const NodeInfo& info() const { return info_; }
  // For pipelines, whose failures are the caller's.
  Client& connection();

  // The rest is for one request at a time that is safe to repeat. If the node has closed the connection, the
  // request is sent once more on a new one, to the same database. A node that has served and then says
  // LOADING, as in a switchover, is given a while.
  void ask(std::initializer_list<Bytes> words);
  // From now on such requests also go on with a group's next primary, if the node is lost.
  void follow_the_primary() { members_.emplace(connection(), options_); }
  // Valid until the next call. An error reply is thrown.
  const resp::Reply& answer();
  const resp::Reply& call(std::initializer_list<Bytes> words) {
    ask(words);
    return answer();
  }

 private:
  static Client connect_directly(const std::string& address, const ClientOptions& options) {
    return Client(address, options);
  }
  const resp::Reply& answer_once();
  const resp::Reply& receive();

  std::string address_;
  ClientOptions options_;
  Connect connect_;
  std::optional<Client> client_;
  std::map<std::string, std::string> info_;
  std::optional<Members> members_;
  std::string request_;
  bool served_ = false;
};

}  // namespace tidemark::cli
