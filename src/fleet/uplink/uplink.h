// A follower's part in the fleet: it keeps one source, leaves it when it fails, reports upward, and is the
// Upstream of the followers that this node feeds in turn.
#pragma once

#include <mutex>

#include "fleet/source/source.h"
#include "fleet/tree/source_choice.h"
#include "fleet/uplink/chatter.h"
#include "fleet/uplink/feed_receiver.h"
#include "fleet/uplink/freshness.h"
#include "fleet/uplink/full_disk.h"
#include "fleet/uplink/link_view.h"
#include "fleet/uplink/mend_answer.h"
#include "fleet/uplink/month_meter.h"
#include "fleet/uplink/print_answer.h"
#include "fleet/uplink/ration.h"
#include "fleet/uplink/rival_probe.h"
#include "fleet/uplink/source_finder.h"
#include "fleet/uplink/source_watch.h"
#include "fleet/uplink/trouble_log.h"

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
  Uplink(const FleetContext& context, Follower& follower, UplinkOptions options);

  // Before a stop: asks for no more, and waits a bounded time for what has arrived of a body to be durable.
  void finish(Task done);
  void set_limits(const LinkLimits& limits);

  // Both from any thread.
  [[nodiscard]] LinkView view() const;
  [[nodiscard]] Source& source() { return source_; }

 private:
  // The link, in uplink.cpp.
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
  void handle(const Waiting& /*waiting*/) { watch_.awaits_a_body(); }
  void handle(MendRequest& request);
  void handle(PrintRequest& request);
  void handle(SliceNews& news);
  void handle(const IdBatches& /*batches*/) { call_->send(IdAck{}); }
  void handle(const SigningStart& start) { source_.deliver(start); }
  void handle(const SliceSignatures& signatures) { source_.deliver(signatures); }
  void drop_source(const std::string& why, bool at_fault);
  void transfer_failed(const Outcome& outcome);
  void ask_again(Duration least_delay = {});
  void tick();
  void watch_own_health(const NodeStatus& status);
  // Whether a follower below has all that this paced relay has, and may show nothing without more.
  bool keeps_a_follower_loading();
  void set_trouble(std::string trouble);
  void set_divergence(std::string divergence);

  // Whether to keep the source, in uplink_review.cpp.
  void review_source();

  // In uplink_limits.cpp.
  void review_ration();
  void tell_limits();

  // In uplink_pings.cpp.
  [[nodiscard]] Ping ping() { return {freshness_.stamp(moment())}; }
  void seek_proof() override { chatter_.want_proof(); }
  void handle(const Ping& echo);
  void handle(const Proof& proof);
  void handle(const Dating& dating);
  void check_signature(const Heartbeat& heartbeat) const;
  [[nodiscard]] Moment moment() const { return Moment::now(context_.environment.clock); }

  // Other histories, in uplink_rivals.cpp.
  void hear_of(const Position& position) override;
  void spread_jump();
  void warn_source(const Position& position);
  void keep_evidence(const Question& question) override;
  // A primary's own versions prove no loss, and the relay above would keep them as if they did. A jump
  // comes through hear_of().
  void take_from_rival(const Question& /*question*/) override {}
  // The latest that it has heard of, if its data lacks it.
  [[nodiscard]] std::optional<Position> jump_ahead() const;
  void note_history(const Position& position);
  void found_elsewhere(const std::string& address, const std::optional<Position>& position);

  // What it tells others, in uplink_reports.cpp.
  void take(const Question& question) override;
  void take(const SignRequest& request) override;
  [[nodiscard]] bool gets_slices_signed() const;
  std::optional<FollowerReport> account() override;
  [[nodiscard]] uint64_t run() const override { return run_; }
  void sealed();
  void take_new_id();
  [[nodiscard]] Message encode_ack(Ack ack) const;
  void report(const NodeStatus& status);
  void pulse_down(const std::optional<Heartbeat>& heartbeat);
  [[nodiscard]] FollowerReport describe(const NodeStatus& status) const;
  [[nodiscard]] Question own_question(bool with_own_header) const;
  void share_view();
  // Also shares the view.
  NodeStatus publish();

  const FleetContext& context_;
  Follower& follower_;
  UplinkOptions options_;
  const uint64_t run_;
  MonthMeter meter_{context_};
  Rationer rationer_;
  Ration ration_;
  NewLimits told_;  // to the source
  RevocationFile revocations_;
  Source source_;
  FeedReceiver receiver_;
  SourceFinder finder_;
  RivalProbe rival_probe_;
  Freshness freshness_;
  FullDisk full_disk_;
  Chatter chatter_{context_};
  SourceWatch watch_{context_};
  TroubleLog trouble_log_;

  MendAnswer mend_answer_{context_};
  PrintTries print_tries_;
  std::shared_ptr<PrintAnswer> print_answer_;

  CallPtr call_;
  std::optional<SliceExchange> definitions_;
  std::optional<Inquiry> warning_;  // to a source that has not heard of a jump
  Version source_jump_ = 0;         // the latest jump that the source is known to have taken
  Pulse above_;                     // the source's last
  std::optional<ReportDate> date_;  // for reports to this source
  Version newest_above_ = 0;        // that any source has told of
  Instant heartbeat_due_;           // if this follower were not quiet
  bool beyond_primary_ = false;     // as that pulse had it
  bool paused_ = false;
  bool finishing_ = false;
  uint64_t ask_token_ = 0;  // only the newest delayed Ask is sent
  Instant next_repair_;
  Version vouched_ = 0;  // as the last voucher named it
  std::optional<Instant> loading_below_since_;
  bool answering_repair_ = false;

  bool new_id_taken_ = false;
  Instant last_pulse_down_;

  LinkView view_;
  uint64_t bases_refused_ = 0;
  Point abandoned_;  // the last base counted for that reason
  mutable std::mutex mutex_;
  LinkView published_;  // guarded by mutex_
};

}  // namespace tidemark
