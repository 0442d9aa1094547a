// A node that can be the primary, alone or in a group, and so issues tokens and defines slices.
#pragma once

#include <deque>

#include "fleet/source/root.h"
#include "node/replica_node.h"
#include "node/rotation.h"

namespace tidemark {

class RootNode : public ReplicaNode {
 public:
  void serve_channels(const std::function<void(ChannelCall)>& server) final;
  void issue_token(TokenOrder order, Done<std::string> done) final;
  void list_tokens(Done<std::vector<TokenRow>> done) final;
  Version token_hold() final { return source()->token_gate().hold(); }
  void confirm_tokens(Done<void> done) final;
  void define_slice(const std::string& name, const SliceRanges& ranges, Done<void> done) final;
  void remove_slice(const std::string& name, Done<void> done) final;
  void rotate_key(const RotationStep& step, Done<std::string> done) final;
  // That it has tried, so that a rotated key signs a version.
  [[nodiscard]] uint64_t empty_commits() const { return empty_commits_; }

 protected:
  using ReplicaNode::ReplicaNode;

  virtual Root& root() = 0;
  Source* source() final { return &root().source(); }
  // Ends on the fleet's loop, once this node is the primary, and has just the definitions that any later
  // primary will have. It gives the term, which is 1 without a group.
  virtual void settle_slices(Done<uint64_t> done) = 0;
  // Ends on the fleet's loop, once this node is the primary.
  virtual void require_primary(Done<void> done) = 0;
  // Puts it in force, but only once it is as durable as a commit. On the fleet's loop.
  virtual void enact(SignedSlice definition, Done<void> done) = 0;
  // A derived constructor calls these last.
  void watch_slices();
  void watch_keys();
  // For the content of a token file.
  Done<std::string> once_recorded(Done<std::string> done);

 private:
  void end_hold(Version hold, Done<void> done);
  // It is given the term, and ends the Done.
  using Change = std::move_only_function<void(uint64_t, Done<void>)>;

  void remove_by_name(const std::string& name, uint64_t term, Done<void> done);
  void revoke_all(std::vector<std::string> names, Done<void> done);
  void align_slices();
  // In root_node_keys.cpp, and for the loop.
  std::string prepare_rotation(bool abandon);
  void stage_key(Bytes sealed);
  void switch_key(const RotationStep& step);
  void make_a_version(Task done);
  void queue(Change change, Done<void> done);
  void begin_first();
  void finish_first(const std::expected<void, Error>& so_far);
  void end_first(std::expected<void, Error> result);
  [[nodiscard]] Slice::Rank rank_of(SliceId id) const { return context().slices.find(id)->rank(); }
  uint64_t next_number(const std::string& name, uint64_t term);
  // Throws kInvalid.
  SignedSlice next_definition(const std::string& name, const SliceRanges& ranges, uint64_t term);

  std::deque<std::pair<Change, Done<void>>> changes_;  // one at a time, so that each has the last to go by
  bool aligning_ = false;
  std::optional<FileKey> one_time_key_;
  std::optional<std::pair<size_t, uint64_t>> offered_;  // how many revocations, and changes of slices
  std::optional<PublicKey> staged_;
  bool has_version_of_key_ = false;
  std::atomic<uint64_t> empty_commits_ = 0;
  bool makes_versions_ = false;
};

}  // namespace tidemark
