#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "base/error.h"

namespace tidemark::bench {

namespace asio = boost::asio;
using asio::ip::tcp;

// The first address that host:port stands for.
inline tcp::endpoint resolve(const asio::any_io_executor& executor, const std::string& address) {
  const size_t colon = address.rfind(':');
  if (colon == std::string::npos) fail(Code::kInvalid, "'{}' is not host:port", address);
  const size_t bracket = address.starts_with('[') ? 1 : 0;
  return *tcp::resolver(executor)
              .resolve(address.substr(bracket, colon - 2 * bracket), address.substr(colon + 1))
              .begin();
}

}  // namespace tidemark::bench
