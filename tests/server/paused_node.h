// A Node over a real store, whose commits finish only when a test says so.
#pragma once

#include <condition_variable>
#include <mutex>

#include "node/node.h"
#include "status/node_status.h"
#include "store/store_fixture.h"

namespace tidemark {

class PausedNode final : public Node {
 public:
  TestStore store{1, Geometry{}};

  std::atomic<int> threads_held = 0;

  Replica& replica() override { return replica_; }

  void wait_for_commits(size_t count) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return waiting_ >= count; });
  }
  size_t waiting_commits() {
    const std::scoped_lock lock(mutex_);
    return waiting_;
  }
  // Reports the newest call first, since the server may not rely on any order.
  void finish_commits() {
    std::unique_lock lock(mutex_);
    std::vector<CommitCall> calls = std::exchange(calls_, {});
    waiting_ = 0;
    changed_.notify_all();
    lock.unlock();
    std::vector<std::vector<CommitResult>> results;
    for (const CommitCall& call : calls) results.push_back(store->commit(call.commits));
    store->sync();
    for (size_t i = calls.size(); i-- > 0;) calls[i].answer(0, std::move(results[i]));
  }

  void submit(CommitCall call) override {
    std::unique_lock lock(mutex_);
    waiting_ += call.commits.size();
    calls_.push_back(std::move(call));
    changed_.notify_all();
    if (!calls_.back().may_wait) return;
    ++threads_held;
    changed_.wait(lock, [&] { return waiting_ == 0; });
  }
  [[nodiscard]] size_t views() const { return replica_.views; }
  NodeStatus status(bool /*with_fleet*/) override { return {}; }

  void backup(Done<std::unique_ptr<Download>> /*done*/) override { unused(); }
  std::string ticket() override { unused(); }
  void make_delta(std::string /*ticket*/, TicketTerms /*terms*/,
                  Done<std::unique_ptr<Download>> /*done*/) override {
    unused();
  }
  std::unique_ptr<Upload> apply_delta() override { unused(); }
  void issue_token(TokenOrder /*order*/, Done<std::string> /*done*/) override { unused(); }
  void revoke_token(std::string /*name*/, Done<void> /*done*/) override { unused(); }

 private:
  class StoreViewer final : public Replica {
   public:
    StoreViewer(SimEnvironment& world, TestStore& store)
        : Replica(world, system_scheduler(), {"/db", "/state"}, {}), store_(store) {}
    ~StoreViewer() override { halt(); }

    SnapshotPtr view() override {
      ++views;
      return store_->current();
    }
    void seal_current(Done<SealedPtr> /*done*/) override { unused(); }
    void repair(Damage /*damage*/, std::vector<std::string> /*chunks*/, Done<void> /*done*/) override {
      unused();
    }

    std::atomic<size_t> views = 0;

   private:
    void halt_role() override {}
    void prepare_to_stop() override {}
    void add_role_status(NodeStatus& /*status*/) override {}

    TestStore& store_;
  };

  [[noreturn]] static void unused() { fail(Code::kInvalid, "this test node cannot do that"); }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<CommitCall> calls_;
  size_t waiting_ = 0;
  SimEnvironment world_{1};
  StoreViewer replica_{world_, store};
};

}  // namespace tidemark
