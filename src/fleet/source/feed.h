// The data that a source sends to one follower. It keeps track of where the follower will stand once all that
// was sent has been applied, and goes on from there: by the chain's next step if there is one, else by a
// body.
#pragma once

#include <deque>

#include "fleet/source/body_reader.h"
#include "fleet/source/metered_link.h"
#include "fleet/source/pace_gate.h"
#include "fleet/source/patch_sender.h"
#include "fleet/source/spools.h"
#include "fleet/source/step_picker.h"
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
  // Tells it that this source has had no way to newer versions since then.
  void source_cut_off(Instant since);
  void take(const FollowerReport& follower);
  // Meanwhile it sends nothing, and its body is kept only as for a follower that has left.
  void set_silent(bool silent);
  void set_cap(uint64_t max_bytes_per_second) { flow_.set_cap(max_bytes_per_second); }
  // Its last link brought it no version, perhaps because that ended within a step.
  void expect_short_contact() { short_contact_ = true; }
  // Returns the chain that it had.
  std::shared_ptr<StepChain> set_pace(Duration pace, std::shared_ptr<StepChain> chain);
  // Its next turn is due now.
  void lift_pace() { gate_.lift(); }
  // The follower has been told that its slices are signed at that version. If it goes from body to body, it
  // reaches no such version unless one ends there.
  void offer_signed(const SealedPtr& version);
  [[nodiscard]] bool may_need_a_body() const { return late_since_body_; }
  // Sends what can be sent now. Call it when the link has drained, or the chain or a body has changed.
  void pump();

  // Whether it is following steps, so that it loses nothing by moving to another source.
  [[nodiscard]] bool live() const { return active_ && !want_ && !sending_ && unapplied_.empty(); }

  // Whether it waits for a version that its pace would hold back.
  [[nodiscard]] bool needs_the_newest() const {
    return active_ && (loading_ || want_) && !sending_ && unapplied_.empty() && (!queued_at_ || outrun_);
  }
  // Tells the follower now and then that its data is being made. Returns false.
  bool wait_for_body();
  // Does so while this node has long been encoding its next step, or weighing steps against a delta, unless
  // the disk has hung. A slice waits for the `whole` database's chain too.
  void excuse_slow_work(const StepChain& whole, Instant last_disk_read);

  // Where the follower will stand once it has applied all that is on its way.
  [[nodiscard]] Version version_sent() const { return position_ ? position_->version() : 0; }

  // Since when it has been refused a body for want of an encoder.
  [[nodiscard]] std::optional<Instant> queued_at() const { return queued_at_; }

 private:
  struct SentChunk {
    std::shared_ptr<BodyReader> reader;
    uint64_t chunk = 0;
    uint64_t end = 0;  // in the flow's count
  };

  void restart_picker();
  // Whether this relay is stuck before the follower's version, and so can give it steps but no repair. The
  // follower keeps asking for that.
  [[nodiscard]] bool only_forwards() const;
  [[nodiscard]] bool has_its_turn() const;
  // The follower will stand there once what is being sent has been applied.
  void advance_to(const Position& target);
  // If not, a body must go instead.
  [[nodiscard]] bool can_take(const LiveStep& step) const;
  [[nodiscard]] bool goes_in_pieces(const LiveStep& step) const;
  [[nodiscard]] bool breaks_the_cap(const LiveStep& step) const;
  // Each returns whether it sent anything.
  bool send_next();
  bool send_first();
  // Nothing if that body cannot be had.
  std::optional<bool> send_rest(const Rest& rest);
  bool send_step(const LiveStep& step);
  // `floors` are those of a body that must be made for this follower alone.
  bool send_body(const std::optional<Floors>& floors);
  bool send_bridge(std::shared_ptr<Body> body);
  bool send_piece();

  // Where a body ends. A pace holds back only a follower that is sound and serves.
  [[nodiscard]] const SealedPtr& head() const {
    return loading_ || want_ || asked_again_ ? live_.head() : chain_->head();
  }
  // Null unless the next body should end there instead.
  [[nodiscard]] SealedPtr signed_target() const;
  void review_patches();
  void pass_steps();
  // If not, pump() is called once it does.
  bool link_takes_more();
  // Null if it must wait.
  std::shared_ptr<Body> queue_for(Need need);
  // Returns false while the follower is being asked about its large values.
  bool compare_values(Need& need);
  void start_body(std::shared_ptr<Body> body, BodyStart start);
  void read_from(std::shared_ptr<Body> body, uint64_t chunk, uint64_t byte);
  bool yields_to_own_steps();
  void wake_at(Instant time);
  void send_data(Message frame);
  [[nodiscard]] bool is_redefined(const Position& target) const;
  // The last check before data leaves. If it fails, nothing more is sent for this Ask.
  bool token_allows(const Position& target);
  void leave_bodies();
  void lose_body();

  const FleetContext& context_;
  const TokenGate& tokens_;
  MeteredLink& link_;
  Spools& spools_;
  std::shared_ptr<StepChain> chain_;
  const StepChain& live_;
  PaceGate gate_;
  const uint64_t follower_;
  const uint64_t cache_bytes_;  // 0 unless the follower holds what this node does
  const std::string name_;
  const std::function<void(Instant)> wake_;
  Flow flow_;
  PatchSender patches_{context_, link_, flow_, live_};
  std::shared_ptr<StepPicker> picker_;
  bool has_followers_ = false;
  bool loading_ = false;
  bool short_contact_ = false;
  std::optional<Version> full_at_;  // the follower's version, if its disk has been full since it reached that

  uint64_t serial_ = 0;
  bool active_ = false;
  std::optional<Want> want_;               // until the first transfer for it begins
  std::optional<Rest> rest_;               // likewise
  std::optional<LeftoverPrint> leftover_;  // until the first step or body
  bool fresh_ = false;
  bool asked_again_ = false;  // as a paced relay does for one below it that cannot serve without
  CopyWait next_copy_;
  CopyWait resumed_copy_;
  Version held_ = 0;
  Version steps_sent_ = 0;  // to take or to pass on
  std::optional<Position> position_;
  bool goes_by_bodies_ = false;   // it has been sent no step since its last
  bool late_since_body_ = false;  // no step since then has led to the head, so another body may follow
  SealedPtr signed_;
  Instant signed_until_;
  Digest lineage_sent_{};
  Instant asked_;
  Instant last_in_body_;               // when the follower last had chunks to apply
  std::optional<Instant> last_body_;   // for this Ask
  std::shared_ptr<ValueQuery> query_;  // for the next body
  Instant next_query_;
  std::optional<Instant> queued_at_;
  bool outrun_ = false;  // it is queued until its slice is signed at a newer version
  Instant next_yielded_chunk_;
  Instant next_excuse_;
  Instant slow_until_;  // its link has held up the fast lane
  Instant wake_asked_;
  std::shared_ptr<BodyReader> sending_;
  bool silent_ = false;
  std::optional<Rest> set_aside_;  // what it was sending then
  std::deque<SentChunk> unapplied_;
};

}  // namespace tidemark
