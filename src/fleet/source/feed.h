// The data that a source sends to one follower. It keeps track of where the follower will stand once all that
// was sent has been applied. Whenever the link has room, it asks the planner what comes next, and does that.
#pragma once

#include <deque>

#include "fleet/source/body_reader.h"
#include "fleet/source/metered_link.h"
#include "fleet/source/old_steps.h"
#include "fleet/source/pace_gate.h"
#include "fleet/source/patch_sender.h"
#include "fleet/source/spools.h"
#include "fleet/source/token_gate.h"

namespace tidemark {

class Feed {
 public:
  // `live` is the chain without a pace. `wake` has pump() called at the given time.
  Feed(const FleetContext& context, const TokenGate& tokens, MeteredLink& link, Spools& spools,
       std::shared_ptr<StepChain> chain, const StepChain& live, const Hello& hello,
       std::function<void(Instant)> wake);
  Feed(const Feed&) = delete;

  void take(Ask ask);
  void take(const Ack& ack);
  void take(const Prints& prints);
  void take(const FollowerReport& follower);
  // Tells it that this source has had no way to newer versions since then.
  void source_cut_off(Instant since);
  // Meanwhile it sends nothing, and its body is kept only as for a follower that has left.
  void set_silent(bool silent);
  void set_cap(uint64_t max_bytes_per_second) { flow_.set_cap(max_bytes_per_second); }
  void expect_short_contact() { follower_.short_contact = true; }
  // Returns the chain that it had.
  std::shared_ptr<StepChain> set_pace(Duration pace, std::shared_ptr<StepChain> chain);
  // Its next turn is due now.
  void lift_pace() {
    gate_.lift();
    times_.first_turn = {};
  }
  // The follower has been told that its slices are signed at that version.
  void offer_signed(const SealedPtr& version);
  [[nodiscard]] bool may_need_a_body() const { return late_; }
  // Sends what can be sent now. Call it when the link has drained, or the chain or a body has changed.
  void pump();

  // Whether it is following steps, so that it loses nothing by moving to another source.
  [[nodiscard]] bool live() const { return is<Following>() && unapplied_.empty(); }
  // Whether it waits for a version that its pace would hold back.
  [[nodiscard]] bool needs_the_newest() const {
    return (is<Opening>() || (is<Following>() && follower_.loading)) && unapplied_.empty() &&
           (!queued_ || queued_->outrun);
  }
  // Tells the follower now and then that its data is being made. Returns false.
  bool wait_for_body();
  // Does so while this node has long been encoding its next step, or weighing steps against a delta, unless
  // the disk has hung. A slice waits for the `whole` database's chain too.
  void excuse_slow_work(const StepChain& whole, Instant last_disk_read);

  // Where the follower will stand once it has applied all that is on its way.
  [[nodiscard]] Version version_sent() const {
    return follower_.position ? follower_.position->version() : 0;
  }
  // Its place among those who wait for an encoder, or Instant::max().
  [[nodiscard]] Instant queued_at() const { return queued_ ? queued_->place : Instant::max(); }
  // Why it is being sent what it is, or nothing.
  [[nodiscard]] std::string_view reason() const { return is<Idle>() ? "awaiting_request" : reason_; }

 private:
  // An Ask leads from any state to Opening, or without a want to Idle. A plan leads from Opening or Following
  // to Following, Sending or Idle. A body's last piece leads to Following, and its loss to Idle.
  struct Idle {};
  struct Following {};
  struct Sending {
    std::shared_ptr<BodyReader> reader;
  };
  // The follower has fallen silent in the middle of a body.
  struct SetAside {
    Rest rest;
  };
  using State = std::variant<Idle, Opening, Following, Sending, SetAside>;

  struct Queued {
    Instant place;
    bool outrun = false;  // until its slice is signed at a newer version
  };
  struct SentChunk {
    std::shared_ptr<BodyReader> reader;
    uint64_t chunk = 0;
    uint64_t end = 0;  // in the flow's count
  };

  template <class Which>
  [[nodiscard]] bool is() const {
    return std::holds_alternative<Which>(state_);
  }
  void enter(State state);
  void join_chain();
  // Where a body ends.
  [[nodiscard]] const SealedPtr& head() const {
    return follower_.takes_the_newest() ? live_.head() : chain_->head();
  }
  // Brings `follower_` up to date, and returns the rest of what a plan needs.
  Catalog gather_facts();
  // Each returns whether there may be more to send at once.
  bool send_next();
  bool send_body(const Plan& plan);
  bool send_piece(const std::shared_ptr<BodyReader>& reader);
  void review_stored_leaves(BodyReader& reader, bool idle);
  bool lose_body();

  void send_step(const LiveStep& step);
  void ask_for_prints(const Need& need);
  [[nodiscard]] bool may_compare_rows() const;
  void start_body(std::shared_ptr<Body> body, BodyStart start);
  BodyReader& read_from(std::shared_ptr<Body> body, uint64_t chunk, uint64_t byte);
  // The follower will stand there once what is being sent has been applied.
  void advance_to(const Position& target);
  // The last check before data leaves. If it fails, nothing more is sent for this Ask.
  bool token_allows(const Position& target);
  void review_patches();
  void pass_steps();
  // If not, pump() is called once it does.
  bool link_takes_more();
  bool yields_to_own_steps();
  // Of the version that has been sent, by the times of the commits.
  [[nodiscard]] Duration lateness() const;
  void wake_at(Instant time);
  void send_data(Message frame, uint64_t step_pages = 0);

  const FleetContext& context_;
  const TokenGate& tokens_;
  MeteredLink& link_;
  Spools& spools_;
  std::shared_ptr<StepChain> chain_;
  const StepChain& live_;
  const uint64_t id_;
  const std::string name_;
  const std::function<void(Instant)> wake_;
  PaceGate gate_;
  Flow flow_;
  PatchSender patches_{context_, link_, flow_, live_};
  std::shared_ptr<OldSteps> old_steps_;

  State state_;
  bool late_ = false;  // from a body until steps have brought it to the head
  FollowerState follower_;
  std::string_view reason_;
  bool silent_ = false;
  std::optional<Queued> queued_;
  std::shared_ptr<ValueQuery> query_;  // for the next body
  bool had_equal_rows_ = false;        // in its last body

  // Since the last Ask.
  uint64_t serial_ = 0;
  std::optional<LeftoverPrint> leftover_;  // until the first step or body
  Version steps_sent_ = 0;                 // to take or to pass on
  Digest lineage_sent_{};
  std::deque<SentChunk> unapplied_;

  struct {
    Instant first_turn;                       // by its pace, which goes on from its last link
    Instant last_in_body;                     // the follower had chunks to apply
    Instant snapshot_began = Instant::max();  // if that is what it is being sent
    Instant signed_until;
    Instant slow_until;  // its link has held up the fast lane
    Instant next_query;
    Instant next_yielded_chunk;
    Instant next_excuse;
    Instant wake;
  } times_;
};

}  // namespace tidemark
