#include "cli/archive/fetch.h"

#include <spdlog/spdlog.h>

#include <boost/algorithm/hex.hpp>
#include <boost/json/parse.hpp>
#include <ranges>

#include "cli/remote/connect.h"
#include "cli/shell/text.h"
#include "io/address.h"

namespace tidemark::cli {
namespace {

constexpr unsigned kMostPiecesInFlight = 8;

// The download that has begun on that connection.
class Pieces {
 public:
  explicit Pieces(Client& client) : client_(client) {}

  size_t operator()(std::span<char> into) {
    size_t given = 0;
    while (given < into.size() && (used_ < piece_.size() || !last_)) {
      if (used_ == piece_.size()) receive();
      const size_t size = piece_.copy(into.data() + given, into.size() - given, used_);
      given += size;
      used_ += size;
    }
    return given;
  }

 private:
  // Most files are one piece, and a request past the last is an error.
  void receive() {
    for (window_ = std::min(window_ + 1, kMostPiecesInFlight); in_flight_ < window_; ++in_flight_)
      client_.send({"NEXT"});
    const Reply reply = client_.receive();
    --in_flight_;
    reply.throw_if_error();
    piece_ = reply.at(0).text;
    used_ = 0;
    last_ = reply.at(2).integer != 0;
  }

  Client& client_;
  std::string piece_;
  size_t used_ = 0;
  unsigned window_ = 0;
  unsigned in_flight_ = 0;
  bool last_ = false;
};

struct NodeFacts {
  DatabaseId database{};
  bool knows_slices = false;  // it is of release 0.4.0 or later
  bool holds_slice = false;
  Duration lag{};
};

NodeFacts facts_in(const std::string& status) try {
  constexpr double kLongestLagMs = 1e12;
  const boost::json::object fields = boost::json::parse(status).as_object();
  const std::string id = boost::algorithm::unhex(std::string(fields.at("database_id").as_string()));
  return {ByteReader(id).fixed<DatabaseId>(), fields.contains("slice"),
          fields.contains("slice") && !fields.at("slice").is_null(),
          std::chrono::milliseconds(
              std::llround(std::clamp(fields.at("lag_ms").to_number<double>(), 0.0, kLongestLagMs)))};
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
  return fetch_here(writer, order);
} catch (const Error& error) {
  std::ranges::rotate(given_, given_.begin() + 1);
  remote_.address = given_.front();
  if (!members_) throw;
  // A copy, since each gives up after some changes of primary.
  remote_.address = Members(*members_).primary_after(error);
  spdlog::info("{}. Going on at {}", without_controls(error.what()), without_controls(remote_.address));
  return fetch_here(writer, order);
}

// The password's file is read each time, so a new one needs no restart.
Fetched Fetcher::fetch_here(const archive::Writer& writer, const archive::Order& order) {
  const ClientOptions options = client_options(remote_);
  Client client(remote_.address, options);
  const NodeFacts node = facts_in(client.call({"STATUS"}).text);
  if (order.newest && order.newest->header.database != node.database) {
    throw WrongNode(Code::kInvalid,
                    fmt::format("the archive is of database {}, and {} of another database, {}",
                                to_hex(bytes_of(order.newest->header.database)), remote_.address,
                                to_hex(bytes_of(node.database))));
  }
  if (node.holds_slice) {
    throw WrongNode(Code::kInvalid,
                    fmt::format("{} holds only a slice; give a node that holds everything", remote_.address));
  }
  members_.emplace(client, options);
  const std::string ticket = order.ticket(node.database);
  node.knows_slices ? client.call({"DELTA", "MAKE", ticket, "TRUST"})
                    : client.call({"DELTA", "MAKE", ticket});
  return {writer.receive(order, Pieces(client)), node.lag};
}

}  // namespace tidemark::cli
