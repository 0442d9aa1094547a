#include "server/http/metrics.h"

#include <algorithm>
#include <set>

#include "server/json_text.h"
#include "server/status_report.h"
#include "status/node_status.h"

namespace tidemark::server {
namespace {

double seconds(uint64_t milliseconds) { return static_cast<double>(milliseconds) / 1e3; }

std::string label(Bytes name, Bytes value) {
  std::string text = fmt::format("{}=\"", name);
  for (const char c : printable_utf8(value)) {
    if (c == '\\' || c == '"') text.push_back('\\');
    text.push_back(c);
  }
  return text + '"';
}

class Exposition {
 public:
  void family(Bytes name, Bytes type, Bytes help) {
    name_ = name;
    fmt::format_to(std::back_inserter(text_), "# HELP tidemark_{0} {1}\n# TYPE tidemark_{0} {2}\n", name,
                   help, type);
  }
  // Of the last family.
  void sample(Bytes labels, auto value, Bytes suffix = "") {
    const std::string braced = labels.empty() ? "" : fmt::format("{{{}}}", labels);
    fmt::format_to(std::back_inserter(text_), "tidemark_{}{}{} {}\n", name_, suffix, braced, value);
  }
  void gauge(Bytes name, auto value, Bytes help) {
    family(name, "gauge", help);
    sample("", value);
  }
  void counter(Bytes name, uint64_t value, Bytes help) {
    family(name, "counter", help);
    sample("", value);
  }
  void by_state(const auto& value_of) {
    for (uint8_t number = 0; number <= static_cast<uint8_t>(NodeState::kWaiting); ++number) {
      const auto state = static_cast<NodeState>(number);
      sample(label("state", state_name(state)), value_of(state));
    }
  }
  std::string take() { return std::move(text_); }

 private:
  std::string text_;
  Bytes name_;
};

void add_node(Exposition& out, const NodeStatus& node) {
  out.family("info", "gauge", "Always 1; the labels describe the node.");
  out.sample(
      fmt::format("{},{},{},{}", label("role", role_name(node.role)), label("name", node.name),
                  label("database_id", node.database_id), label("software_version", software_version())),
      1);
  out.family("state", "gauge", "1 for the state that the node is in, else 0.");
  out.by_state([&](NodeState state) { return state == node.state ? 1 : 0; });
  out.gauge("ready", node.ready ? 1 : 0, "1 if the node answers reads.");
  out.gauge("version", node.label.version, "The version that reads see.");
  out.gauge("sealed_version", node.sealed_version, "The newest version with a signed root.");
  out.gauge("restore_id", node.label.restore_id, "Changes at each restore.");
  out.gauge("commit_timestamp_seconds", seconds(node.label.commit_time_ms),
            "When that version was committed.");
  out.gauge("lag_seconds", seconds(node.lag_ms), "How long ago this version was known to be the newest.");
  out.gauge("last_contact_seconds", seconds(node.last_contact_ms), "Since a follower heard from a source.");
  out.gauge("relay_depth", node.depth, "Hops from the primary.");
  out.gauge("tokens_held", node.tokens_held ? 1 : 0, "1 if it feeds nobody, since it may lack revocations.");
  out.gauge("slices", node.slices, "Slices whose definitions this node has.");
  out.family("slice_ranges", "gauge", "The key ranges that this node holds, if it follows a slice.");
  if (node.slice) out.sample(label("slice", node.slice->name()), node.slice->ranges().ranges().size());
}

void add_transfers(Exposition& out, const NodeStatus& node) {
  out.counter("deltas_applied_total", node.deltas_applied, "Deltas applied, live steps included.");
  out.counter("blind_steps_total", node.blind_steps, "Live steps applied without reading their leaves.");
  out.counter("blind_deltas_total", node.blind_deltas, "Longer deltas applied in the same way.");
  out.counter("snapshots_applied_total", node.snapshots_applied, "Snapshots applied.");
  out.counter("repairs_applied_total", node.repairs_applied, "Repairs of damaged ranges applied.");
  out.counter("transfers_refused_total", node.transfers_refused,
              "Transfers refused for a wrong base or root.");
  out.counter("bodies_encoded_total", node.bodies_encoded, "Catch-up deltas and snapshots made for others.");
  out.counter("fleet_received_bytes_total", node.fleet_bytes_received, "Bytes received on fleet links.");
  out.counter("fleet_sent_bytes_total", node.fleet_bytes_sent, "Bytes sent on fleet links.");
  out.gauge("fleet_buffered_bytes", node.fleet_buffered_bytes, "Large messages from followers in memory.");
  out.gauge("month_bytes", node.month_bytes, "IP bytes on the links that a follower has dialled this month.");
  out.gauge("monthly_budget_bytes", node.monthly_budget, "The limit on those, or 0.");
  out.gauge("direct_followers", node.direct_followers, "Followers that this node feeds.");
  out.gauge("transfer_received_bytes", node.transfer.bytes_done, "Bytes received of the running transfer.");
  out.gauge("transfer_progress_ratio", node.transfer.permille / 1e3,
            "The part done of the running transfer.");
}

void add_store(Exposition& out, const NodeStatus& node) {
  const StoreStats& store = node.store;
  out.family("disk_free_bytes", "gauge", "Free space on the data directory's disk.");
  if (node.free_disk_bytes) out.sample("", *node.free_disk_bytes);
  out.gauge("disk_needed_bytes", node.needed_disk_bytes,
            "In state no_space, an estimate of what is missing.");
  out.gauge("data_file_bytes", store.file_bytes, "The size of the data file.");
  out.gauge("data_used_bytes", store.used_bytes, "The part of the data file that the last checkpoint uses.");
  out.gauge("log_bytes", store.log_bytes, "The size of the log.");
  out.gauge("spool_bytes", node.spool_bytes, "Disk taken by transfers that wait for slow links.");
  out.gauge("held_disk_bytes", store.held_disk_bytes, "Disk kept only for old versions in use.");
  out.gauge("held_memory_bytes", store.held_memory_bytes, "Memory kept only for old versions in use.");
  out.gauge("cached_bytes", store.cached_bytes, "Pages in the cache.");
  out.gauge("unsaved_bytes", store.unsaved_bytes, "Pages that wait for a checkpoint.");
  out.gauge("damaged_ranges", node.damaged_ranges, "Key ranges that cannot be read until they are repaired.");
  out.counter("bad_page_reads_total", store.bad_page_reads, "Pages read from disk that failed their check.");
  out.counter("pages_read_total", store.pages_read, "Pages read from disk.");
  out.counter("data_written_bytes_total", store.bytes_written, "Bytes written to the data file.");
  out.counter("pages_moved_total", store.pages_moved, "Pages written again only to free their space.");
  out.counter("pages_written_total", store.pages_written, "Pages written to disk.");
  out.counter("checkpoints_total", store.checkpoints, "Checkpoints finished.");
}

void add_clients(Exposition& out, const Context& context) {
  out.gauge("client_connections", context.open_connections.load(), "Open RESP and HTTP connections.");
  out.gauge("client_connections_limit", context.limits.max_connections, "The most connections allowed.");
  out.gauge("client_buffered_bytes", context.budget.used(), "Requests and replies in memory.");
  out.gauge("client_buffered_limit_bytes", context.budget.limit(),
            "The limit on requests and replies in memory.");
  out.counter("client_accepted_total", context.total(Count::kConnections), "Connections accepted.");
  out.counter("client_received_bytes_total", context.total(Count::kBytesReceived),
              "Bytes received from clients.");
  out.counter("client_sent_bytes_total", context.total(Count::kBytesSent), "Bytes sent to clients.");
  out.family("client_refusals_total", "counter", "Clients or requests refused, by reason.");
  for (const auto& [reason, count] : {std::pair{"connection_limit", Count::kRefusedAtConnectionLimit},
                                      {"memory", Count::kRefusedForMemory},
                                      {"timeout", Count::kTimedOut},
                                      {"protocol", Count::kProtocolErrors},
                                      {"password", Count::kWrongPasswords}}) {
    const uint64_t at_once = count == Count::kRefusedForMemory ? context.budget.refusals() : 0;
    out.sample(label("reason", reason), context.total(count) + at_once);
  }
  out.counter("requests_total", context.total(Count::kRequests), "Requests taken.");
  out.counter("reads_total", context.total(Count::kReads), "Read requests taken.");
  out.counter("pooled_reads_total", context.total(Count::kPooledReads), "Reads that were cold or long.");
  out.counter("commits_total", context.total(Count::kCommits), "Commits answered, failed ones included.");
  out.counter("failed_commits_total", context.total(Count::kFailedCommits), "Commits that got an error.");
  out.counter("forwarded_total", context.total(Count::kForwarded), "Requests meant for the primary.");
  out.counter("forwarded_unanswered_total", context.total(Count::kForwardedUnanswered),
              "Those that got OFFLINE or TIMEOUT in place of its reply.");
  out.counter("requests_from_followers_total", context.total(Count::kGuestRequests),
              "Requests taken that a follower had forwarded.");

  out.family("commit_duration_seconds", "histogram", "From taking a commit to having its result.");
  uint64_t commits = 0;
  for (size_t i = 0; i <= kCommitLatencyMicros.size(); ++i) {
    commits += context.total(latency_bucket(i));
    const bool bounded = i < kCommitLatencyMicros.size();
    const std::string bound =
        bounded ? fmt::to_string(static_cast<double>(kCommitLatencyMicros[i]) / 1e6) : "+Inf";
    out.sample(label("le", bound), commits, "_bucket");
  }
  out.sample("", static_cast<double>(context.total(Count::kCommitMicros)) / 1e6, "_sum");
  out.sample("", commits, "_count");
}

void add_certificates(Exposition& out, Context& context) {
  if (!context.uses_tls && context.etcd_certificate.empty()) return;
  out.family("certificate_expiry_timestamp_seconds", "gauge",
             "When a certificate in use, or its chain, expires.");
  if (context.uses_tls) out.sample(label("use", "clients"), context.certificate.current().chain.ends);
  if (context.etcd_certificate.empty()) return;
  try {
    out.sample(label("use", "etcd"), CertificateChain::read(context.etcd_certificate).ends);
  } catch (const Error&) {
    // No call to etcd can read it either, and group_etcd_up shows that.
  }
}

void add_group(Exposition& out, const NodeStatus& node, const GroupStatus& group) {
  const std::string of_group = label("group", group.name);
  const auto figure = [&](Bytes name, Bytes type, uint64_t value, Bytes help) {
    out.family(name, type, help);
    out.sample(of_group, value);
  };
  const auto of_member = [&](const GroupRow& row) {
    return fmt::format("{},{},{}", of_group, label("member", row.name), label("address", row.fleet_address));
  };
  figure("group_term", "gauge", group.term, "Grows at each change of primary.");
  figure("group_members", "gauge", group.counting(), "Members that count toward a majority.");
  figure("group_primary", "gauge", node.takes_commits() ? 1 : 0, "1 on the member that takes commits.");
  figure("group_has_majority", "gauge", group.has_majority ? 1 : 0,
         "1 if this member is or hears a working primary.");
  figure("group_alone", "gauge", group.alone ? 1 : 0, "1 on a primary that commits alone after a takeover.");
  out.family("group_commit_wait_seconds", "gauge", "How long the oldest commit has waited for a quorum.");
  out.sample(of_group, seconds(group.commit_wait_ms));
  if (group.has_coordinator) {
    figure("group_etcd_up", "gauge", group.coordinator_trouble.empty() ? 1 : 0,
           "1 if etcd took a write when last asked.");
  }
  figure("group_takeovers_total", "counter", group.takeovers, "Times that this member became the primary.");
  out.family("group_seat", "gauge", "1 for each member, by the state of its seat.");
  for (const GroupRow& row : group.members) {
    out.sample(fmt::format("{},{}", of_member(row), label("seat", seat_name(row.seat))), 1);
  }
  const auto mark = [&](Bytes name, const std::vector<std::string>& members, Bytes help) {
    out.family(name, "gauge", help);
    for (const std::string& member : std::set(members.begin(), members.end()))
      out.sample(fmt::format("{},{}", of_group, label("member", member)), 1);
  };
  mark("group_waits_for", group.waits_for, "1 for each member without which no commit is taken.");
  mark("group_out_of_reach", group.out_of_reach, "1 for each other standby that this one cannot dial.");
  if (node.role != Role::kPrimary) return;
  out.family("group_member_ready", "gauge", "1 for a member that counts, can sync and has caught up.");
  for (const GroupRow& row : group.members) out.sample(of_member(row), row.counts && row.reachable ? 1 : 0);
}

// Names need not be unique, and two equal series would fail the whole scrape.
std::string labels_of(const FollowerRow& row) {
  return fmt::format(R"({},id="{:016x}")", label("follower", row.name), row.id);
}

void add_fleet(Exposition& out, const std::vector<FollowerRow>& fleet) {
  out.family("fleet_followers", "gauge", "Followers known to this node, by state.");
  out.by_state([&](NodeState state) { return std::ranges::count(fleet, state, &FollowerRow::state); });
  const auto per_follower = [&](Bytes name, Bytes help, const auto& value_of) {
    out.family(name, "gauge", help);
    for (const FollowerRow& row : fleet) {
      if (const std::optional value = std::invoke(value_of, row)) out.sample(labels_of(row), *value);
    }
  };
  out.family("fleet_follower_info", "gauge", "Always 1; the labels describe the follower.");
  for (const FollowerRow& row : fleet)
    out.sample(fmt::format("{},{}", labels_of(row),
                           label("software_version", row.release.empty() ? "unknown" : row.release)),
               1);
  per_follower("fleet_follower_disk_free_bytes", "Free space on a follower's disk.",
               &FollowerRow::free_disk_bytes);
  per_follower("fleet_follower_month_bytes", "IP bytes on a follower's link this month.",
               &FollowerRow::month_bytes);
  per_follower("fleet_follower_lag_seconds", "A follower's lag, which grows while it is absent.",
               [](const FollowerRow& row) { return seconds(row.lag_ms); });
  per_follower("fleet_follower_pace_seconds", "A follower's pace, as its budget now has it.",
               [](const FollowerRow& row) { return seconds(row.pace_ms); });
  per_follower("fleet_follower_last_contact_seconds", "Since a follower was last heard from.",
               [](const FollowerRow& row) { return seconds(row.last_contact_ms); });
  out.family("fleet_follower_slice", "gauge", "1 for a follower of a slice, with its name.");
  for (const FollowerRow& row : fleet) {
    if (!row.slice.empty())
      out.sample(fmt::format(R"({},id="{:016x}",{})", label("follower", row.name), row.id,
                             label("slice", row.slice)),
                 1);
  }
  out.family("fleet_follower_trouble", "gauge", "1 for a follower that needs an operator, with its state.");
  for (const FollowerRow& row : fleet) {
    const bool stuck = row.state == NodeState::kNoSpace || row.state == NodeState::kDiverged ||
                       row.state == NodeState::kFailed;
    if (!stuck && !row.budget_spent) continue;
    out.sample(
        fmt::format("{},{}", labels_of(row), label("state", stuck ? state_name(row.state) : "budget_spent")),
        1);
  }
}

}  // namespace

std::string metrics(Context& context) {
  const NodeStatus node = context.node.status(true);
  Exposition out;
  add_node(out, node);
  add_transfers(out, node);
  add_store(out, node);
  add_clients(out, context);
  add_certificates(out, context);
  if (node.group) add_group(out, node, *node.group);
  // A relay's rows reach the primary too, and would raise every alert once for each hop.
  if (node.role == Role::kPrimary) add_fleet(out, node.fleet);
  return out.take();
}

}  // namespace tidemark::server
