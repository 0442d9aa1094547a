// Lets a long command outlast the member of a group that it began with.
#pragma once

#include <stop_token>

#include "cli/remote/node_check.h"
#include "io/disk.h"

namespace tidemark::cli {

class Members {
 public:
  // As that node knows them: none, unless it is one.
  Members(Client& client, ClientOptions options);

  [[nodiscard]] const std::string& database() const { return database_; }
  [[nodiscard]] const std::vector<std::string>& addresses() const { return addresses_; }

  // If `error` may mean that a member has stopped or stepped down, waits for a primary and returns its
  // address. Otherwise, or if there is none within the options' timeout, throws it.
  [[nodiscard]] std::string primary_after(const Error& error);
  // The next reply from the primary of that term. If that has frozen, throws as soon as the group has
  // another.
  const resp::Reply& receive(Client& client, uint64_t term) const;

 private:
  // The address of a primary of a later term than that. Nothing once the time is up, or it is stopped.
  [[nodiscard]] std::string find_primary(uint64_t term, const std::stop_token& given_up) const;

  std::string database_;
  std::vector<std::string> addresses_;
  ClientOptions options_;
  unsigned changes_ = 0;
};

struct Attempt {
  std::string address;
  std::string database;  // that each connection must be to, if it is not empty
  bool again = false;
};

// Does the work at `address`. If it fails as above, does all of it again at the group's primary, unless
// what has gone to `output` cannot be taken back.
void start_over_until_done(std::string address, const ClientOptions& options, const Path& output,
                           const std::function<void(const Attempt&)>& work);

}  // namespace tidemark::cli
