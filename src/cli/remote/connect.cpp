#include "cli/remote/connect.h"

#include "cli/shell/files.h"

namespace tidemark::cli {

ClientOptions client_options(const Remote& remote) {
  const Duration timeout = remote.timeout == Duration{} ? std::chrono::years(10) : remote.timeout;
  return {.password = read_password(remote.password_file),
          .tls = remote.tls,
          .tls_ca_file = remote.tls_ca,
          .timeout = std::chrono::ceil<std::chrono::milliseconds>(timeout)};
}

}  // namespace tidemark::cli
