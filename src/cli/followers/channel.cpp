#include "cli/followers/channel.h"

#include <unistd.h>

#include "node/node.h"

namespace tidemark::cli {
namespace {

uint64_t bytes_left(const TransferProgress& transfer) {
  if (transfer.kind == TransferKind::kNone) return 0;
  if (transfer.bytes_total == 0 && transfer.permille == 0) return UINT64_MAX;
  const uint64_t total =
      transfer.bytes_total != 0 ? transfer.bytes_total : transfer.bytes_done * 1000 / transfer.permille;
  return std::max(total, transfer.bytes_done + 1) - transfer.bytes_done;
}

}  // namespace

void answer_supervisor(Node& node) {
  if (const auto share = newest_on_channel<Share>(STDIN_FILENO)) {
    node.set_limits(share->link);
    node.replica().limit_cache(share->cache_bytes);
  }
  const NodeStatus status = node.status(false);
  const bool fed = !status.source.empty();
  send_on_channel(STDIN_FILENO, ChildReport{.received = status.fleet_bytes_received,
                                            .month = status.month,
                                            .month_bytes = status.month_bytes,
                                            .body_bytes_left = fed ? bytes_left(status.transfer) : 0,
                                            .fed = fed,
                                            .late = fed && status.state == NodeState::kCatchingUp});
}

}  // namespace tidemark::cli
