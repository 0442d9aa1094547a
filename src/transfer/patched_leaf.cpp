#include "transfer/patched_leaf.h"

#include "base/byte_patch.h"
#include "store/tree/leaf_patcher.h"
#include "transfer/leaf_changes.h"

namespace tidemark {

std::string PatchLink::source_for(Bytes key, Bytes low) {
  const Bound bound = Bound::of(key, low);
  std::string source;
  put_varint(source, bound.shared);
  return source.append(bound.rest);
}

std::string PatchLink::source_key(Bytes low) const {
  if (source.empty()) return std::string(low);
  ByteReader reader(source);
  return Bound{reader.varint(), reader.rest()}.from(low);
}

PatchRecord PatchRecord::of(const Record& record) {
  ByteReader value(record.value);
  PatchRecord leaf{value.fixed<Digest>(), {{record.stamp, record.key, value.sized()}}};
  while (!value.done() && leaf.links.size() < kMostPatchesJoined)
    leaf.links.push_back({value.varint(), value.sized(), value.sized()});
  const auto is_too_long = [](const PatchLink& link) { return link.patch.size() > kMostJoinedBytes; };
  if (!value.done() || std::ranges::any_of(leaf.links, is_too_long))
    fail(Code::kCorrupt, "a leaf has more patches, or a longer one, than any may");
  return leaf;
}

Record PatchRecord::to_record(std::string& buffer) const {
  put_sized(buffer.assign(bytes_of(hash)), links.front().patch);
  for (const auto& [made, source, patch] : std::span(links.data(), links.size()).subspan(1))
    put_record(buffer, {made, source, patch});
  return {birth(), links.front().source, buffer};
}

OwnPatch::OwnPatch(const PatchRecord& record, Version base, BaseRange bases)
    : record_(record), first_base_(bases.first) {
  if (!bases.contains(base)) fail(Code::kCorrupt, "a blind delta is not for version {}", base);
  for (const PatchLink& link : record.links) {
    if (link.birth <= base) break;
    if (lacked_++ > 0) joined_ = join_byte_patches(link.patch, patch());
    if (patch().size() > 2 * Geometry::kLargestPage) fail(Code::kCorrupt, "a leaf's patch is too long");
    link_ = link;
  }
}

bool OwnPatch::is_already(const Ref& held) const {
  if (lacked_ < record_.links.size() ? held.birth != record_.links[lacked_].birth : held.birth > first_base_)
    fail(Code::kCorrupt, "a blind delta builds on a leaf that is not held here");
  return lacked_ == 0;
}

PatchedLeaf OwnPatch::on(const Ref& held, bool amends) const {
  return {held, amends, record_.birth(), patch(), {}, record_.hash};
}

Ref OwnPatch::add_built(Draft& draft, const Page& held) const {
  const PageHandle leaf = patched_leaf(held, on({}, false));
  Cells cells;
  leaf->append_cells(cells);
  return draft.add_page(0, cells, record_.birth());
}

}  // namespace tidemark
