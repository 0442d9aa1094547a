#include "transfer/leaf_patches.h"

#include "base/per_thread.h"
#include "page/leaf_comparison.h"
#include "page/page_image.h"

namespace tidemark {
namespace {

bool ends_before(const KeyRange& held, const KeyRange& range) {
  return !held.high.empty() && (range.high.empty() || held.high < range.high);
}

// Its instructions then need no held leaf either, and a patch would only repeat them.
bool shares_no_key(const Page& source, const Page& leaf) {
  for (size_t i = 0; i < leaf.count(); ++i) {
    const std::string key = leaf.key(i).str();
    if (source.holds(source.lower_bound(key), key)) return false;
  }
  return true;
}

}  // namespace

uint64_t choose_source(HeldTree& base, const Page& leaf, const KeyRange& range) {
  uint64_t best = 0;
  size_t most = 0;
  size_t first = 0;
  for (uint64_t source = 0; const Subtree* held = find_source(base, range, source); ++source) {
    const bool last = !ends_before(held->range, range);
    const size_t end = last ? leaf.count() : leaf.lower_bound(held->range.high);
    if (end - first > most) std::tie(best, most) = std::pair(source, end - first);
    first = end;
    // A range delete can leave one leaf in the place of thousands.
    if (last || most >= leaf.count() - end || source == 8) break;
  }
  return best;
}

const Subtree* find_source(HeldTree& base, const KeyRange& range, uint64_t source) {
  const Subtree* held = base.find(0, range.low);
  for (; held != nullptr && source > 0; --source)
    held = ends_before(held->range, range) ? base.find(0, std::string(held->range.high)) : nullptr;
  return held;
}

void make_leaf_patch(const Page& source, const Page& leaf, std::string& patch) {
  std::string& flat = per_thread<std::string, struct Flat>();
  PageImage::flatten(leaf, flat);
  patch = LeafComparison::patch(source, leaf, flat);
}

void LeafPatchWriter::add(HeldTree& base, const Page& leaf, const KeyRange& range, Version birth) {
  if (leaf.ref_count() > 0) return add(std::nullopt);
  const uint64_t source = choose_source(base, leaf, range);
  const Subtree* found = find_source(base, range, source);
  if (found == nullptr) return add(std::nullopt);
  const Page& held = *base.page(0);
  if (held.ref_count() > 0 || shares_no_key(held, leaf)) return add(std::nullopt);
  make_leaf_patch(held, leaf, patch_);
  add(LeafPatch{source, birth, leaf.hash(), patch_});
  put_change(changes_, {{range.low, birth},
                        {found->range.low, found->ref.birth},
                        found->range.high == range.high,
                        patch_.size() <= most_joined_bytes(base.pages().geometry()) ? patch_ : Bytes()});
}

void LeafPatchWriter::add(const std::optional<LeafPatch>& patch) {
  put_varint(out_, patch ? patch->source + 1 : 0);
  if (!patch) return;
  put_varint(out_, target_ - patch->birth);
  put_fixed(out_, patch->hash);
  put_sized(out_, patch->bytes);
}

std::optional<LeafPatch> LeafPatchReader::next() {
  const uint64_t source = done() ? 0 : reader_.varint();
  if (source == 0) return std::nullopt;
  const uint64_t age = reader_.varint();
  if (age > target_) fail(Code::kCorrupt, "a leaf's patch has an impossible birth");
  return LeafPatch{source - 1, target_ - age, reader_.fixed<Digest>(), reader_.sized()};
}

}  // namespace tidemark
