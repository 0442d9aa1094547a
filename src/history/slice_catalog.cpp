#include "history/slice_catalog.h"

namespace tidemark {
namespace {

constexpr std::string_view kPurpose = "slice definition";

}  // namespace

SignedSlice SignedSlice::sign(SlicePtr slice, const PrimaryKey& key) {
  const Signature signature = key.sign(kPurpose, bytes_of(slice->hash()));
  return {std::move(slice), signature};
}

CarriedHash SignedSlice::carried() const { return carried_hash(kPurpose, bytes_of(slice->hash())); }

bool SignedSlice::signed_by(const KeyRing& keys) const {
  if (keys.carries(kPurpose, bytes_of(slice->hash()))) return true;
  if (const auto* header = std::get_if<SignedHeader>(&proof))
    return header->slice_hash == slice->hash() && header->signed_by(keys);
  return keys.verify(kPurpose, bytes_of(slice->hash()), std::get<Signature>(proof));
}

std::string SignedSlice::encode() const {
  std::string out;
  slice->encode(out);
  if (const auto* header = std::get_if<SignedHeader>(&proof)) {
    header->encode(out);
  } else {
    put_fixed(out, std::get<Signature>(proof));
  }
  return out;
}

SignedSlice SignedSlice::decode(Bytes encoded) {
  ByteReader reader(encoded);
  SignedSlice read{Slice::decode(reader)};
  if (reader.rest().size() > sizeof(Signature)) {
    read.proof = SignedHeader::decode(reader);
  } else {
    read.proof = reader.fixed<Signature>();
  }
  if (!reader.done()) fail(Code::kCorrupt, "a slice's definition goes on after its signature");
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

std::optional<SignedSlice> SliceCatalog::news_in(Bytes encoded, const KeyRing& keys,
                                                 const Revocations& revoked) const {
  SignedSlice read = SignedSlice::decode(encoded);
  if (!lacks(read) || revoked.removes(read.slice->id())) return std::nullopt;
  if (read.signed_by(keys)) return read;
  // After a rotation, a peer may have had it from a key that is now retired.
  if (!keys.list()) fail(Code::kCorrupt, "a slice's definition is not signed by this database's primary");
  return std::nullopt;
}

std::optional<SignedSlice> SliceCatalog::news_in(const Position& position, const Revocations& revoked) const {
  if (!position.slice || revoked.removes(position.slice->id())) return std::nullopt;
  SignedSlice shown{position.slice, position.header};
  return lacks(shown) ? std::optional(std::move(shown)) : std::nullopt;
}

void SliceCatalog::take(Bytes encoded, const KeyRing& keys, const Revocations& revoked) {
  if (const auto news = news_in(encoded, keys, revoked)) add(*news);
}

bool SliceCatalog::learn_from(const Position& position, const Revocations& revoked) {
  const auto news = news_in(position, revoked);
  if (news) add(*news);
  return news.has_value();
}

void SliceCatalog::merge(const SliceCatalog& other) {
  for (const auto& [id, each] : other.slices_) add(each);
}

void SliceCatalog::drop_removed(const Revocations& revoked) {
  drop_if([&](const SignedSlice& each) { return revoked.removes(each.slice->id()); });
}

void SliceCatalog::drop_retired(const KeyRing& keys) {
  if (keys.list()) drop_if([&](const SignedSlice& each) { return !each.signed_by(keys); });
}

void SliceCatalog::drop_if(const std::function<bool(const SignedSlice&)>& goes) {
  changes_ += std::erase_if(slices_, [&](const auto& each) {
    if (!goes(each.second)) return false;
    digest_ ^= each.second.rank().second;
    added_at_.erase(each.first);
    return true;
  });
}

SlicePtr require_slice(const SliceCatalog& catalog, std::string_view name) {
  require_valid_name(name, "slice");
  const std::vector<SlicePtr> named = catalog.named(name);
  if (named.empty()) fail(Code::kInvalid, "there is no slice named {}; see 'tidemark slice list'", name);
  return std::ranges::max(named, {}, &Slice::rank);
}

}  // namespace tidemark
