// A TCP connection to a node's client address, with or without TLS. Failures throw Error.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <span>
#include <string>

#include "base/bytes.h"

struct bio_st;

namespace tidemark {

class AddressOrder;

struct ClientOptions {
  std::string user = "default";
  std::string password;
  bool tls = false;
  std::string tls_ca_file;    // implies `tls`; without it the system's authorities are trusted
  std::string tls_cert_file;  // with tls_key_file, for a server that asks who calls
  std::string tls_key_file;
  // The longest wait for a connection, or for any sign of progress on it. A look-up takes what it needs.
  std::chrono::milliseconds timeout = std::chrono::seconds(60);
  // If set, it is called often while connecting, and may throw to end that.
  std::function<void()> while_connecting;
  // If set, an address that takes the connection goes last there, until note_good_answer().
  AddressOrder* order = nullptr;
  // Added to the error if the server closes the connection without a word.
  Bytes hint = "Is that its --listen address, and does it need TLS?";
};

// Tells a connection's failure from an error reply or a local file's, which have the same codes.
class ConnectionError final : public Error {
 public:
  template <class... Args>
  ConnectionError(Code code, fmt::format_string<Args...> format, Args&&... args)
      : Error(code, fmt::format(format, std::forward<Args>(args)...)) {}
};

class ClientSocket {
 public:
  // `address` is host:port. With TLS, the certificate must name the host.
  ClientSocket(std::string address, const ClientOptions& options);

  // These two never wait. They return the bytes moved, or 0 if wait() must come first.
  size_t write_some(Bytes bytes);
  size_t read_some(std::span<char> into);
  // Waits until there may be input or, if `to_write`, room for output. False if the time ran out.
  bool wait(bool to_write, std::chrono::nanoseconds limit);
  void note_good_answer() const { restore_address_(); }

  [[nodiscard]] const std::string& address() const { return address_; }
  [[nodiscard]] int descriptor() const;

 private:
  struct FreeChain {
    void operator()(bio_st* chain) const;
  };

  bio_st* connect(const ClientOptions& options);
  void start_tls(const ClientOptions& options);
  void finish_connecting(const ClientOptions& options);
  size_t moved_or_zero(int result, size_t moved);

  std::string address_;
  std::function<void()> restore_address_ = [] {};
  std::unique_ptr<bio_st, FreeChain> chain_;
  Bytes hint_;  // until the server has answered
};

}  // namespace tidemark
