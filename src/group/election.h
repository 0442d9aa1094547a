// How a member comes to be the primary of a term, and how it answers others that want to:
//   poll (would a majority vote for it?) -> claim a term in the coordinator -> sync it -> votes of a majority
// A member votes once in a term, only for a log that ends no earlier than its own, and not while it hears a
// primary that has a majority. One that cannot be the primary may have entries that the others need, so it
// stands if nobody else has won for a while. As a caretaker it hands its log on, and then the term.
#pragma once

#include <set>

#include "group/core.h"

namespace tidemark::group {

class Election {
 public:
  Election(Core& core, std::function<void()> won);

  // Not while it is the primary.
  void tick();
  void synced();
  // Its term has a primary, whose entries may change the config that its votes are counted in.
  void concede() { standing_in_ = 0; }
  // It has answered a primary's stamp, which is a promise.
  void hear_primary();
  [[nodiscard]] bool bound() const { return context_.now() < bound_until_; }
  // It was the primary of its term, and has stopped answering reads.
  void release(Duration wait);

  // Whether it has no promise that the request would break.
  [[nodiscard]] bool heeds(const VoteRequest& request) const {
    return !bound() || request.released >= bound_in_;
  }
  // A request that is no poll must have the member's own term.
  void take(const Contact& from, const VoteRequest& request);
  void take(const Contact& from, Term term, const Vote& vote);
  void take(const TakeOver& order);

 private:
  [[nodiscard]] bool has_majority(const std::set<MemberId>& votes) const;
  [[nodiscard]] bool may_stand() const;
  void wait(Duration least);
  // As wait(), when another member is the primary or is about to be.
  void defer(Duration least);
  void ask(uint64_t poll);
  void claim_if_polled();
  void stand(Term term);
  void count();

  Core& core_;
  const GroupContext& context_;
  const std::function<void()> won_;

  Instant bound_until_;
  Term bound_in_;
  Term released_ = 0;
  Instant next_poll_;
  Instant caretaker_from_;
  uint64_t poll_ = 0;  // 0 if none is open
  std::set<MemberId> willing_;
  bool claiming_ = false;
  Term standing_in_ = 0;
  std::set<MemberId> votes_;
  unsigned defeats_ = 0;
  std::optional<std::pair<std::string, Term>> vote_to_send_;
};

}  // namespace tidemark::group
