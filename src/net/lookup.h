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
  // A name server may deny a name by mistake. Where a wrong address does no harm, the last answer serves then
  // too.
  enum class Denial : uint8_t { kBelieved, kDoubted };

  explicit Lookup(const Address& address, Denial denial = Denial::kBelieved);

  // Empty if there is no answer within `limit`. Throws Error(kIo) if there will be none.
  [[nodiscard]] std::vector<boost::asio::ip::tcp::endpoint> wait(Duration limit) const;

 private:
  struct Question;
  class Names;

  std::shared_ptr<const Question> question_;
  uint16_t port_;
  Denial denial_;
};

}  // namespace tidemark
