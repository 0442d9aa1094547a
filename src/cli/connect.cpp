#include "cli/connect.h"

#include "cli/files.h"

namespace tidemark::cli {

ClientOptions client_options(const Remote& remote) {
  return {.password = read_password(remote.password_file),
          .tls = remote.tls,
          .tls_ca_file = remote.tls_ca,
          .timeout = std::chrono::ceil<std::chrono::milliseconds>(remote.timeout)};
}

}  // namespace tidemark::cli
