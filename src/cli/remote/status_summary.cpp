#include "cli/remote/status_summary.h"

#include <boost/json/parse.hpp>
#include <boost/json/serialize.hpp>
#include <future>
#include <map>

#include "cli/remote/connect.h"
#include "cli/remote/status_text.h"
#include "cli/shell/text.h"
#include "text/encodings.h"

namespace tidemark::cli {
namespace {

Json fetch(const std::string& address, const ClientOptions& options) {
  boost::system::error_code malformed;
  Json node = boost::json::parse(Client(address, options).call({"STATUS", "FLEET"}).text, malformed);
  if (!node.is_object()) fail(Code::kIo, "its answer is not a status");
  return node;
}

// In step, behind, away, in trouble, and the worst lag beyond a pace.
std::vector<std::string> fleet_cells(const boost::json::array& fleet) {
  if (fleet.empty()) return std::vector<std::string>(5);
  std::map<std::string, unsigned> in;
  uint64_t worst = 0;
  for (const Json& row : fleet) {
    const std::string state = text_of(row.at("state"));
    ++in[state];
    const Json pace = field_of(row, "pace_ms");
    const auto lag = row.at("lag_ms").to_number<uint64_t>();
    if (state != "absent" && state != "offline")
      worst = std::max(worst, lag - std::min(lag, pace.is_null() ? 0 : pace.to_number<uint64_t>()));
  }
  return {std::to_string(in["in_step"]), std::to_string(in["catching_up"] + in["loading"]),
          std::to_string(in["absent"] + in["offline"]),
          std::to_string(in["no_space"] + in["diverged"] + in["failed"]), time_of(worst)};
}

std::vector<std::string> row_of(const std::string& address, const Json& node) {
  const auto text = [&](const char* field) { return text_of(node.at(field)); };
  std::vector<std::string> row{address,
                               text("name"),
                               text("role"),
                               text("state"),
                               text("version"),
                               node.at("role") == "primary" ? "" : lag_of(node),
                               text("software_version"),
                               size_of(node.at("free_disk_bytes"))};
  std::ranges::move(fleet_cells(node.at("fleet").as_array()), std::back_inserter(row));
  return row;
}

}  // namespace

void print_status_of_many(const StatusCommand& command) {
  const ClientOptions options = client_options(command.remote);
  std::vector<std::future<Json>> answers;
  answers.reserve(command.addresses.size());
  for (const std::string& address : command.addresses)
    answers.push_back(std::async(std::launch::async, fetch, address, options));

  Table table{{"ADDRESS", "NODE", "ROLE", "STATE", "VERSION", "LAG", "RELEASE", "FREE DISK", "IN STEP",
               "BEHIND", "AWAY", "TROUBLE", "WORST"}};
  boost::json::array nodes;
  std::string reasons;
  std::vector<Code> failures;
  for (auto answer = answers.begin(); const std::string& typed : command.addresses) {
    const std::string address = without_controls(typed);
    std::string reason;
    try {
      nodes.push_back(answer++->get());
      table.push_back(row_of(address, nodes.back()));
      reason = text_of(nodes.back().at("state_reason"));
    } catch (const Error& error) {
      failures.push_back(error.code());
      nodes.push_back({{"error", code_name(error.code())}, {"message", error.what()}});
      table.push_back({address, "", "", "NO ANSWER"});
      table.back().resize(table.front().size());
      reason = without_controls(error.what());
    }
    nodes.back().as_object()["address"] = typed;
    if (!reason.empty()) reasons += fmt::format("{}: {}\n", address, reason);
  }

  if (command.json) {
    fmt::print("{}\n", repaired_utf8(serialize(nodes)));
  } else {
    print_table(without_empty_columns(std::move(table)));
    if (!reasons.empty()) fmt::print("\n{}", reasons);
  }
  if (!failures.empty())
    fail(failures.front(), "{} of {} nodes gave no status", failures.size(), nodes.size());
}

}  // namespace tidemark::cli
