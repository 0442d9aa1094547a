// A node that can be the primary, alone or in a group, and so issues tokens and defines slices.
#pragma once

#include <deque>

#include "fleet/source/root.h"
#include "node/replica_node.h"

namespace tidemark {

class RootNode : public ReplicaNode {
 public:
  void issue_slice_token(const std::string& name, const std::string& slice, Done<std::string> done) final;
  void list_tokens(Done<std::vector<TokenRow>> done) final;
  void define_slice(const std::string& name, const SliceRanges& ranges, Done<void> done) final;
  void remove_slice(const std::string& name, Done<void> done) final;

 protected:
  using ReplicaNode::ReplicaNode;

  virtual Root& root() = 0;
  Source* source() final { return &root().source(); }
  // Ends on the fleet's loop, once this node is the primary, and has just the definitions that any later
  // primary will have. It gives the term, which is 1 without a group.
  virtual void settle_slices(Done<uint64_t> done) = 0;

 private:
  struct Definition {
    std::string name;
    SliceRanges ranges;
    Done<void> done;
  };

  void define_first();
  void end_first(std::expected<void, Error> result);

  std::deque<Definition> to_define_;  // one at a time, so that each has the number of the last to go by
};

}  // namespace tidemark
