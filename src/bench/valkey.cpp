#include "bench/valkey.h"

#include "bench/clock.h"
#include "io/free_address.h"

namespace tidemark::bench {
namespace {

using workload::Action;

constexpr double kValkeyPatience = 60;

std::vector<std::string> command_for(const std::string& address, const std::filesystem::path& directory,
                                     unsigned threads) {
  const size_t colon = address.rfind(':');
  std::vector<std::string> command{"valkey-server"};
  const auto set = [&](const std::string& name, const std::string& value) {
    command.insert(command.end(), {"--" + name, value});
  };
  set("bind", address.substr(0, colon));
  set("port", address.substr(colon + 1));
  set("dir", directory);
  set("appendonly", "yes");
  set("appendfsync", "always");
  set("save", "");
  set("auto-aof-rewrite-percentage", "0");
  set("io-threads", std::to_string(threads));
  return command;
}

}  // namespace

class Valkey::Committing final : public Conversation {
 public:
  explicit Committing(Valkey& valkey) : valkey_(valkey) {}

  Bytes next_request() override {
    commit_ = valkey_.take();
    return commit_.requests;
  }
  [[nodiscard]] size_t replies() const override { return commit_.replies; }
  void hear(const resp::Reply& /*reply*/) override {}

 private:
  Valkey& valkey_;
  Commit commit_;
};

Valkey::Valkey(const Options& options, const std::filesystem::path& directory)
    : endpoint_{.name = "Valkey", .address = free_address()},
      process_(command_for(endpoint_.address, directory, options.valkey_threads), directory / "valkey.log"),
      workload_(workload::make(options.workload, options.trace)) {
  std::optional<Client> client;
  await(kValkeyPatience, [&] {
    try {
      client = endpoint_.connect();
    } catch (const Error&) {
      return process_.poll().has_value();
    }
    return true;
  });
  if (!client)
    fail(Code::kIo, "valkey-server did not start; is it on PATH? {}", tail_of(directory / "valkey.log"));
  for (workload::Batch batch; workload_->load(batch);) {
    const Commit commit = translate(batch);
    client->send_encoded(commit.requests);
    for (size_t left = commit.replies; left > 0; --left) client->receive_in_place();
  }
}

// Each run of puts is an MSET, and each run of deletes a DEL. Several make a transaction.
Valkey::Commit Valkey::translate(const workload::Batch& batch) {
  Commit commit;
  for (size_t next = 0; next < batch.size(); ++commit.replies) {
    const Action action = batch[next].action;
    if (action == Action::kDeleteRange)
      fail(Code::kInvalid, "Valkey cannot delete a range; choose another --workload");
    std::vector<Bytes> words{action == Action::kPut ? "MSET" : "DEL"};
    for (; next < batch.size() && batch[next].action == action; ++next) {
      words.push_back(batch[next].key);
      if (action == Action::kPut) words.push_back(batch[next].value);
    }
    resp::put_request(commit.requests, words);
  }
  if (commit.replies == 1) return commit;
  Commit whole{.replies = commit.replies + 2};
  resp::put_request(whole.requests, {"MULTI"});
  whole.requests += commit.requests;
  resp::put_request(whole.requests, {"EXEC"});
  return whole;
}

void Valkey::prepare(size_t commits) {
  for (workload::Batch batch; ready_.size() < commits;) {
    workload_->step(batch);
    ready_.push_back(translate(batch));
  }
}

Valkey::Commit Valkey::take() {
  const std::lock_guard lock(mutex_);
  prepare(1);
  Commit commit = std::move(ready_.front());
  ready_.pop_front();
  return commit;
}

std::unique_ptr<Conversation> Valkey::make_client() { return std::make_unique<Committing>(*this); }

}  // namespace tidemark::bench
