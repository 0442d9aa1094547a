// The certificate that clients are shown. A reload never puts one that cannot work in the place of one that
// can. A start only warns of the same faults, since a wrong clock must not keep a node down.
#pragma once

#include <ctime>
#include <filesystem>
#include <mutex>
#include <optional>

#include "server/socket_stream.h"

namespace tidemark::server {

// What a PEM file says of its first certificate, and of those in it that lead from there to an authority.
struct CertificateChain {
  // Throws Error(kInvalid).
  static CertificateChain read(const std::filesystem::path& file);
  // Empty if all are valid at that time.
  [[nodiscard]] std::string out_of_date(std::time_t now) const;

  std::time_t begins = 0;
  std::time_t ends = 0;
  std::string flaw;           // why clients may refuse it at any time
  bool carried_over = false;  // whether it is sent with intermediates of the chain before it
};

// Thread-safe.
class TlsCertificate {
 public:
  struct Loaded {
    TlsContext context;
    CertificateChain chain;
  };

  // With no files there is no TLS. Throws Error(kInvalid) naming the file that cannot be used.
  TlsCertificate(std::filesystem::path certificate, std::filesystem::path key);

  // Reads the files again, and changes nothing. It also throws if they are worse than what is in use.
  [[nodiscard]] Loaded read_again();
  // One that is not valid yet waits until it is, or until the one in use no longer is.
  void replace(Loaded next);
  // Its context is null without TLS.
  [[nodiscard]] Loaded current();
  void warn_of(const CertificateChain& chain) const;

 private:
  [[nodiscard]] Loaded load() const;

  const std::filesystem::path certificate_;
  const std::filesystem::path key_;
  std::mutex mutex_;
  Loaded earlier_;
  std::optional<Loaded> next_;  // of the last reload
};

}  // namespace tidemark::server
