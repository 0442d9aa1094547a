#include "node/rotation.h"

#include "history/format.h"
#include "history/key_ring.h"

namespace tidemark {
namespace {

constexpr uint8_t kRotationOfferFormat = 1;
constexpr std::string_view kRecipientPurpose = "recipient of the next key";
constexpr std::string_view kConsentPurpose = "new root";

void put_texts(std::string& out, const std::vector<std::string>& texts) {
  put_varint(out, texts.size());
  for (const std::string& text : texts) put_sized(out, text);
}

std::vector<std::string> take_texts(ByteReader& reader) {
  std::vector<std::string> texts;
  for (uint64_t left = reader.varint(); left > 0; --left) texts.emplace_back(reader.sized());
  return texts;
}

}  // namespace

void RotationOffer::sign(const PrimaryKey& key) { proof = key.sign(kRecipientPurpose, recipient); }

std::string RotationOffer::encode() const {
  std::string out;
  put_fixed(out, kRotationOfferFormat);
  put_fixed(out, database_key);
  put_sized(out, list ? list->encode() : "");
  put_sized(out, key_file);
  put_sized(out, recipient);
  put_fixed(out, proof);
  put_texts(out, names);
  put_texts(out, outdated);
  put_varint(out, may_have_forgotten ? 1 : 0);
  put_varint(out, epochs.size());
  for (const uint64_t epoch : epochs) put_fixed(out, epoch);
  for (const CarriedHash& slice : slices) put_fixed(out, slice);
  return out;
}

RotationOffer RotationOffer::decode(Bytes bytes) {
  ByteReader reader(bytes);
  expect_format(reader, kRotationOfferFormat, "a node's offer to rotate");
  RotationOffer offer{reader.fixed<PublicKey>()};
  if (const Bytes list = reader.sized(); !list.empty()) offer.list = KeyList::decode(list);
  offer.key_file = reader.sized();
  offer.recipient = reader.sized();
  offer.proof = reader.fixed<Signature>();
  offer.names = take_texts(reader);
  offer.outdated = take_texts(reader);
  offer.may_have_forgotten = reader.varint() != 0;
  for (uint64_t left = reader.varint(); left > 0; --left) offer.epochs.push_back(reader.fixed<uint64_t>());
  while (!reader.done()) offer.slices.push_back(reader.fixed<CarriedHash>());
  return offer;
}

PrimaryKey RotationOffer::next_key(const RootKey& root, Environment environment, bool abandon) const {
  const bool is_new_root = root.public_key() != KeyRing(database_key, list).root();
  std::vector<CarriedHash> carried = slices;
  for (const std::string& name : names) {
    if (!is_new_root || !name.starts_with(kRecordPrefix))
      carried.push_back(carried_hash(kRevocationPurpose, name));
  }
  return root.rotate(database_key, list, std::move(carried), environment, epochs, abandon);
}

std::string RotationOffer::sealed_for(const RotationOffer& member, const PrimaryKey& next) const {
  if (!KeyRing(database_key, list).verify(kRecipientPurpose, member.recipient, member.proof))
    fail(Code::kInvalid, "it does not hold the primary's key");
  return std::string(bytes_of(Recipient::parse(member.recipient).seal(next.secret())));
}

std::string consent_to(const KeyList& list, const PrimaryKey& present) {
  return std::string(bytes_of(present.sign(kConsentPurpose, list.encode())));
}

bool has_consent(const KeyList& list, Bytes consent, const KeyRing& keys) {
  return consent.size() == sizeof(Signature) &&
         keys.verify(kConsentPurpose, list.encode(), load_fixed<Signature>(consent.data()));
}

}  // namespace tidemark
