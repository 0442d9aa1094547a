#include "cli/archive/fetch.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/hex.hpp>
#include <boost/json/parse.hpp>
#include <ranges>
#include <set>

#include "base/release.h"
#include "cli/remote/connect.h"
#include "cli/shell/text.h"
#include "client/download_reader.h"
#include "io/address.h"

namespace tidemark::cli {
namespace {

constexpr std::chrono::seconds kStaleLag{5};

struct NodeFacts {
  DatabaseId database{};
  bool outdated = false;
  bool holds_slice = false;
};

NodeFacts facts_in(const std::string& status) try {
  const boost::json::object fields = boost::json::parse(status).as_object();
  const std::string id = boost::algorithm::unhex(std::string(fields.at("database_id").as_string()));
  return {ByteReader(id).fixed<DatabaseId>(), is_outdated_release(fields.at("software_version").as_string()),
          fields.contains("slice") && !fields.at("slice").is_null()};
} catch (const std::exception&) {
  fail(Code::kCorrupt, "the node's status cannot be read");
}

}  // namespace

Fetcher::Fetcher(const Remote& remote) : remote_(remote) {
  for (const auto address : std::views::split(remote.address, ','))
    given_.push_back(Address::parse(Bytes(address.begin(), address.end())).text());
  if (given_.empty()) fail(Code::kInvalid, "the address is empty");
  remote_.address = given_.front();
  client_options(remote_);  // so that a bad password file is refused at once
}

Fetched Fetcher::fetch(const archive::Writer& writer, const archive::Order& order) try {
  Fetched fetched = fetch_here(writer, order);
  if (!fetched.lag || *fetched.lag > kStaleLag) move_on();
  return fetched;
} catch (const Error& error) {
  std::ranges::rotate(given_, given_.begin() + 1);
  remote_.address = given_.front();
  if (!members_) throw;
  // A copy, since each gives up after some changes of primary.
  remote_.address = Members(*members_).primary_after(error);
  spdlog::info("{}. Going on at {}", without_controls(error.what()), without_controls(remote_.address));
  return fetch_here(writer, order);
}

// To the next of all that it knows, since a node that is cut off cannot tell which one is current.
void Fetcher::move_on() {
  std::set<std::string> known(given_.begin(), given_.end());
  if (members_) known.insert(members_->addresses().begin(), members_->addresses().end());
  known.erase("");
  const auto next = known.upper_bound(remote_.address);
  remote_.address = next != known.end() ? *next : *known.begin();
}

// The password's file is read each time, so a new one needs no restart.
Fetched Fetcher::fetch_here(const archive::Writer& writer, const archive::Order& order) {
  const ClientOptions options = client_options(remote_);
  Client client(remote_.address, options);
  NodeInfo info = client.info();
  if (order.newest) require_database(info, remote_.address, to_hex(bytes_of(order.newest->header.database)));
  const NodeFacts node = facts_in(client.call({"STATUS"}).text);
  if (node.outdated) {
    throw WrongNode(Code::kInvalid,
                    fmt::format("{} is older than release 0.5.0; upgrade it first", remote_.address));
  }
  if (node.holds_slice) {
    throw WrongNode(Code::kInvalid,
                    fmt::format("{} holds only a slice; give a node that holds everything", remote_.address));
  }
  members_.emplace(client, options);
  client.call({"DELTA", "MAKE", order.ticket(node.database), "TRUST"});
  const auto lag = lag_of(info);
  const auto of_the_primary = [&](const char* field) -> std::optional<uint64_t> {
    if (!lag || info["role"] != "primary") return std::nullopt;
    return std::strtoull(info[field].c_str(), nullptr, 10);
  };
  return {writer.receive(order, DownloadReader(client), of_the_primary("restore_id")), lag,
          of_the_primary("clock_ms").value_or(0)};
}

}  // namespace tidemark::cli
