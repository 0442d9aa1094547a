#include "node/root_node.h"
#include "replica/node_files.h"
#include "replica/stored_history.h"

namespace tidemark {
namespace {

class PrimaryNode final : public RootNode {
 public:
  PrimaryNode(Environment environment, Scheduler& scheduler, Network& network, const NodeOptions& options,
              const std::shared_ptr<Primary>& primary)
      : RootNode(environment, scheduler, network, options, primary, 0),
        primary_(*primary),
        root_(context(), primary_, options.fleet_listen) {
    context().loop.post(
        [this] { root_.source().slice_file().contest(std::bind_front(&PrimaryNode::is_contested, this)); });
    watch_slices();
    watch_keys();
  }
  ~PrimaryNode() override { stop(); }

  void submit(CommitCall call) override { primary_.submit(std::move(call)); }

  std::string ticket() override {
    fail(Code::kInvalid, "this is the primary; make the ticket on the follower");
  }
  std::unique_ptr<Upload> apply_delta() override {
    fail(Code::kInvalid, "this is the primary; apply the delta on the follower that made the ticket");
  }

  void revoke_token(std::string name, Done<void> done) override {
    once_serving(std::move(done), [this, name = std::move(name)](auto& done) {
      root_.revoke(name);
      root_.when_revocations_saved(std::move(done));
    });
  }

  void forget_follower(const std::string& name_or_id, Done<void> done) override {
    once_serving(std::move(done), [this, name_or_id](auto& done) {
      const auto id = root_.forget_follower(name_or_id);
      if (!id) return done(std::unexpected(id.error()));
      root_.source().fleet_list().when_saved(std::move(done));
    });
  }

  void forget_old_primary(Done<void> done) override {
    once_serving(std::move(done), [this](auto& done) { root_.forget_old_primary(std::move(done)); });
  }

  void hand_over(std::move_only_function<void(std::vector<std::string>)> done) override {
    context().loop.post([this, done = std::move(done)]() mutable { root_.hand_over(std::move(done)); });
  }

  NodeStatus status(bool with_fleet) override {
    NodeStatus status = common_status();
    if (with_fleet) status.fleet = by_name(root_.rows());
    return status;
  }

 private:
  Root& root() override { return root_; }
  void require_primary(Done<void> done) override {
    once_serving(std::move(done), [](auto& done) { done({}); });
  }
  void settle_slices(Done<uint64_t> done) override {
    once_serving(std::move(done), [](auto& done) { done(1); });
  }
  void enact(SignedSlice definition, Done<void> done) override {
    root_.source().slice_file().define(std::move(definition), std::move(done));
  }

  // A definition that outranks what this history has said of its name shows a rollback. Only the clock has
  // ranked it, and that may have gone back too. So only the operator can say which came last.
  bool is_contested(const Slice& forgotten) {
    const SliceNames& names = root_.slice_names();
    const uint64_t last = names.last_number(forgotten.name());
    const auto history = StoredHistory::of(replica().status().label);
    const Version jump = history ? history->lineage->latest_jump() : 0;
    const uint64_t at_jump = last < kFirstTimedNumber ? jump : kFirstTimedNumber + jump + jump / 1000;
    if (forgotten.number() < last || last <= at_jump) return false;
    return names.changes(forgotten);
  }

  // Runs `work` on the fleet's loop. It ends `done`, or throws before it has taken that. No node would hear
  // of what a fenced primary does, and one that is starting may turn out to be fenced.
  template <class T, class Work>
  void once_serving(Done<T> done, Work work) {
    constexpr Duration kPatience = std::chrono::seconds(5);
    auto run = [this, done = std::move(done), work = std::move(work)]() mutable {
      try {
        primary_.view();
        work(done);
      } catch (const Error& error) {
        done(std::unexpected(error));
      }
    };
    primary_.wait_version(0, kPatience, [this, run = std::move(run)](const auto& /*label*/) mutable {
      context().loop.post(std::move(run));
    });
  }

  Primary& primary_;
  Root root_;
};

}  // namespace

std::unique_ptr<Node> open_primary(Environment environment, Scheduler& scheduler, Network& network,
                                   NodeOptions options) {
  require_no_member(environment.disk, options.directory);
  if (options.name.empty()) options.name = "primary";
  return std::make_unique<PrimaryNode>(environment, scheduler, network, options,
                                       Primary::open(environment, scheduler, replica_options(options),
                                                     /*asking=*/true));
}

}  // namespace tidemark
