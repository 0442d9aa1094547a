// A follower's part in the fleet: it keeps one source, leaves it when it fails, and hands each frame to the
// part whose job it is. It is the Upstream of the followers that this node feeds in turn.
#pragma once

#include "fleet/source/source.h"
#include "fleet/tunnel/tunnel_entrance.h"
#include "fleet/uplink/allowance.h"
#include "fleet/uplink/asker.h"
#include "fleet/uplink/chatter.h"
#include "fleet/uplink/feed_receiver.h"
#include "fleet/uplink/history_watch.h"
#include "fleet/uplink/link_reporter.h"
#include "fleet/uplink/link_status.h"
#include "fleet/uplink/slice_messenger.h"
#include "fleet/uplink/source_finder.h"
#include "fleet/uplink/source_requests.h"
#include "fleet/uplink/source_watch.h"

namespace tidemark {

struct UplinkOptions {
  std::vector<std::string> addresses;
  bool tied = false;                   // to its one address
  std::vector<std::string> primaries;  // as the operator gave them, even if it is tied to another node
  std::string listen;
  std::string advertise;
  LinkLimits limits;
};

class Uplink final : private SourceFinder::Client, private Call::Owner, private Upstream {
 public:
  Uplink(const FleetContext& context, Follower& follower, const UplinkOptions& options);

  // Before a stop: asks for no more, and waits a bounded time for what has arrived of a body to be durable.
  void finish(Task done);
  void set_limits(const LinkLimits& limits);
  // As in Node.
  void confirm_step(Task done) { step_check_.await(std::move(done)); }
  [[nodiscard]] TunnelEntrance& tunnels() { return tunnels_; }

  // Both from any thread.
  [[nodiscard]] LinkView view() const { return status_.shared_view(); }
  [[nodiscard]] Source& source() { return source_; }

 private:
  void prepare_hello(std::move_only_function<void(Hello)> done) override;
  void carry_on() override;
  void joined(CallPtr call, const Hello& hello, const Welcome& welcome) override;
  void vouched(const Voucher& voucher) override;
  void refused(const Call& call, const Refusal& refusal) override;
  void unreachable(const std::string& address, const Error& error, bool all) override;
  [[nodiscard]] bool trusts(const Identity& peer) const override { return !revocations_.covers(peer); }

  void received(Call& call, Frame& frame, const Message& message) override;
  void closed(Call& call, const Error& error) override;
  void handle(const Answer& answer);
  void handle(Pulse& pulse);
  void handle(const Refusal& refusal);
  void handle(BodyStart& start);
  // Within a frame, it waits for the link.
  void handle(const Waiting& /*waiting*/) { call_->parts.empty() ? watch_.awaits_a_body() : watch_.excuse(); }
  void handle(const Ping& echo);
  void handle(const Proof& proof);
  void handle(const Dating& dating) { status_.take(dating); }
  void handle(const Redundant& redundant) { follower_.allow_erasing(redundant.held); }
  void handle(const SizeReply& size) { follower_.expect_size(size.base, size.stored_bytes); }
  void handle(SliceNews& news);
  void handle(const SigningStart& start) { source_.deliver(start); }
  void handle(const SliceSignatures& signatures) { source_.deliver(signatures); }
  void handle(Tunnelled& frame) { tunnels_.take_from_above(std::move(frame)); }

  void take(const Question& question) override;
  void take(const SignRequest& request) override;
  void take(Link& from, Tunnelled frame) override { tunnels_.take_from_below(from, std::move(frame)); }
  void follower_left(Link& link) override { tunnels_.forget(link); }
  bool lift_pace() override;
  void seek_proof() override { chatter_.want_proof(); }
  void hear_of(const Position& position) override { history_.hear_of(position); }
  void hear_of_slice(const Position& position) override { slice_messenger_.hear_of(position); }
  void keep_evidence(const Question& question) override;
  // A primary's own versions prove no loss, and the relay above would keep them as if they did. A jump
  // comes through hear_of().
  void take_from_rival(const Question& /*question*/) override {}
  std::optional<FollowerReport> account() override;
  [[nodiscard]] uint64_t run() const override { return run_; }

  void drop_source(const std::string& why, bool at_fault);
  void transfer_failed(const Outcome& outcome);
  void await_saved_list();
  void challenge_primary();
  void tick();
  void review_source();
  void review_ration();
  void attach_copier();
  void review_way_up();
  void sealed();
  void take_new_id();

  const FleetContext& context_;
  Follower& follower_;
  const size_t addresses_;  // how many it was given
  const bool tied_;
  const bool relays_;
  const uint64_t run_;
  Allowance allowance_;
  RevocationFile revocations_;
  Source source_;
  FeedReceiver receiver_;
  SourceFinder finder_;
  Chatter chatter_{context_};
  SourceWatch watch_{context_};
  SliceMessenger slice_messenger_{context_};
  TunnelEntrance tunnels_{context_};

  // The parts below read these two, and only this class changes them.
  CallPtr call_;
  Pulse above_;  // the source's last

  RevocationExchange revoked_{context_.revoked};
  std::optional<SliceExchange> definitions_;
  bool paused_ = false;
  bool silent_ = false;
  size_t part_bytes_ = 0;  // of an unfinished frame, at the last tick
  Instant last_part_;
  uint64_t list_waits_ = 0;
  bool list_overdue_ = false;
  bool new_id_taken_ = false;

  SourceRequests requests_{context_, call_, receiver_, allowance_.ration()};
  Asker asker_{context_, follower_, call_, receiver_, allowance_.ration(), source_.roster()};
  HistoryWatch history_;
  StepCheck step_check_{context_, [this] { challenge_primary(); }};
  LinkStatus status_{context_, follower_, allowance_, chatter_, receiver_, history_, step_check_};
  LinkReporter reporter_{
      context_,
      run_,
      {follower_, call_, above_, allowance_, finder_, history_, source_, receiver_, chatter_, status_}};
};

}  // namespace tidemark
