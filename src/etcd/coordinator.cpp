// A request goes to the server that answered last, and then to the next one every tenth of a second, while
// the earlier tries go on. A takeover must not wait for a server that died with the primary, and etcd lets a
// request that it forwarded to a dead leader hang for seven seconds, long after it has elected another.
#include "etcd/coordinator.h"

#include <fmt/ranges.h>

#include <atomic>
#include <deque>
#include <map>

#include "io/executor.h"
#include "text/encodings.h"

namespace tidemark::etcd {
namespace {

using namespace std::chrono_literals;
using Json = boost::json::object;

constexpr Duration kNextTry = 100ms;
constexpr Duration kPatience = 1s;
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

class EtcdCoordinator final : public Coordinator {
 public:
  EtcdCoordinator(const std::vector<std::string>& urls, const std::string& key, const Access& access)
      : key_(base64(key)) {
    for (const std::string& url : urls) servers_.emplace_back(url, access);
  }
  ~EtcdCoordinator() override {
    stopping_ = true;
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
    ask<bool>("/v3/kv/txn", std::move(transaction), was_replaced, std::move(done));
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
    size_t first_server = 0;
    size_t tries = 0;
    size_t failed_tries = 0;
    std::map<size_t, std::string> failures;  // by server
  };
  template <class T>
  using RequestPtr = std::shared_ptr<Request<T>>;

  template <class T>
  void ask(Bytes path, Json body, std::function<T(const Json&)> decode, Done<T> done) {
    auto request = std::make_shared<Request<T>>(path, std::move(body), std::move(decode), std::move(done));
    loop_->post_after(kPatience, [this, request] { give_up(request); });
    loop_->post([this, request] {
      request->first_server = last_to_answer_;
      keep_trying(request);
    });
  }

  template <class T>
  void keep_trying(const RequestPtr<T>& request) {
    if (request->ended) return;
    try_next(request);
    loop_->post_after(kNextTry, [this, request] { keep_trying(request); });
  }

  template <class T>
  void try_next(const RequestPtr<T>& request) {
    const size_t server = (request->first_server + request->tries++) % servers_.size();
    tries_->post([this, request, server] {
      const auto is_wanted = [&] { return !request->ended && !stopping_; };
      if (!is_wanted()) return;
      try {
        T answer = request->decode(servers_[server].call(request->path, request->body, is_wanted));
        loop_->post([this, request, server, answer = std::move(answer)] {
          if (request->ended.exchange(true)) return;
          last_to_answer_ = server;
          request->done(answer);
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
    request->failures[server] = why;
    ++request->failed_tries;
    if (request->tries < servers_.size()) {
      try_next(request);
    } else if (request->failed_tries == request->tries) {
      give_up(request);
    }
  }

  template <class T>
  void give_up(const RequestPtr<T>& request) {
    if (request->ended.exchange(true)) return;
    std::vector<std::string> reasons;
    for (size_t server = 0; server < servers_.size(); ++server) {
      const std::string& why = request->failures[server];
      reasons.push_back(
          fmt::format("{}: {}", servers_[server].url(), why.empty() ? "no answer in time" : why));
    }
    request->done(std::unexpected(Error(Code::kIo, fmt::to_string(fmt::join(reasons, "; ")))));
  }

  const std::string key_;
  std::deque<Gateway> servers_;
  size_t last_to_answer_ = 0;
  std::atomic<bool> stopping_ = false;
  const std::unique_ptr<Executor> loop_ = system_scheduler().make_executor("etcd", 1);
  const std::unique_ptr<Executor> tries_ = system_scheduler().make_executor("etcd calls", kMostTriesAtOnce);
};

}  // namespace

std::unique_ptr<Coordinator> make_coordinator(const std::vector<std::string>& urls, const std::string& group,
                                              const Access& access) {
  if (urls.empty()) fail(Code::kInvalid, "a group needs the URL of an etcd server");
  return std::make_unique<EtcdCoordinator>(urls, "/tidemark/" + group, access);
}

}  // namespace tidemark::etcd
