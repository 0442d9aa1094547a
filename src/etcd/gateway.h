// Calls to the JSON gateway of one etcd server: https://etcd.io/docs/v3.5/dev-guide/api_grpc_gateway/
#pragma once

#include <boost/json/object.hpp>
#include <functional>
#include <mutex>

#include "client/client_socket.h"

namespace tidemark::etcd {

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
  // Throws kInvalid unless `url` is http://HOST:PORT or https://HOST:PORT.
  Gateway(std::string url, const Access& access);

  // Throws Error, in words, for a failure, for a refusal, and soon after `is_wanted` turns false.
  boost::json::object call(Bytes path, const boost::json::object& request,
                           const std::function<bool()>& is_wanted);
  [[nodiscard]] const std::string& url() const { return url_; }

 private:
  boost::json::object post(Bytes path, const boost::json::object& request, const std::string& token,
                           const std::function<bool()>& is_wanted) const;

  std::string url_;
  std::string address_;
  ClientOptions connection_;
  std::string user_;
  std::string password_;
  std::mutex mutex_;
  std::string token_;
};

}  // namespace tidemark::etcd
