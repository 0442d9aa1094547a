// What a body can take from the receiver's base, beyond the cells that have not been written since.
#pragma once

#include <functional>

#include "transfer/equal_rows.h"
#include "transfer/target_tree.h"
#include "transfer/value_prints.h"

namespace tidemark {

class UnchangedRanges;

struct Lender {
  // Takes a key and its new large value. Makes a byte patch, and returns the key of the value, anywhere in
  // the base, that it applies to.
  std::function<std::optional<Bytes>(Bytes key, Bytes value, std::string& patch)> patch{};
  std::shared_ptr<const EqualRows> rows{};
  std::shared_ptr<const UnchangedRanges> unchanged{};  // for a snapshot

  explicit operator bool() const { return patch || rows || unchanged; }
};

// For a source that has only what the receiver has said of its base.
Lender lender_by_prints(std::shared_ptr<const ValuePrints> prints);
// For one that has the base. It finds values that were renamed, and reads nothing until it is first called.
Lender lender_by_base(TargetTree target, TargetTree base);

}  // namespace tidemark
