// A request goes to the server that answered last. Once it has taken twice as long as usual it goes to the
// next as well, since a takeover must not wait for a server that died with the primary. No server is asked
// again while it may still answer, unless etcd has changed its leader. The request fails once every server
// has failed it.
#include "etcd/coordinator.h"

#include <fmt/ranges.h>

#include <atomic>
#include <deque>
#include <map>
#include <ranges>
#include <set>

#include "io/executor.h"
#include "text/encodings.h"

namespace tidemark::etcd {
namespace {

using namespace std::chrono_literals;
using Json = boost::json::object;

constexpr Duration kNextTry = 100ms;
constexpr unsigned kMostTriesAtOnce = 32;

std::string base64(Bytes bytes) {
  std::string text;
  append_base64(text, bytes);
  return text;
}

// The gateway leaves out every field that is empty, zero or false, and writes 64-bit numbers as strings.
Coordinator::Value value_in(const Json& range) {
  if (!range.contains("kvs")) return {};
  const Json& entry = range.at("kvs").at(0).as_object();
  Coordinator::Value value{.revision = std::stoull(entry.at("mod_revision").as_string().c_str())};
  if (entry.contains("value") && !decode_base64(entry.at("value").as_string(), value.bytes))
    fail(Code::kCorrupt, "the value is not base64");
  return value;
}

uint64_t term_in(const Json& reply) {
  const boost::json::value* term = reply.at("header").as_object().if_contains("raft_term");
  return term == nullptr ? 0 : std::stoull(term->as_string().c_str());
}

class EtcdCoordinator final : public Coordinator {
 public:
  EtcdCoordinator(const std::vector<std::string>& urls, const std::string& key, const Access& access)
      : key_(base64(key)) {
    for (const std::string& url : urls) servers_.emplace_back(url, access);
  }
  ~EtcdCoordinator() override {
    for (Gateway& server : servers_) server.stop();
    loop_->stop();
    tries_->stop();
  }

  void read(Done<Value> done) override {
    ask<Value>("/v3/kv/range", {{"key", key_}}, value_in, std::move(done));
  }

  void swap(uint64_t revision, std::string bytes, Done<bool> done) override {
    const auto one = [](Json element) { return boost::json::array(1, std::move(element)); };
    Json transaction;
    transaction["compare"] = one(
        {{"key", key_}, {"target", "MOD"}, {"result", "EQUAL"}, {"mod_revision", std::to_string(revision)}});
    transaction["success"] = one({{"request_put", Json{{"key", key_}, {"value", base64(bytes)}}}});
    transaction["failure"] = one({{"request_range", Json{{"key", key_}}}});
    const auto was_replaced = [revision, bytes = std::move(bytes)](const Json& reply) {
      if (reply.contains("succeeded") && reply.at("succeeded").as_bool()) return true;
      // Another try of this very request may have got there first.
      const Value found = value_in(reply.at("responses").at(0).at("response_range").as_object());
      return found.revision > revision && found.bytes == bytes;
    };
    const auto request = ask<bool>("/v3/kv/txn", std::move(transaction), was_replaced, std::move(done));
    if (servers_.size() > 1) loop_->post([this, request] { resend_after_election(request, term_); });
  }

 private:
  template <class T>
  struct Request {
    Bytes path;
    Json body;
    std::function<T(const Json&)> decode;
    // The rest belongs to the loop, but tries read `ended`.
    Done<T> done;
    std::atomic<bool> ended = false;
    std::vector<Instant> due;  // by server
    std::set<size_t> tried;
    std::map<size_t, std::string> failures;
    Instant began = Instant::clock::now();
  };
  template <class T>
  using RequestPtr = std::shared_ptr<Request<T>>;

  template <class T>
  RequestPtr<T> ask(Bytes path, Json body, std::function<T(const Json&)> decode, Done<T> done) {
    auto request = std::make_shared<Request<T>>(path, std::move(body), std::move(decode), std::move(done));
    loop_->post([this, request] {
      const Duration head_start = std::max(kNextTry, 2 * usual_[request->path]);
      request->due.resize(servers_.size());
      for (size_t turn = 0; turn < servers_.size(); ++turn)
        try_after(head_start * static_cast<int>(turn), request, (last_to_answer_ + turn) % servers_.size());
    });
    return request;
  }

  // A server that passed a write on to a leader that then died holds it for 7 s, long after the election.
  void resend_after_election(const RequestPtr<bool>& write, uint64_t term) {
    const Duration pause =
        std::max({2 * kNextTry, 2 * usual_[write->path], (Instant::clock::now() - write->began) / 8});
    loop_->post_after(pause, [this, write, term] {
      if (write->ended) return;
      read([this, write, term](const std::expected<Value, Error>& /*value*/) {
        if (term != 0 && term_ > term) try_after({}, write, last_to_answer_);
        resend_after_election(write, term_);
      });
    });
  }

  // Replaces any earlier plan for that server.
  template <class T>
  void try_after(Duration delay, const RequestPtr<T>& request, size_t server) {
    const Instant due = request->due[server] = Instant::clock::now() + delay;
    loop_->post_after(delay, [this, request, server, due] {
      if (!request->ended && request->due[server] == due) try_now(request, server);
    });
  }

  template <class T>
  void try_now(const RequestPtr<T>& request, size_t server) {
    request->tried.insert(server);
    // By then the try is probably lost on the way, although it may be given longer.
    try_after(std::max(kLeastPatience + kNextTry, 2 * usual_[request->path]), request, server);
    tries_->post([this, request, server] {
      const Instant began = Instant::clock::now();
      try {
        const Json reply =
            servers_[server].call(request->path, request->body, [&] { return !request->ended; });
        loop_->post([this, request, server, answer = request->decode(reply), term = term_in(reply),
                     took = Instant::clock::now() - began] {
          if (request->ended.exchange(true)) return;
          last_to_answer_ = server;
          term_ = term;
          usual_[request->path] = took;
          std::exchange(request->done, nullptr)(answer);
        });
      } catch (const std::exception& error) {
        loop_->post(
            [this, request, server, why = std::string(error.what())] { note_failure(request, server, why); });
      }
    });
  }

  template <class T>
  void note_failure(const RequestPtr<T>& request, size_t server, const std::string& why) {
    if (request->ended) return;
    request->failures[server] = fmt::format("{}: {}", servers_[server].url(), why);
    if (request->failures.size() == servers_.size()) {
      request->ended = true;
      const std::string reasons = fmt::to_string(fmt::join(request->failures | std::views::values, "; "));
      return std::exchange(request->done, nullptr)(std::unexpected(Error(Code::kIo, reasons)));
    }
    // It may only have lacked a leader, and the one that has not failed yet may be dead.
    try_after(std::max(kNextTry, (Instant::clock::now() - request->began) / 8), request, server);
    if (const size_t next = (server + 1) % servers_.size(); !request->tried.contains(next))
      try_now(request, next);
  }

  const std::string key_;
  std::deque<Gateway> servers_;
  size_t last_to_answer_ = 0;
  uint64_t term_ = 0;                // etcd's own, in the last answer
  std::map<Bytes, Duration> usual_;  // what the last answer took, by path
  const std::unique_ptr<Executor> loop_ = system_scheduler().make_executor("etcd", 1);
  const std::unique_ptr<Executor> tries_ = system_scheduler().make_executor("etcd calls", kMostTriesAtOnce);
};

}  // namespace

std::unique_ptr<Coordinator> make_coordinator(const std::vector<std::string>& urls, const std::string& group,
                                              const Access& access) {
  if (urls.empty()) fail(Code::kInvalid, "a group needs the URL of an etcd server");
  // Before any URL is named in an error, since a comma in a password splits it over two.
  if (std::ranges::any_of(urls, [](const std::string& url) { return url.contains('@'); }))
    fail(Code::kInvalid, "an etcd URL may hold no credentials; give --etcd-user and --etcd-password-file");
  return std::make_unique<EtcdCoordinator>(urls, "/tidemark/" + group, access);
}

}  // namespace tidemark::etcd
