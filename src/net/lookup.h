// Finds a host's addresses. The process asks about each name once at a time, and hears the answer out even if
// nobody waits any more. While name servers are slow or down, the name's last answer serves.
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <memory>
#include <vector>

#include "io/address.h"
#include "io/environment.h"

namespace tidemark {

class Lookup {
 public:
  explicit Lookup(const Address& address);

  // Empty if there is no answer within `limit`. Throws Error(kIo) if there will be none.
  [[nodiscard]] std::vector<boost::asio::ip::tcp::endpoint> wait(Duration limit) const;

 private:
  struct Question;
  class Names;

  std::shared_ptr<const Question> question_;
  uint16_t port_;
};

}  // namespace tidemark
