#include "server/group_report.h"

namespace tidemark::server {
namespace {

boost::json::object describe(const GroupRow& row, bool leads) {
  boost::json::object json{{"name", row.name},
                           {"role", row.primary ? "primary" : "standby"},
                           {"self", row.self},
                           {"seat", seat_name(row.seat)},
                           {"counts", row.counts},
                           {"address", row.client_address},
                           {"fleet_address", row.fleet_address},
                           {"http_address", row.http_address}};
  if (leads)
    json.insert({{"reachable", row.reachable},
                 {"in_step", row.in_step},
                 {"version", row.version},
                 {"last_contact_ms", row.last_contact_ms},
                 {"trouble", row.trouble}});
  return json;
}

}  // namespace

void add_group_status(boost::json::object& json, const NodeStatus& node) {
  if (!node.group) return;
  const GroupStatus& group = *node.group;
  const GroupRow* primary = group.working_primary();
  json["term"] = group.term;
  json["group"] = {{"name", group.name},
                   {"members", group.counting()},
                   {"primary", primary != nullptr ? primary->client_address : ""},
                   {"has_majority", group.has_majority},
                   {"leads", group.leads},
                   {"waits_for", boost::json::array(group.waits_for.begin(), group.waits_for.end())},
                   {"out_of_reach", boost::json::array(group.out_of_reach.begin(), group.out_of_reach.end())},
                   {"alone", group.alone},
                   {"commit_wait_ms", group.commit_wait_ms},
                   {"takeovers", group.takeovers},
                   {"synced_term", group.synced.term},
                   {"synced_entry", group.synced.entry},
                   {"synced_version", group.synced.version},
                   {"etcd", group.has_coordinator},
                   {"etcd_trouble", group.coordinator_trouble}};
  boost::json::array& members = json["members"].emplace_array();
  for (const GroupRow& row : group.members) members.push_back(describe(row, group.leads));
}

}  // namespace tidemark::server
