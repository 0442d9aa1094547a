#include "server/status_report.h"

#include <malloc.h>

#include <boost/json/serialize.hpp>
#include <ctime>

#include "page/page_pool.h"
#include "replica/stored_history.h"
#include "server/delay_report.h"
#include "server/group_report.h"
#include "server/json_text.h"
#include "server/slice_report.h"
#include "status/node_status.h"
#include "text/encodings.h"

namespace tidemark::server {
namespace {

using Json = boost::json::object;

// Raised when a field is removed or changes its meaning.
constexpr int kStatusFormat = 1;

boost::json::array jumps_in(const Label& label) {
  constexpr size_t kMostJumps = 16;
  boost::json::array jumps;
  const auto place = label.history->empty() ? std::nullopt : place_of(label);
  if (!place) return jumps;
  for (const Epoch& epoch : place->lineage->epochs()) {
    if (epoch.jumps()) jumps.emplace_back(Json{{"from", epoch.after}, {"to", epoch.first}});
    if (jumps.size() > kMostJumps) jumps.erase(jumps.begin());
  }
  return jumps;
}

Json describe(const TransferProgress& transfer) {
  return {{"kind", transfer_name(transfer.kind)},
          {"target", transfer.target},
          {"bytes_done", transfer.bytes_done},
          {"bytes_total", transfer.bytes_total},
          {"permille", transfer.permille}};
}

Json describe(const LinkFigures& link) {
  return {{"bytes_per_second", link.bytes_per_second},
          {"round_trip_ms", link.round_trip_ms},
          {"loss_permille", link.loss_permille},
          {"connections", link.connections},
          {"congestion_control", link.congestion_control}};
}

boost::json::value or_null(const std::optional<uint64_t>& number) {
  return number ? boost::json::value(*number) : nullptr;
}

Json describe(const FollowerRow& row) {
  return {{"id", fmt::format("{:016x}", row.id)},  // as text, since JavaScript would round it
          {"name", row.name},
          {"token", row.token},
          {"slice", name_or_null(row.slice)},
          {"source", row.source},
          {"source_id", fmt::format("{:016x}", row.source_id)},
          {"relay", row.relay},
          {"silent", row.silent},
          {"revoked", row.revoked},
          {"second_hand", row.second_hand},
          {"state", state_name(row.state)},
          {"depth", row.depth},
          {"version", row.version},
          {"restore_id", row.restore_id},
          {"lag_ms", row.lag_ms},
          {"pace_ms", row.pace_ms},
          {"budget_spent", row.budget_spent},
          {"last_contact_ms", row.last_contact_ms},
          {"bytes_received", row.bytes_received},
          {"bytes_sent", row.bytes_sent},
          {"month_bytes", or_null(row.month_bytes)},
          {"free_disk_bytes", or_null(row.free_disk_bytes)},
          {"software_version", row.release.empty() ? nullptr : boost::json::value(row.release)},
          {"feed_reason", name_or_null(std::string(row.feed_reason))},
          {"delay", describe_delay(row)},
          {"transfer", describe(row.transfer)},
          {"link", describe(row.link)}};
}

Json describe(const StoreStats& store) {
  return {{"file_bytes", store.file_bytes},
          {"used_bytes", store.used_bytes},
          {"tree_bytes", store.tree_bytes},
          {"log_bytes", store.log_bytes},
          {"cached_bytes", store.cached_bytes},
          {"unsaved_bytes", store.unsaved_bytes},
          {"held_memory_bytes", store.held_memory_bytes},
          {"held_disk_bytes", store.held_disk_bytes},
          {"cache_spare_bytes", store.cache_spare_bytes},
          {"commit_id_bytes", store.commit_id_bytes},
          {"pages_read", store.pages_read},
          {"pages_written", store.pages_written},
          {"page_bytes_written", store.bytes_written},
          {"pages_moved", store.pages_moved},
          {"bad_page_reads", store.bad_page_reads},
          {"checkpoints", store.checkpoints}};
}

Json describe_clients(const Context& context) {
  return {{"connected", context.open_connections.load()},
          {"buffered_bytes", context.budget.used()},
          {"requests", context.total(Count::kRequests)},
          {"reads", context.total(Count::kReads)},
          {"pooled_reads", context.total(Count::kPooledReads)},
          {"commits", context.total(Count::kCommits)},
          {"failed_commits", context.total(Count::kFailedCommits)},
          {"forwarded", context.total(Count::kForwarded)},
          {"forwarded_unanswered", context.total(Count::kForwardedUnanswered)},
          {"requests_from_followers", context.total(Count::kGuestRequests)}};
}

Json describe(const Context& context, const NodeStatus& status) {
  return {{"status_format", kStatusFormat},
          {"software_version", software_version()},
          {"role", role_name(status.role)},
          {"name", status.name},
          {"state", state_name(status.state)},
          {"state_reason", status.state_reason},
          {"ready", status.ready},
          {"database_id", status.database_id},
          {"slice", describe_slice(status.slice)},
          {"slices", status.slices},
          {"tokens_held", status.tokens_held},
          {"key_number", status.key_number},
          {"version", status.label.version},
          {"restore_id", status.label.restore_id},
          {"commit_time_ms", status.label.commit_time_ms},
          {"clock_ms", std::chrono::system_clock::now().time_since_epoch() / std::chrono::milliseconds(1)},
          {"unvouched", status.unvouched},
          {"jumps", jumps_in(status.label)},
          {"sealed_version", status.sealed_version},
          {"root_hash", status.root_hash},
          {"lag_ms", status.lag_ms},
          {"last_contact_ms", status.last_contact_ms},
          {"source", status.source},
          {"depth", status.depth},
          {"delay", describe_delay(status)},
          {"transfer", describe(status.transfer)},
          {"link", describe(status.link)},
          {"deltas_applied", status.deltas_applied},
          {"blind_steps", status.blind_steps},
          {"blind_deltas", status.blind_deltas},
          {"snapshots_applied", status.snapshots_applied},
          {"transfers_refused", status.transfers_refused},
          {"repairs_applied", status.repairs_applied},
          {"fleet_bytes_received", status.fleet_bytes_received},
          {"fleet_bytes_sent", status.fleet_bytes_sent},
          {"fleet_buffered_bytes", status.fleet_buffered_bytes},
          {"month_bytes", status.month_bytes},
          {"monthly_budget", status.monthly_budget},
          {"pace_ms", status.pace_ms},
          {"max_bytes_per_second", status.max_bytes_per_second},
          {"direct_followers", status.direct_followers},
          {"bodies_encoded", status.bodies_encoded},
          {"bodies_copied", status.bodies_copied},
          {"spool_bytes", status.spool_bytes},
          {"damaged_ranges", status.damaged_ranges},
          {"abandoned_file", status.abandoned_file},
          {"free_disk_bytes", or_null(status.free_disk_bytes)},
          {"needed_disk_bytes", status.needed_disk_bytes},
          {"processor_ms", std::clock() / (CLOCKS_PER_SEC / 1000)},
          {"store", describe(status.store)},
          {"clients", describe_clients(context)}};
}

std::string line_value(const boost::json::value& value) {
  if (value.is_bool()) return value.get_bool() ? "1" : "0";
  if (!value.is_string()) return serialize(value);
  // Clients decode the reply as UTF-8, split it at line ends, and take "a=1,b=2" for a list of fields.
  std::string text = printable_utf8(value.get_string());
  if (text.contains(',')) std::ranges::replace(text, '=', ' ');
  return text;
}

}  // namespace

std::string_view software_version() { return TIDEMARK_SOFTWARE_VERSION; }

std::string status_json(Context& context, bool with_fleet) {
  const NodeStatus status = context.node.status(with_fleet);
  Json json = describe(context, status);
  add_group_status(json, status);
  if (with_fleet) {
    boost::json::array& fleet = json["fleet"].emplace_array();
    for (const FollowerRow& row : status.fleet) fleet.push_back(describe(row));
  }
  return repaired_utf8(serialize(json));
}

std::string memory_json(Context& context) {
  const struct mallinfo2 heap = mallinfo2();
  return serialize(Json{{"heap_live_bytes", heap.uordblks + heap.hblkhd},
                        {"heap_free_bytes", heap.fordblks},
                        {"pool_live_bytes", PagePool::live_bytes()},
                        {"store", describe(context.node.status(false).store)}});
}

std::string status_lines(Context& context) {
  const NodeStatus status = context.node.status(false);
  Json json = describe(context, status);
  add_group_status(json, status);
  json.erase("members");
  json["slice"] = status.slice ? status.slice->name() : "";
  std::string lines = "# Tidemark\r\n";
  for (const auto& [name, value] : json) {
    if (!value.is_object()) {
      lines += fmt::format("{}:{}\r\n", Bytes(name), line_value(value));
      continue;
    }
    for (const auto& [inner_name, inner_value] : value.get_object()) {
      lines += fmt::format("{}_{}:{}\r\n", Bytes(name), Bytes(inner_name), line_value(inner_value));
    }
  }
  return lines;
}

}  // namespace tidemark::server
