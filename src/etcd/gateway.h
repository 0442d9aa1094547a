// Calls to the JSON gateway of one etcd server: https://etcd.io/docs/v3.5/dev-guide/api_grpc_gateway/
#pragma once

#include <boost/json/object.hpp>
#include <expected>
#include <functional>
#include <future>
#include <mutex>

#include "client/client_socket.h"
#include "net/address_order.h"
#include "net/patience.h"

namespace tidemark::etcd {

// With its default settings, etcd itself gives a request up after 7 s.
constexpr Duration kLeastPatience = std::chrono::seconds(8);

struct Access {
  // PEM files, read for each connection, so that they can be renewed in place.
  std::string ca_file;  // empty to trust the system's authorities
  std::string cert_file;
  std::string key_file;
  std::string user;  // empty if etcd asks for none
  std::string password;
};

// Thread-safe. Each call blocks, on a connection of its own, so none waits behind one that hangs.
class Gateway {
 public:
  using IsWanted = std::function<bool()>;

  // Throws kInvalid unless `url` is http://HOST:PORT or https://HOST:PORT.
  Gateway(std::string url, const Access& access);

  // Throws Error, in words, for a failure, a refusal or too long a silence. Soon after `is_wanted` turns
  // false it throws kAbandoned, but it finishes a login that it has begun.
  boost::json::object call(Bytes path, const boost::json::object& request, const IsWanted& is_wanted);
  // Soon ends every call.
  void stop() { stopping_ = true; }
  [[nodiscard]] const std::string& url() const { return url_; }

 private:
  // One login serves all calls, since each costs etcd a slow hash of the password.
  using Login = std::shared_ptr<std::shared_future<std::expected<std::string, Error>>>;

  Login log_in();
  boost::json::object post_as(const Login& login, Bytes path, const boost::json::object& request,
                              const IsWanted& is_wanted);
  boost::json::object post(Bytes path, const boost::json::object& request, const std::string& token,
                           const IsWanted& is_wanted);

  std::string url_;
  std::string address_;
  ClientOptions connection_;
  std::string user_;
  std::string password_;
  Patience patience_{kLeastPatience};
  AddressOrder order_;
  std::atomic<bool> stopping_ = false;
  std::mutex mutex_;
  Login login_;  // under way or done; under mutex_
};

}  // namespace tidemark::etcd
