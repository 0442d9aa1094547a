#include "cli/remote/connect.h"

#include <thread>

#include "cli/remote/node_check.h"
#include "cli/shell/files.h"

namespace tidemark::cli {

ClientOptions client_options(const Remote& remote) {
  const Duration timeout = remote.timeout == Duration{} ? std::chrono::years(10) : remote.timeout;
  return {.user = remote.user,
          .password = read_password(remote.password_file),
          .tls = remote.tls,
          .tls_ca_file = remote.tls_ca,
          .timeout = std::chrono::ceil<std::chrono::milliseconds>(timeout)};
}

Client connect_to_primary(const std::string& address, const ClientOptions& options) {
  using namespace std::chrono_literals;
  // Long enough for a takeover, at whose start a standby still names the primary that has died.
  for (const Instant end = Instant::clock::now() + 3s;; std::this_thread::sleep_for(50ms)) {
    Client client(address, options);
    auto info = client.info();
    if (info["role"] != "standby") return client;
    const bool late = Instant::clock::now() > end;
    try {
      if (!info["group_primary"].empty())
        return connect_to(info["group_primary"], options, info["database_id"]);
    } catch (const ConnectionError&) {
      if (late) throw;
    }
    if (late)
      fail(Code::kReadOnly, "{} is a standby that hears no primary now; see 'tidemark status'", address);
  }
}

Reply call_to_change(Client& client, std::span<const Bytes> words, const std::function<void()>& await_reply) {
  client.send(words);
  Reply reply;
  try {
    if (await_reply) await_reply();
    reply = client.receive();
  } catch (const Error& error) {
    fail(error.code(), "{}. The request may still take effect: see 'tidemark status'", error.what());
  }
  reply.throw_if_error();
  return reply;
}

}  // namespace tidemark::cli
