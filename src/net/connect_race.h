// Connects to whichever of a name's addresses answers first, so that a silent one holds up nothing (RFC
// 8305).
#pragma once

#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/steady_timer.hpp>
#include <deque>
#include <functional>

#include "net/tcp_socket.h"

namespace tidemark {

namespace asio = boost::asio;
using Tcp = asio::ip::tcp;

// Used only on its executor's one thread. Dropping it abandons the race.
class ConnectRace : public std::enable_shared_from_this<ConnectRace> {
 public:
  // The error is the last address's, once all have failed.
  using Done = std::function<void(const boost::system::error_code&, Tcp::socket)>;

  // There must be an endpoint.
  static std::shared_ptr<ConnectRace> start(const asio::any_io_executor& executor,
                                            std::vector<Tcp::endpoint> endpoints, Done done,
                                            PacketCounter* packets = nullptr);
  ConnectRace(const asio::any_io_executor& executor, std::vector<Tcp::endpoint> endpoints, Done done,
              PacketCounter* packets)
      : head_start_(executor), endpoints_(std::move(endpoints)), packets_(packets), done_(std::move(done)) {}
  // Closes the sockets that are left, and counts their packets.
  void end();

 private:
  void try_next();
  void finished(size_t index, const boost::system::error_code& error);

  asio::steady_timer head_start_;
  const std::vector<Tcp::endpoint> endpoints_;
  PacketCounter* const packets_;
  Done done_;  // empty once called
  std::deque<Tcp::socket> sockets_;
  size_t failures_ = 0;
};

}  // namespace tidemark
