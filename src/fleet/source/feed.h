// The data that a source sends to one follower. It keeps track of where the follower will stand once all that
// was sent has been applied, and goes on from there: by the chain's next step if there is one, else by a
// body.
#pragma once

#include <deque>

#include "fleet/source/body_reader.h"
#include "fleet/source/flow.h"
#include "fleet/source/spools.h"
#include "fleet/source/step_chain.h"

namespace tidemark {

class Feed {
 public:
  // `spacing` is the least time between bodies, for a pace that has no chain of its own.
  // `live` is the chain without a pace. `wake` has pump() called at the given time.
  Feed(const FleetContext& context, Link& link, Spools& spools, std::shared_ptr<StepChain> chain,
       const StepChain& live, Duration spacing, const Hello& hello, std::function<void(Instant)> wake);
  Feed(const Feed&) = delete;

  void take(Ask ask);
  void take(const Ack& ack);
  // Tells it that this source has had no way to newer versions since then.
  void source_cut_off(Instant since);
  void take(const FollowerReport& follower);
  void set_cap(uint64_t max_bytes_per_second) { flow_.set_cap(max_bytes_per_second, context_.now()); }
  // The next body is due now.
  void lift_pace() { last_body_.reset(); }
  // Sends what can be sent now. Call it when the link has drained, or the chain or a body has changed.
  void pump();

  // Whether it is following steps, so that it loses nothing by moving to another source.
  [[nodiscard]] bool live() const { return active_ && !want_ && !sending_ && unapplied_.empty(); }

  // Whether it waits for a version that its pace would hold back.
  [[nodiscard]] bool needs_the_newest() const {
    return active_ && (loading_ || want_) && !sending_ && unapplied_.empty() && !queued_at_;
  }
  // Tells the follower now and then that its data is being made. Returns false.
  bool wait_for_body();

  // Since when it has been refused a body for want of an encoder.
  [[nodiscard]] std::optional<Instant> queued_at() const { return queued_at_; }

 private:
  struct SentChunk {
    std::shared_ptr<BodyReader> reader;
    uint64_t chunk = 0;
    uint64_t end = 0;  // in the flow's count
  };

  // Null if a body must go instead.
  const LiveStep* next_step();
  // Each returns whether it sent anything.
  bool send_next();
  bool send_first();
  bool send_step(const LiveStep& step);
  // `floors` are those of a body that must be made for this follower alone.
  bool send_body(const std::optional<Floors>& floors);
  bool send_piece();

  // Where a body ends. A pace holds back only a follower that is sound and serves.
  [[nodiscard]] const SealedPtr& head() const {
    return loading_ || want_ || asked_again_ ? live_.head() : chain_->head();
  }
  // For a step that is beyond the ring's reach.
  bool prefers_steps_from(const LiveStep& step);
  [[nodiscard]] bool reads_its_disk() const;
  void pass_steps();
  // If not, pump() is called once it does.
  bool link_takes_more();
  // Null if it must wait.
  std::shared_ptr<Body> queue_for(Need need);
  void start_body(std::shared_ptr<Body> body, BodyStart start);
  bool yields_to_own_steps();
  void wake_at(Instant time);
  void send_data(Message frame);
  // The last check before data leaves. If it fails, nothing more is sent for this Ask.
  bool token_allows(const Position& target);
  void leave_bodies();
  void lose_body();

  const FleetContext& context_;
  Link& link_;
  Spools& spools_;
  const std::shared_ptr<StepChain> chain_;
  const StepChain& live_;
  const Duration spacing_;
  const uint64_t follower_;
  const uint64_t cache_bytes_;
  const std::string name_;
  const std::function<void(Instant)> wake_;
  Flow flow_;
  bool has_followers_ = false;
  bool loading_ = false;
  std::optional<Version> full_at_;  // the follower's version, if its disk has been full since it reached that

  uint64_t serial_ = 0;
  bool active_ = false;
  std::optional<Want> want_;  // until the first transfer for it begins
  bool fresh_ = false;
  bool asked_again_ = false;  // as a paced relay does for one below it that cannot serve without
  bool copy_asked_ = false;   // for the next body
  Version held_ = 0;
  Version steps_sent_ = 0;  // to take or to pass on
  std::optional<Position> position_;
  Digest lineage_sent_{};
  Instant asked_;
  std::optional<Instant> last_body_;  // for this Ask
  Instant steps_preferred_until_;
  std::optional<Instant> queued_at_;
  Instant next_yielded_chunk_;
  Instant next_excuse_;
  Instant slow_until_;  // its link has held up the fast lane
  Instant wake_asked_;
  std::shared_ptr<BodyReader> sending_;
  std::deque<SentChunk> unapplied_;
};

}  // namespace tidemark
