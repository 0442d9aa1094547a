// A running primary or follower, as the client protocols see it. Every call is thread-safe and returns
// promptly. Callbacks run once, on any thread, perhaps before the call returns, and must not block.
// It is only an interface, so that a server can be tested with no fleet. The real ones share ReplicaNode.
#pragma once

#include <expected>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "fleet/link_limits.h"
#include "fleet/tunnel/channel.h"
#include "history/credentials.h"
#include "io/environment.h"
#include "replica/carried/carried.h"
#include "replica/replica.h"
#include "status/token_row.h"
#include "store/commit_call.h"

namespace tidemark {

struct RotationStep;

struct TokenOrder {
  std::string name;
  std::optional<std::string> slice;
  std::vector<std::string> write_prefixes;
};

class Node {
 public:
  virtual ~Node() = default;

  // For reads, pins and waits.
  virtual Replica& replica() = 0;

  // One sender's commits take effect in the order submitted, and any commit after those already answered.
  // The caller bounds how much it has outstanding. If it may wait, the node must not be stopped meanwhile.
  virtual void submit(CommitCall call) = 0;
  void commit(std::vector<Commit> commits, CommitDone done) {
    submit(CommitCall::whole(std::move(commits), std::move(done)));
  }

  // The whole of a sealed version, at or past every commit acknowledged so far, as a backup file.
  virtual void backup(Done<std::unique_ptr<Download>> done) = 0;
  // The same for one slice, from a node that has heard of it.
  virtual void back_up_slice(const std::string& /*name*/, Done<std::unique_ptr<Download>> done) {
    done(std::unexpected(no_primary()));
  }
  // A follower's base, as the content of a ticket file. Throws kInvalid on a primary.
  virtual std::string ticket() = 0;
  // The delta file from a ticket's base to this node's version, or a snapshot if the base is no ancestor.
  virtual void make_delta(std::string ticket, TicketTerms terms, Done<std::unique_ptr<Download>> done) = 0;
  // Throws kInvalid on a primary.
  virtual std::unique_ptr<Upload> apply_delta() = 0;

  // A follower's token, which says what it may forward. Null on any other node. Cheap.
  virtual const Identity* token() { return nullptr; }
  // On a follower: a way to the primary's server, which gets the greeting first. With no link it soon ends.
  // Destroy it before the node.
  virtual std::unique_ptr<TunnelChannel> open_channel(std::string /*greeting*/) { throw no_primary(); }
  // On any other node. `server` is called, on the fleet's loop, with each channel that a follower opens.
  virtual void serve_channels(const std::function<void(ChannelCall)>& /*server*/) {}

  // Only a follower has any.
  virtual void set_limits(const LinkLimits& /*limits*/) {}

  // Both need a primary, and otherwise end with kReadOnly. The first gives the content of a token file.
  virtual void issue_token(TokenOrder order, Done<std::string> done) = 0;
  // Ends once the revocation is durable here. It then spreads, and cuts the links that used such a token.
  virtual void revoke_token(std::string name, Done<void> done) = 0;
  // Needs a primary or a member. The first step ends with a RotationOffer.
  virtual void rotate_key(const RotationStep& /*step*/, Done<std::string> done) {
    done(std::unexpected(no_primary()));
  }
  // Only a follower has one. Throws kInvalid, having changed nothing, if that one cannot take its place.
  virtual void use_token(const Token& /*token*/) {}
  // The hold that keeps it from feeding followers, or 0: see replica/token_hold.h.
  virtual Version token_hold() { return 0; }
  // Ends that hold, and any doubt about its list. Otherwise as revoke_token().
  virtual void confirm_tokens(Done<void> done) { done(std::unexpected(no_primary())); }
  virtual void list_tokens(Done<std::vector<TokenRow>> done) { done(std::unexpected(no_primary())); }

  // These two need a primary too. A change ends once it is as durable as a commit.
  virtual void define_slice(const std::string& /*name*/, const SliceRanges& /*ranges*/, Done<void> done) {
    done(std::unexpected(no_primary()));
  }
  virtual void remove_slice(const std::string& /*name*/, Done<void> done) {
    done(std::unexpected(no_primary()));
  }
  // Of those that this node has heard of. The follower of a slice hears of none.
  virtual void find_slice(const std::string& /*name*/, Done<SlicePtr> done) {
    done(std::unexpected(no_primary()));
  }
  virtual void list_slices(Done<std::vector<SlicePtr>> done) { done(std::unexpected(no_primary())); }

  // Both need a primary, and end once it is durable there. The first takes an absent follower off the fleet's
  // list. The second stops a promoted primary from dialling the one that it replaced.
  virtual void forget_follower(const std::string& /*name_or_id*/, Done<void> done) {
    done(std::unexpected(no_primary()));
  }
  virtual void forget_old_primary(Done<void> done) { done(std::unexpected(no_primary())); }

  // Call it once, when no more commits come and before the node is destroyed. A primary waits a bounded time
  // for its connected followers to hold its last version. Ends with the names of those that lack it.
  // A follower waits a bounded time to apply what has arrived of a body.
  virtual void hand_over(std::move_only_function<void(std::vector<std::string>)> done) { done({}); }

  // Both need a group's primary, and end with kReadOnly on a standby. The first makes that member the
  // primary, or with no name the most advanced, and ends with its name once it has taken over.
  virtual void switchover(const std::string& /*to*/, Done<std::string> done) {
    done(std::unexpected(no_group()));
  }
  virtual void remove_member(const std::string& /*name*/, Done<void> done) {
    done(std::unexpected(no_group()));
  }
  // Makes this member the primary without those that it cannot reach, and ends once it takes commits. It ends
  // with kReadOnly if that could lose a commit, unless `force` has it trust the disks that answer.
  virtual void takeover(bool /*force*/, Done<void> done) { done(std::unexpected(no_group())); }
  // Grows each time that this node stops being a group's primary. A client that connected before then may
  // take it for the primary still, so close its connection. Cheap.
  virtual uint64_t demotions() { return 0; }

  // Ends once a majority of its group has taken this node for the primary at some time after the call, or
  // with kLoading. A read that arrived before the call is then not stale, whatever the clocks.
  virtual void confirm_lead(Done<void> done) { done({}); }
  // Whether it passes for the primary although its lease has run out, so that every read needs the above.
  // Cheap.
  virtual bool doubts_lead() { return false; }
  // Whether it is a pair's primary that serves as a standby until it hears the other member again. Cheap.
  virtual bool stands_back() { return false; }

  // Whether it is a follower that would say `in_step`, and can afford to check that with the primary first.
  virtual bool doubts_step() { return false; }
  // Ends once that is done, or it no longer says so. A disk that hangs can hold it up.
  virtual void confirm_step(Task done) { done(); }
  // The longest that takes otherwise.
  virtual Duration step_patience() { return {}; }

  // Always answers. The fleet's rows are left out unless asked for.
  virtual NodeStatus status(bool with_fleet) = 0;

 private:
  static Error no_primary() { return {Code::kReadOnly, "this node is not the primary; ask the primary"}; }
  static Error no_group() { return {Code::kInvalid, "this node is not a member of a group"}; }
};

}  // namespace tidemark
