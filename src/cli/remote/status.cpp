#include <fmt/ranges.h>

#include <algorithm>
#include <boost/json/parse.hpp>
#include <map>

#include "base/release.h"
#include "cli/remote/connect.h"
#include "cli/remote/slices.h"
#include "cli/remote/status_summary.h"
#include "cli/remote/status_text.h"

namespace tidemark::cli {
namespace {

std::string transfer_of(const Json& transfer) {
  if (transfer.at("kind") == "none") return "";
  return fmt::format("{}, {}%, {}", text_of(transfer.at("kind")),
                     transfer.at("permille").to_number<int>() / 10, size_of(transfer.at("bytes_done")));
}

std::string link_of(const Json& node) {
  const Json& link = node.at("link");
  if (link.at("connections") == 0) return "";
  const auto connections = link.at("connections").to_number<unsigned>();
  return fmt::format("{}/s, {}, {}% lost, {}{}", size_of(link.at("bytes_per_second")),
                     time_of(link.at("round_trip_ms")), link.at("loss_permille").to_number<double>() / 10,
                     text_of(link.at("congestion_control")),
                     connections > 1 ? fmt::format(" x{}", connections) : "");
}

// A node of 0.5.0 gives none.
std::string delay_of(const Json& node) {
  const Json delay = field_of(node, "delay");
  if (delay.is_null()) return "";
  std::string text = text_of(delay.at("reason"));
  if (delay.at("monthly_budget") != 0)
    text += fmt::format(" ({} of {})", size_of(node.at("month_bytes")), size_of(delay.at("monthly_budget")));
  if (delay.at("bytes_per_second") != 0) text += fmt::format("; {}/s", size_of(delay.at("bytes_per_second")));
  if (delay.at("permille") != 0)
    text += fmt::format("; {}% done", delay.at("permille").to_number<int>() / 10);
  if (const Json& left = delay.at("time_left_ms"); !left.is_null())
    text +=
        fmt::format("; {} {} left", delay.at("forecast") == "about" ? "about" : "at least", time_of(left));
  return text;
}

void print_node(const Json& node) {
  const auto text = [&](const char* field) { return text_of(node.at(field)); };
  const auto size = [&](const char* field) { return size_of(node.at(field)); };
  const Json group = field_of(node, "group");
  const bool waits = node.at("role") == "standby" && !group.is_null() && field_of(group, "leads") == true;
  Table table{
      {"node",
       fmt::format("{} ({})", text("name"), waits ? "a waiting primary, standby to clients" : text("role"))},
      {"state", text("state")},
      {"reason", text("state_reason")},
      {"database", text("database_id")},
      {"slice", slice_text(node.at("slice"))},
      {"version", fmt::format("{}, restore id {}", text("version"), text("restore_id"))},
      {"sealed", fmt::format("{} {}", text("sealed_version"), text("root_hash"))},
  };
  if (node.at("role") != "primary") {
    table.push_back({"lag", lag_of(node)});
    table.push_back({"why behind", delay_of(node)});
    if (node.at("unvouched") == true)
      table.push_back(
          {"vouched for", "not since it started, so a rollback of its volumes would not show yet"});
    table.push_back({"source", text("source")});
    table.push_back({"link", link_of(node)});
    table.push_back({"last contact", time_of(node.at("last_contact_ms")) + " ago"});
    table.push_back(
        {"this month",
         size("month_bytes") + (node.at("monthly_budget") == 0 ? "" : " of " + size("monthly_budget"))});
    table.push_back({"transfer", transfer_of(node.at("transfer"))});
    table.push_back({"applied", fmt::format("{} deltas, {} snapshots, {} repairs; {} refused",
                                            text("deltas_applied"), text("snapshots_applied"),
                                            text("repairs_applied"), text("transfers_refused"))});
  }
  table.push_back({"fleet traffic", fmt::format("{} sent, {} received", size("fleet_bytes_sent"),
                                                size("fleet_bytes_received"))});
  table.push_back(
      {"disk", fmt::format("{} of data, {} of log, {} free", size_of(node.at("store").at("file_bytes")),
                           size_of(node.at("store").at("log_bytes")), size("free_disk_bytes"))});
  if (node.at("damaged_ranges") != 0) table.push_back({"damaged ranges", text("damaged_ranges")});
  table.push_back({"abandoned records", text("abandoned_file")});
  std::erase_if(table, [](const auto& row) { return row[1].empty(); });
  print_table(table);
}

std::string condition_of(const boost::json::object& group) {
  if (group.at("has_majority") == true) {
    return group.at("alone") == true
               ? "takes commits ALONE, so each is on one disk until another member is back"
               : "takes commits";
  }
  const boost::json::array& awaited = group.at("waits_for").as_array();
  if (awaited.empty()) return "NO WORKING PRIMARY is heard from here";
  std::vector<std::string> names;
  for (const Json& name : awaited) names.push_back(text_of(name));
  return fmt::format("WAITS FOR {}; the reason above says what you can do", fmt::join(names, ", "));
}

void print_group(const Json& node) {
  const Json& group = node.at("group");
  fmt::print("\nGroup {}, term {}: {}\n", text_of(group.at("name")), text_of(node.at("term")),
             condition_of(group.as_object()));
  fmt::print("Last synced here: term {}, entry {}, version {}\n", text_of(group.at("synced_term")),
             text_of(group.at("synced_entry")), text_of(group.at("synced_version")));
  if (group.at("etcd_trouble") != "")
    fmt::print("No takeover is possible, since etcd takes no write: {}\n", text_of(group.at("etcd_trouble")));
  if (const Json* names = group.as_object().if_contains("out_of_reach")) {
    for (const Json& name : names->as_array())
      fmt::print("A takeover may fail, since this member cannot dial {}\n", text_of(name));
  }
  Table table{{"MEMBER", "ROLE", "ADDRESS", "SEAT", "SYNCED", "LAST CONTACT"}};
  for (const Json& row : node.at("members").as_array()) {
    table.push_back({text_of(row.at("name")), text_of(row.at("role")), text_of(row.at("address")),
                     text_of(row.at("seat"))});
    if (!row.as_object().contains("reachable")) continue;
    table.back().push_back(row.at("version") == 0 ? "unknown" : text_of(row.at("version")));
    std::string contact = time_of(row.at("last_contact_ms")) + " ago";
    if (row.at("reachable") != true) contact += ": UNREACHABLE";
    if (row.at("trouble") != "") contact += ", since " + text_of(row.at("trouble"));
    table.back().push_back(std::move(contact));
  }
  table.front().resize(table.back().size());
  print_table(table);
}

void print_fleet(const boost::json::array& fleet) {
  std::map<std::string, unsigned> namesakes;
  for (const Json& row : fleet) ++namesakes[text_of(row.at("name"))];
  std::map<std::string, unsigned> counts;
  Table table{{"FOLLOWER", "STATE", "VERSION", "LAG", "PACE", "LAST CONTACT", "SOURCE", "TOKEN", "SLICE",
               "RELEASE", "FREE DISK", "THIS MONTH", "LINK", "TRANSFER", "WHY BEHIND"}};
  for (const Json& row : fleet) {
    std::string state = row.at("silent") == true ? "silent" : text_of(row.at("state"));
    if (row.at("budget_spent") == true && state != "no_space" && state != "failed" && state != "diverged")
      state = "budget_spent";
    if (row.at("revoked") == true) state = "revoked";
    ++counts[state];
    std::string name = text_of(row.at("name"));
    if (namesakes[name] > 1) name += fmt::format(" ({})", text_of(row.at("id")));
    std::string version = text_of(row.at("version"));
    std::string lag = lag_of(row);
    std::string contact = time_of(row.at("last_contact_ms")) + " ago";
    if (row.at("second_hand") == true) {
      version = version == "0" ? "unknown" : "at least " + version;
      lag = "at most " + time_of(row.at("lag_ms"));
      contact.insert(0, "at most ");
    }
    const auto text = [&](const char* field) { return text_of(row.at(field)); };
    const Json& pace = row.at("pace_ms");
    table.push_back({name, state, version, lag, pace == 0 ? "" : time_of(pace), contact, text("source"),
                     text("token"), text("slice"), text("software_version"),
                     size_of(row.at("free_disk_bytes")), size_of(row.at("month_bytes")), link_of(row),
                     transfer_of(row.at("transfer")), delay_of(row)});
  }
  fmt::print("\n");
  print_table(without_empty_columns(std::move(table)));
  fmt::print("\nFollowers: {}", fleet.size());
  for (const auto& [state, count] : counts) fmt::print(", {} {}", count, state);
  fmt::print("\n");
}

}  // namespace

void run_status(const StatusCommand& command) {
  if (command.addresses.size() > 1) return print_status_of_many(command);
  const std::string json =
      Client(command.addresses.front(), client_options(command.remote)).call({"STATUS", "FLEET"}).text;
  if (command.json) {
    fmt::print("{}\n", json);
    return;
  }
  const Json node = boost::json::parse(json);
  if (const Json& release = node.at("software_version"); is_outdated_release(release.as_string()))
    fail(Code::kInvalid, "that node runs release {}; upgrade it, or give --json", text_of(release));
  print_node(node);
  if (node.as_object().contains("group")) print_group(node);
  if (const auto& fleet = node.at("fleet").as_array(); !fleet.empty()) print_fleet(fleet);
}

}  // namespace tidemark::cli
