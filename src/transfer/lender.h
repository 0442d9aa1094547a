// Ways to find, anywhere in the receiver's base, a value against which a large one can be sent as a patch.
#pragma once

#include <functional>

#include "transfer/target_tree.h"
#include "transfer/value_prints.h"

namespace tidemark {

// Takes a key and its new value. Makes a byte patch, and returns the key of the value that it applies to.
using Lender = std::function<std::optional<Bytes>(Bytes key, Bytes value, std::string& patch)>;

// For a source that has only what the receiver has said of its base.
Lender lender_by_prints(std::shared_ptr<const ValuePrints> prints);
// For one that has the base. It finds values that were renamed, and reads nothing until it is first called.
Lender lender_by_base(TargetTree target, TargetTree base);

}  // namespace tidemark
