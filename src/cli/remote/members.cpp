#include "cli/remote/members.h"

#include <sys/socket.h>

#include <boost/json/parse.hpp>
#include <condition_variable>
#include <thread>

#include "cli/shell/files.h"
#include "cli/shell/text.h"

namespace tidemark::cli {
namespace {

constexpr std::chrono::milliseconds kPause{50};
constexpr std::chrono::milliseconds kUsualReply{1000};
// A failure that keeps coming back is no change of primary.
constexpr unsigned kMostChanges = 20;

bool is_about_the_member(const Error& error) {
  return error.code() == Code::kLoading || dynamic_cast<const ConnectionError*>(&error) != nullptr;
}

bool leads(const std::string& address, const std::string& database, uint64_t after_term,
           ClientOptions options, const std::stop_token& stop) try {
  const auto check = [&] {
    if (stop.stop_requested()) fail(Code::kAbandoned, "the search is over");
  };
  options.while_connecting = check;
  // Given by hand, since a frozen member would keep the constructor waiting.
  const std::string password = std::exchange(options.password, {});
  Client client(address, options);
  const auto call = [&](std::initializer_list<Bytes> words) {
    for (client.send(words); !client.wait_for_reply(kPause);) check();
    return client.receive();
  };
  if (!password.empty()) call({"AUTH", options.user, password});
  auto info = Client::parse_info(call({"INFO"}).text);
  require_database(info, address, database);
  return info["role"] == "primary" && lag_of(info) &&
         std::strtoull(info["term"].c_str(), nullptr, 10) > after_term;
} catch (const Error&) {
  return false;
}

}  // namespace

Members::Members(Client& client, ClientOptions options) : options_(std::move(options)) {
  const boost::json::value status = boost::json::parse(client.call({"STATUS"}).text);
  database_ = status.at("database_id").as_string();
  if (const auto* members = status.as_object().if_contains("members")) {
    for (const auto& member : members->as_array()) addresses_.emplace_back(member.at("address").as_string());
  }
}

std::string Members::primary_after(const Error& error) {
  if (addresses_.empty() || !is_about_the_member(error) || ++changes_ > kMostChanges) throw Error(error);
  std::string primary = find_primary(0, {});
  if (primary.empty()) fail(error.code(), "{}. Its group has had no primary since", error.what());
  return primary;
}

const resp::Reply& Members::receive(Client& client, uint64_t term) const {
  if (addresses_.empty()) return client.receive_in_place();
  std::atomic<bool> replaced = false;
  const std::jthread watch([&, socket = client.descriptor()](const std::stop_token& answered) {
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any().wait_for(lock, answered, kUsualReply, [] { return false; });
    replaced = !answered.stop_requested() && !find_primary(term, answered).empty();
    // Ends the wait, also in the middle of a reply.
    if (replaced) ::shutdown(socket, SHUT_RD);
  });
  try {
    return client.receive_in_place();
  } catch (const ConnectionError&) {
    if (!replaced) throw;
    throw ConnectionError(Code::kTimeout, "the primary was replaced before it answered");
  }
}

std::string Members::find_primary(uint64_t term, const std::stop_token& given_up) const {
  std::mutex mutex;
  std::condition_variable found;
  std::string primary;
  // All at once, since the one that failed may never answer.
  std::vector<std::jthread> searches;
  searches.reserve(addresses_.size());
  for (const std::string& address : addresses_) {
    searches.emplace_back([&](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
        std::this_thread::sleep_for(kPause);
        if (!leads(address, database_, term, options_, stop)) continue;
        const std::scoped_lock lock(mutex);
        primary = address;
        return found.notify_one();
      }
    });
  }
  std::unique_lock lock(mutex);
  const auto deadline = std::chrono::steady_clock::now() + options_.timeout;
  while (primary.empty() && std::chrono::steady_clock::now() < deadline && !given_up.stop_requested())
    found.wait_for(lock, kPause);
  return std::string(primary);
}

void start_over_until_done(std::string address, const ClientOptions& options, const Path& output,
                           const std::function<void(const Attempt&)>& work) {
  if (!OutputFile::is_regular(output)) return work({address});
  Members members = [&] {
    Client client(address, options);
    return Members(client, options);
  }();
  for (bool again = false;; again = true) {
    try {
      return work({address, members.database(), again});
    } catch (const Error& error) {
      address = members.primary_after(error);
      say(fmt::format("{}. Starting again at {}\n", without_controls(error.what()),
                      without_controls(address)));
    }
  }
}

}  // namespace tidemark::cli
