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

SignedSlice SignedSlice::decode(Bytes encoded, const PublicKey& key) {
  ByteReader reader(encoded);
  SignedSlice read{Slice::decode(reader), reader.fixed<Signature>()};
  if (!reader.done() || !key.verify(kPurpose, bytes_of(read.slice->hash()), read.signature))
    fail(Code::kCorrupt, "a slice's definition is not signed by this database's primary");
  return read;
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

bool SliceCatalog::lacks(const SignedSlice& definition) const {
  const auto held = slices_.find(definition.slice->id());
  return held == slices_.end() || held->second.rank() < definition.rank();
}

void SliceCatalog::add(const SignedSlice& definition) {
  if (!lacks(definition)) return;
  slices_.insert_or_assign(definition.slice->id(), definition);
  ++changes_;
}

void SliceCatalog::merge(const SliceCatalog& other) {
  for (const auto& [id, each] : other.slices_) add(each);
}

void SliceCatalog::drop_removed(const Revocations& revoked) {
  changes_ += std::erase_if(slices_, [&](const auto& each) { return revoked.removes(each.first); });
}

}  // namespace tidemark
