#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "base/error.h"
#include "io/address.h"

namespace tidemark::bench {

namespace asio = boost::asio;
using asio::ip::tcp;

// The first address that host:port stands for.
inline tcp::endpoint resolve(const asio::any_io_executor& executor, const std::string& address) {
  const Address parsed = Address::parse(address);
  return *tcp::resolver(executor).resolve(parsed.host, std::to_string(parsed.port)).begin();
}

}  // namespace tidemark::bench
