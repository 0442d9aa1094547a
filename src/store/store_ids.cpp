// The commit ids that a store gives to other nodes, and takes back from them.
#include "store/store_impl.h"

namespace tidemark {

IdOutcomes Store::take_ids_without_since(Version up_to) { return impl_->ids.take_without_since(up_to); }

size_t Store::recall_ids(const IdOutcomes& outcomes) {
  const auto lock = impl_->tip.lock();
  return impl_->ids.recall(outcomes);
}

bool Store::refuses_every_since() const {
  const auto lock = impl_->tip.lock();
  return impl_->ids.complete_since() > impl_->tip.snapshot()->version();
}

}  // namespace tidemark
