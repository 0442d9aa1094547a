// The commit ids that a store gives to the other members of its group, and takes back from them.
#include "store/store_impl.h"

namespace tidemark {

IdReach Store::id_reach() const {
  const auto lock = impl_->tip.lock();
  return impl_->ids.reach(impl_->tip.snapshot()->version());
}

std::optional<std::string> Store::read_ids(IdCursor& cursor, size_t record_bytes) const {
  const auto lock = impl_->tip.lock();
  return impl_->ids.read_on(cursor, impl_->tip.snapshot()->version(), record_bytes);
}

void Store::merge_ids(const HeldIds& others) {
  {
    const auto lock = impl_->tip.lock();
    impl_->ids.merge(others, impl_->tip.snapshot()->version());
  }
  // A checkpoint writes them all before it lets any go.
  if (room_bytes() / 2 > impl_->ids.bytes()) impl_->committer.save_ids_again();
}

bool Store::refuses_every_since() const {
  const auto lock = impl_->tip.lock();
  return impl_->ids.complete_since() > impl_->tip.snapshot()->version();
}

}  // namespace tidemark
