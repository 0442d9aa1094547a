// One member of a group: it founds or joins the group, takes each message to the part that it is for, and
// changes role. Calls are for the fleet's loop, unless they say otherwise.
#pragma once

#include "fleet/source/root.h"
#include "group/election.h"
#include "group/fleet_port.h"
#include "group/leader.h"
#include "group/record_pace.h"
#include "group/standby.h"
#include "group/twins.h"

namespace tidemark::group {

struct MemberView {
  GroupStatus group;
  bool primary = false;
  std::string trouble;
  bool fenced = false;
  Duration lag{};
  Duration silence{};
};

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
  void confirm_lead(Done<void> done);
  // Why this member cannot do what only the primary can, or nothing.
  [[nodiscard]] std::optional<Error> not_primary() const;

  // Both from any thread.
  [[nodiscard]] MemberView view() const;
  [[nodiscard]] uint64_t demotions() const { return demotions_; }

 private:
  void start();
  void tick();
  void advance();
  void receive(GroupMessage& message);
  [[nodiscard]] bool refuse_twin(const Contact& from);
  void take(const Contact& from, Term term, const Append& append);
  void take(const Contact& from, Term term, const VoteRequest& request);
  void take(FleetNotes notes);
  // If it is later than the member's.
  void enter_term(Term term);
  void lead();
  void step_down(Duration wait);
  void give_way();
  void review_ids();

  // In group_member_joining.cpp.
  void consult_coordinator();
  [[nodiscard]] bool should_record_commits() const;
  void announce_move(GroupRecord& record) const;
  void heed(const GroupRecord& record);
  void found();
  void seek_primary();

  // In group_member_fence.cpp.
  void overhear(const Message& first);
  void share_fence();
  void take(const Contact& from, Term term, const Fence& fence);

  // In group_member_mending.cpp.
  Mender::Members members_to_mend_from();
  void take(const Contact& from, const PageRequest& request);
  void take(const Contact& from, PageReply reply);

  // In group_member_reports.cpp.
  void share_fleet();
  void revoke_tokens();
  [[nodiscard]] Error standby_refusal() const;
  [[nodiscard]] Message turn_away() const;
  void publish_view();

  const GroupContext context_;
  FleetPort& port_;
  Root& root_;
  Core core_;
  IdExchange ids_{core_};
  Election election_;
  // Exactly one of the two.
  std::optional<Leader> leader_;
  std::optional<Standby> standby_;

  std::optional<Leader::Successor> successor_;  // that has yet to take over
  Instant successor_due_;
  bool consulting_ = false;
  bool consulted_ = false;  // since its start, whether or not the coordinator answered
  RecordPace record_pace_;
  Instant next_record_;
  bool founding_ = false;
  std::string founding_failure_;
  Instant next_consultation_;
  Instant next_join_;
  std::string lead_;  // the address of a primary that took this member for another
  Instant next_share_;
  Instant next_fence_;
  RepairRequest asked_page_;
  size_t revoked_ = 0;  // how many of the config's names
  Twins twins_;
  bool serving_ = false;
  uint64_t takeovers_ = 0;
  std::atomic<uint64_t> demotions_ = 0;
  std::atomic<Index> published_ = 0;  // until the loop has heard of it

  mutable std::mutex view_mutex_;
  MemberView view_;
  Instant viewed_at_ = context_.now();
};

}  // namespace tidemark::group
