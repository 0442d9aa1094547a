#include "cli/remote/node_check.h"

namespace tidemark::cli {
namespace {

constexpr double kLongestLagMs = 1e12;

std::string field(const NodeInfo& node, const std::string& name) {
  const auto found = node.find(name);
  return found == node.end() ? "" : found->second;
}

}  // namespace

void require_database(const NodeInfo& node, const std::string& address, const std::string& database) {
  if (const std::string own = field(node, "database_id"); !database.empty() && own != database) {
    throw WrongNode(Code::kInvalid,
                    fmt::format("{} now serves another database, {}, and not {}", address, own, database));
  }
}

Client connect_to(const std::string& address, const ClientOptions& options, const std::string& database) {
  Client client(address, options);
  if (!database.empty()) require_database(client.info(), address, database);
  return client;
}

std::optional<std::chrono::milliseconds> lag_of(const NodeInfo& node) {
  const std::string state = field(node, "state");
  const bool may_be_replaced = field(node, "role") == "primary" && field(node, "group_has_majority") == "0";
  if (may_be_replaced || state == "fenced" || state == "diverged" || state == "loading") return std::nullopt;
  const double lag_ms = std::strtod(field(node, "lag_ms").c_str(), nullptr);
  return std::chrono::milliseconds(std::llround(std::clamp(lag_ms, 0.0, kLongestLagMs)));
}

}  // namespace tidemark::cli
