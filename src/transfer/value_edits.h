// The values that were edited between two versions, each as a patch. With these a source that no longer has
// the earlier version can still send patches to a receiver that does.
#pragma once

#include <functional>
#include <span>

#include "transfer/target_tree.h"

namespace tidemark {

class ValueEdits {
 public:
  struct Edit {
    Bytes key;
    Version before = 0;  // that wrote the old value
    Version after = 0;   // and the new
    Bytes patch;
  };

  // In key order, up to about `most_bytes` and for as long as `goes_on`. Throws LocalDamage.
  ValueEdits(const TargetTree& earlier, const TargetTree& later, size_t most_bytes,
             const std::function<bool()>& goes_on);

  [[nodiscard]] Version from() const { return from_; }
  [[nodiscard]] size_t bytes() const { return records_.size() + starts_.size() * sizeof(uint32_t); }
  [[nodiscard]] std::optional<Edit> find(Bytes key) const;

 private:
  void add(const Edit& edit);
  [[nodiscard]] Edit at(uint32_t start) const;

  Version from_;
  std::string records_;
  std::vector<uint32_t> starts_;
};

// Of one history, in the order of their earlier versions.
using EditSeries = std::vector<std::shared_ptr<const ValueEdits>>;

// The patch from a key's value at version `held` to the one that version `written` wrote, if the edits lead
// there.
std::optional<std::string> patch_from(const EditSeries& series, Bytes key, Version held, Version written);

}  // namespace tidemark
