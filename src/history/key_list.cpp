#include "history/key_list.h"

#include <algorithm>
#include <functional>

#include "history/format.h"

namespace tidemark {
namespace {

constexpr uint8_t kKeyListFormat = 1;
constexpr size_t kLongestCertificateText = 4096;

template <class T>
void put_all(std::string& out, const std::vector<T>& items) {
  put_varint(out, items.size());
  for (const T& item : items) put_fixed(out, item);
}

template <class T>
std::vector<T> take_all(ByteReader& reader, size_t most) {
  const uint64_t count = reader.varint();
  if (count > most) fail(Code::kCorrupt, "a list of keys is too long");
  std::vector<T> items;
  while (items.size() < count) items.push_back(reader.fixed<T>());
  return items;
}

}  // namespace

CarriedHash carried_hash(std::string_view purpose, Bytes message) {
  std::string domain;
  put_sized(domain, purpose);
  return load_fixed<CarriedHash>(bytes_of(sha256({domain, message})).data());
}

KeyList::Rank KeyList::rank() const { return {number, load_fixed<uint64_t>(bytes_of(signature).data())}; }

bool KeyList::carries(const CarriedHash& hash) const { return std::ranges::binary_search(carried, hash); }

std::string KeyList::signed_bytes() const {
  std::string out;
  put_fixed(out, kKeyListFormat);
  put_fixed(out, database_key);
  put_fixed(out, root);
  put_fixed(out, number);
  put_fixed(out, salt);
  put_fixed(out, current);
  put_sized(out, certificates);
  put_all(out, retired);
  put_varint(out, abandons_before);
  put_all(out, former_roots);
  put_all(out, carried);
  put_all(out, epochs);
  if (names_secret) put_fixed(out, *names_secret);
  return out;
}

std::string KeyList::encode() const { return signed_bytes().append(bytes_of(signature)); }

KeyListPtr KeyList::decode(Bytes bytes) {
  ByteReader reader(bytes);
  expect_format(reader, kKeyListFormat, "a list of keys");
  KeyList list{.database_key = reader.fixed<PublicKey>(),
               .root = reader.fixed<PublicKey>(),
               .number = reader.fixed<uint64_t>(),
               .salt = reader.fixed<Digest>(),
               .current = reader.fixed<PublicKey>(),
               .certificates = std::string(reader.sized()),
               .retired = take_all<PublicKey>(reader, kMostEarlierKeys),
               .abandons_before = reader.varint(),
               .former_roots = take_all<PublicKey>(reader, kMostEarlierKeys),
               .carried = take_all<CarriedHash>(reader, kMostCarriedHashes),
               .epochs = take_all<uint64_t>(reader, kMostListedEpochs)};
  if (reader.rest().size() > sizeof(Signature)) list.names_secret = reader.fixed<Signature>();
  list.signature = reader.fixed<Signature>();
  const bool replaced_first_root = std::ranges::count(list.former_roots, list.database_key) != 0;
  if (!reader.done() || list.number == 0 || list.abandons_before > list.retired.size() ||
      list.certificates.size() > kLongestCertificateText || !std::ranges::is_sorted(list.carried) ||
      (list.root == list.database_key) == replaced_first_root ||
      !list.root.verify(kKeyListPurpose, list.signed_bytes(), list.signature))
    fail(Code::kCorrupt, "a list of keys is damaged, or not signed by its root");
  return std::make_shared<const KeyList>(std::move(list));
}

Signature secret_of_slice_names(const PrimaryKey& key) {
  const KeyListPtr& list = key.list();
  return list && list->names_secret ? masked_by(key, *list->names_secret) : key.sign("names of slices", {});
}

// The mask is shown to nobody, and each key is in one list.
Signature masked_by(const PrimaryKey& key, Signature secret) {
  std::ranges::transform(secret, key.sign("mask of the names' secret", {}), secret.begin(), std::bit_xor());
  return secret;
}

bool supersedes(const KeyListPtr& later, const KeyListPtr& earlier) {
  if (!later || !earlier) return later != nullptr;
  if (later->database_key != earlier->database_key) return false;
  return later->root == earlier->root ? later->rank() > earlier->rank()
                                      : std::ranges::count(later->former_roots, earlier->root) != 0;
}

}  // namespace tidemark
