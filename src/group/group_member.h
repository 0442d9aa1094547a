// One member of a group: it takes each message to the part that it is for, and changes role.
// Calls are for the fleet's loop, unless they say otherwise.
#pragma once

#include "group/fence_relay.h"
#include "group/fleet_port.h"
#include "group/fleet_share.h"
#include "group/joining.h"
#include "group/member_view.h"
#include "group/page_appeal.h"
#include "group/page_exchange.h"
#include "group/recorder.h"
#include "group/slice_share.h"
#include "group/speed_watch.h"
#include "group/takeover.h"

namespace tidemark::group {

class GroupMember {
 public:
  // On any thread. `self` needs no id, and `coordinator` may be null.
  GroupMember(GroupContext context, MemberEngine& engine, Coordinator* coordinator, FleetPort& port,
              Root& root, Contact self);

  // As in Node.
  void switchover(const std::string& to, Done<std::string> done);
  void takeover(bool force, Done<void> done);
  void remove(const std::string& name, Done<void> done);
  void revoke(const std::string& name, Done<void> done);
  void forget_follower(const std::string& name_or_id, Done<void> done);
  void define(const SignedSlice& definition, Done<void> done);
  void settle_slices(Done<Term> done);
  void confirm_lead(Done<void> done);
  // For a standby that is about to stop.
  void retire() { takeover_.retire(); }
  // Why this member cannot do what only the primary can, or nothing.
  [[nodiscard]] std::optional<Error> not_primary() const;

  // These four from any thread.
  [[nodiscard]] MemberView view() const;
  [[nodiscard]] uint64_t demotions() const { return demotions_; }
  [[nodiscard]] bool doubts_lead() const { return passes_for_primary_ && core_.engine.may_be_replaced(); }
  [[nodiscard]] bool stands_back() const { return !passes_for_primary_ && !core_.engine.stands_by(); }

 private:
  void start();
  void tick();
  void advance();
  void receive(GroupMessage& message);
  void take(const Process& from, uint64_t group, const Join& join);
  void take(const Process& from, Term term, const Append& append);
  void take(const Process& from, Term term, const VoteRequest& request);
  void take(const Process& from, Term term, const Appended& answer);
  void dispatch(const Process& from, Term term, Content& message);
  void take_record(const GroupRecord& record);
  // If it is later than the member's.
  void enter_term(Term term);
  void lead(Victory victory, const Voters& polled);
  void step_down(Duration wait);
  void give_way();
  void await_successor();
  [[nodiscard]] const Process* heard_primary() const { return standby_ ? standby_->primary() : nullptr; }
  [[nodiscard]] const Process* serving_primary() const;
  [[nodiscard]] bool consulted() const { return !recorder_ || recorder_->consulted(); }
  [[nodiscard]] Error standby_refusal() const;
  [[nodiscard]] Message turn_away() const;
  void publish_view();

  const GroupContext context_;
  FleetPort& port_;
  Root& root_;
  Core core_;
  IdExchange ids_{core_};
  Election election_;
  Takeover takeover_{core_, election_};
  Founder founder_{core_, root_};
  Joining joining_{core_};
  std::optional<Recorder> recorder_;
  FenceRelay fence_{core_};
  PageExchange pages_{core_, root_};
  PageAppeal appeal_{core_, root_};
  SliceShare slices_{core_, root_.source().slice_file(),
                     [this] { return leader_ ? &leader_->roster() : nullptr; }};
  FleetShare fleet_{core_, root_};
  SpeedWatch speed_watch_{core_};
  // Exactly one of the two.
  std::optional<Leader> leader_;
  std::optional<Standby> standby_;

  std::optional<Successor> successor_;  // that has yet to take over
  Instant successor_due_;
  bool serving_ = false;
  uint64_t takeovers_ = 0;
  std::atomic<bool> passes_for_primary_ = false;
  std::atomic<uint64_t> demotions_ = 0;
  std::atomic<Index> published_ = 0;  // until the loop has heard of it

  mutable std::mutex view_mutex_;
  MemberView view_;
  Instant viewed_at_ = context_.now();
};

}  // namespace tidemark::group
