#include "history/slice_catalog.h"

namespace tidemark {
namespace {

constexpr std::string_view kPurpose = "slice definition";

}  // namespace

SignedSlice SignedSlice::sign(SlicePtr slice, const PrimaryKey& key) {
  const Signature signature = key.sign(kPurpose, bytes_of(slice->hash()));
  return {std::move(slice), signature};
}

SignedSlice::Rank SignedSlice::rank() const {
  return {slice->number(), load_fixed<uint64_t>(bytes_of(slice->hash()).data())};
}

std::string SignedSlice::encode() const {
  std::string out;
  slice->encode(out);
  put_fixed(out, signature);
  return out;
}

SlicePtr SliceCatalog::find(SliceId id) const {
  const auto found = slices_.find(id);
  return found == slices_.end() ? nullptr : found->second.slice;
}

std::vector<SlicePtr> SliceCatalog::named(std::string_view name) const {
  std::vector<SlicePtr> found;
  for (const auto& [id, each] : slices_) {
    if (each.slice->name() == name) found.push_back(each.slice);
  }
  return found;
}

SliceCatalog::Ranks SliceCatalog::ranks() const {
  Ranks ranks;
  for (const auto& [id, each] : slices_) ranks.emplace_hint(ranks.end(), id, each.rank());
  return ranks;
}

std::vector<const SignedSlice*> SliceCatalog::later_than(const Ranks& ranks) const {
  std::vector<const SignedSlice*> later;
  for (const auto& [id, each] : slices_) {
    if (const auto held = ranks.find(id); held == ranks.end() || held->second < each.rank())
      later.push_back(&each);
  }
  return later;
}

std::vector<const SignedSlice*> SliceCatalog::added_since(uint64_t changes) const {
  std::vector<const SignedSlice*> added;
  for (const auto& [id, when] : added_at_) {
    if (when > changes) added.push_back(&slices_.at(id));
  }
  return added;
}

bool SliceCatalog::lacks(const SignedSlice& definition) const {
  const auto held = slices_.find(definition.slice->id());
  return held == slices_.end() || held->second.rank() < definition.rank();
}

void SliceCatalog::add(const SignedSlice& definition) {
  if (!lacks(definition)) return;
  SignedSlice& held = slices_[definition.slice->id()];
  digest_ ^= (held.slice ? held.rank().second : 0) ^ definition.rank().second;
  held = definition;
  added_at_[held.slice->id()] = ++changes_;
}

void SliceCatalog::take(Bytes encoded, const PublicKey& key, const Revocations& revoked) {
  ByteReader reader(encoded);
  const SignedSlice read{Slice::decode(reader), reader.fixed<Signature>()};
  if (!lacks(read) || revoked.removes(read.slice->id())) return;
  if (!reader.done() || !key.verify(kPurpose, bytes_of(read.slice->hash()), read.signature))
    fail(Code::kCorrupt, "a slice's definition is not signed by this database's primary");
  add(read);
}

void SliceCatalog::merge(const SliceCatalog& other) {
  for (const auto& [id, each] : other.slices_) add(each);
}

void SliceCatalog::drop_removed(const Revocations& revoked) {
  changes_ += std::erase_if(slices_, [&](const auto& each) {
    if (!revoked.removes(each.first)) return false;
    digest_ ^= each.second.rank().second;
    added_at_.erase(each.first);
    return true;
  });
}

SlicePtr require_slice(const SliceCatalog& catalog, std::string_view name) {
  require_valid_name(name, "slice");
  const std::vector<SlicePtr> named = catalog.named(name);
  if (named.empty()) fail(Code::kInvalid, "there is no slice named {}; see 'tidemark slice list'", name);
  return std::ranges::max(named, {}, &Slice::number);
}

}  // namespace tidemark
