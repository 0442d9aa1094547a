// What all of a server's threads share.
#pragma once

#include <atomic>
#include <vector>

#include "io/executor.h"
#include "node/node.h"
#include "server/budget.h"
#include "server/change_watch.h"
#include "server/counters.h"
#include "server/guess_limit.h"
#include "server/lag_history.h"
#include "server/log_repeats.h"
#include "server/passwords.h"
#include "server/scan_cursors.h"
#include "server/server.h"
#include "server/tls_certificate.h"

namespace tidemark::server {

struct Context {
  Node& node;
  const ServerLimits limits;
  Passwords passwords;
  const std::string http_host;  // as the operator wrote it
  const bool uses_tls;
  TlsCertificate certificate;
  const std::filesystem::path etcd_certificate;
  const bool plain_reads;
  // A commit that the node still holds when the server ends may use these two.
  const std::shared_ptr<ScanCursors> cursors;
  const std::shared_ptr<Budget> shared_budget;
  Budget& budget = *shared_budget;
  std::vector<Counters> counters;  // one for each event loop
  // For what must stay off the event loops: work that may wait for the disk, and work that takes long.
  std::unique_ptr<Executor> short_pool;
  std::unique_ptr<Executor> long_pool;
  LagHistory lag_history;
  ChangeWatch change_watch{node};
  GuessLimit guess_limit{passwords};
  LogRepeats log_repeats{};
  std::atomic<uint64_t> last_client_id = 0;
  std::atomic<size_t> open_connections = 0;
  std::atomic<size_t> outstanding_commit_bytes = 0;
  std::atomic<size_t> committing_connections = 0;  // that have commits outstanding
  std::atomic<size_t> abandoned_commits = 0;       // without a result, and with no client to get it

  [[nodiscard]] uint64_t total(Count count) const {
    uint64_t sum = 0;
    for (const Counters& loop : counters) sum += loop.get(count);
    return sum;
  }
};

}  // namespace tidemark::server
