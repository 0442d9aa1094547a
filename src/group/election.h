// How a member comes to be the primary of a term, and how it answers others that want to:
//   poll (would enough vote for it?) -> claim a term -> sync it -> votes of the runs that answered the poll
// A member votes once in a term, only for a log that ends no earlier than its own, and not while it hears a
// primary that has a quorum. One that cannot be the primary may have entries that the others need, so it
// stands if nobody else has won for a while. As a caretaker it hands its log on, and then the term.
#pragma once

#include "group/core.h"

namespace tidemark::group {

class Election {
 public:
  struct Events {
    std::function<void()> standing;  // if it is the primary, it must step down
    std::function<void(Victory, const Voters& polled)> won;
  };

  Election(Core& core, Events events);

  // A primary stands again only for a takeover.
  void tick(bool leads);
  void synced();
  // Its term has a primary, whose entries may change the config that its votes are counted in.
  void concede() { standing_in_ = 0; }
  // It has answered a primary's stamp, which is a promise.
  void hear_primary();
  // It was the primary of its term, and has stopped answering reads.
  void release(Duration wait);
  // That was for a successor. If none takes over, a quorum may give this member its place back.
  void reclaim() { reclaims_in_ = core_.log.term(); }

  // For a takeover: it stands as soon as its promise allows, until it wins or the call is withdrawn.
  void call(Bid bid);
  void withdraw_call();
  // As in Bid, for the present call.
  void note_full_partner(bool full) {
    if (call_) call_->full_partner = full;
  }
  // Whether it waits for votes.
  [[nodiscard]] bool stands() const { return standing_in_ != 0 && standing_in_ == core_.log.term(); }
  // One that has answered a poll since the call, and holds more than this member.
  [[nodiscard]] const std::optional<Process>& ahead() const { return ahead_; }

  // Whether it has no promise that the request would break.
  [[nodiscard]] bool may_consider(const VoteRequest& request) const { return is_free(request.released); }
  // A request that is no poll must have the member's own term.
  void take(const Process& from, const VoteRequest& request);
  void take(const Process& from, Term term, Vote vote);
  void take(const HandOver& order);

 private:
  [[nodiscard]] bool is_free(Term released) const;
  [[nodiscard]] bool was_handed_over() const { return order_ && order_->released == core_.log.term(); }
  [[nodiscard]] std::optional<Victory> judge(const Voters& voters, const Voters& polled) const;
  [[nodiscard]] bool is_forced() const { return call_ && call_->mandate == Mandate::kForce; }
  [[nodiscard]] bool may_stand() const;
  void wait(Duration least, Duration spread = {});
  // As wait(), when another member is the primary or is about to be.
  void defer(Duration least);
  void ask(uint64_t poll, Term released);
  void take_answer_to_poll(const Process& from, const Vote& vote);
  void claim_if_polled();
  [[nodiscard]] Term own_term_from(Term term) const;
  void stand(Term term);
  void wait_for_votes();
  void count();

  Core& core_;
  const GroupContext& context_;
  const Events events_;

  Instant bound_until_;
  Term bound_in_ = 0;
  Term released_ = 0;
  std::optional<Term> reclaims_in_;
  std::optional<HandOver> order_;
  std::optional<Bid> call_;
  Instant polled_since_;
  std::optional<Process> ahead_;
  Instant next_poll_;
  Instant caretaker_from_;
  uint64_t poll_ = 0;  // 0 if none is open
  Voters willing_;
  // Those that were willing when it stood. So the runs that vote were all there at that moment.
  Voters polled_;
  bool claiming_ = false;
  Term standing_in_ = 0;
  Voters votes_;
  unsigned defeats_ = 0;
  std::optional<std::pair<Process, Term>> vote_to_send_;
};

}  // namespace tidemark::group
