#include "replica/slice_bounds.h"

#include "base/printable.h"
#include "replica/stored_history.h"

namespace tidemark {
namespace {

constexpr size_t kShownBytes = 64;

[[noreturn]] void refuse(const Slice& slice, std::string_view what) {
  fail(Code::kOutside, "{} outside the slice {}, which is all that this node holds; STATUS lists its ranges",
       what, slice.name());
}

}  // namespace

void require_inside(const Label& label, Bytes key) {
  if (const SlicePtr slice = slice_in(label); slice && !slice->ranges().contains(key))
    refuse(*slice, fmt::format("the key {} is", printable(key.substr(0, kShownBytes))));
}

void require_inside(const Label& label, const KeyRange& range) {
  if (const SlicePtr slice = slice_in(label); slice && !slice->ranges().covers(range))
    refuse(*slice, "that range reaches");
}

void require_held_since(const Label& label, const KeyRange& range, Version since) {
  const auto history = since != 0 ? StoredHistory::of(label) : std::nullopt;
  // To refuse the newest version would leave a reader that has started again nothing to go on from.
  if (const Version added = history ? std::min(history->added.latest_in(range), label.version) : 0;
      since < added)
    fail(Code::kOutside, "that range reached outside this node's slice until version {}; start again from 0",
         added);
}

void require_whole(const SlicePtr& slice, std::string_view holder) {
  if (!slice) return;
  fail(Code::kInvalid,
       "{} holds only the slice {}, and a primary or a member needs the whole database; nothing was changed",
       holder, slice->name());
}

}  // namespace tidemark
