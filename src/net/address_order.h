// The order in which to try a name's addresses. One that takes a connection may still be frozen, or the wrong
// machine, and would win every race. So it goes to the back. Thread-safe.
#pragma once

#include <algorithm>
#include <boost/asio/ip/tcp.hpp>
#include <mutex>
#include <vector>

namespace tidemark {

class AddressOrder {
 public:
  using Endpoint = boost::asio::ip::tcp::endpoint;

  void arrange(std::vector<Endpoint>& endpoints) {
    const std::scoped_lock lock(mutex_);
    std::erase_if(back_, [&](const Endpoint& endpoint) { return std::erase(endpoints, endpoint) == 0; });
    endpoints.insert(endpoints.end(), back_.begin(), back_.end());
  }

  void put_last(const Endpoint& endpoint) {
    const std::scoped_lock lock(mutex_);
    std::erase(back_, endpoint);
    back_.push_back(endpoint);
  }

  // To where the name server puts it.
  void restore(const Endpoint& endpoint) {
    const std::scoped_lock lock(mutex_);
    std::erase(back_, endpoint);
  }

 private:
  std::mutex mutex_;
  std::vector<Endpoint> back_;
};

}  // namespace tidemark
