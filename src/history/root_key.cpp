#include "history/root_key.h"

#include <algorithm>

#include "history/certificate.h"

namespace tidemark {
namespace {

constexpr std::string_view kRootTitle = "Tidemark root key, format 1.";

}  // namespace

RootKey RootKey::parse(Bytes text) {
  if (!text.contains(kRootTitle))
    fail(Code::kInvalid, "this is not a Tidemark root key, or not of this format");
  const OwnedKey key = key_from_pem(text);
  if (!key) fail(Code::kInvalid, "the root key is cut short or damaged: use your copy of it");
  return RootKey(PrimaryKey(secret_of(key.get())));
}

std::string RootKey::text() const {
  return fmt::format("{} Keep it secret, and off the primary.\n{}", kRootTitle,
                     to_pem(key_from_secret(key_.secret()).get()));
}

// As for an epoch's key: the signature is always the same, and is shown to nobody.
PrimaryKey::Secret RootKey::derive(const Digest& salt) const {
  return sha256({bytes_of(key_.sign("signing key", bytes_of(salt)))});
}

PrimaryKey RootKey::rotate(const PublicKey& database_key, const KeyListPtr& last,
                           std::vector<CarriedHash> carried, Environment environment,
                           std::span<const uint64_t> epochs, bool abandon) const {
  const KeyRing before(database_key, last);
  KeyList list = last ? *last : KeyList{.database_key = database_key};
  list.retired.push_back(before.current());
  if (abandon) list.abandons_before = list.retired.size();
  if (before.root() != public_key()) {
    list.former_roots.push_back(before.root());
    list.carried.clear();
  }
  list.root = public_key();
  // By the clock, so that a primary which has forgotten a rotation still makes a later one.
  list.number = std::max(list.number + 1, environment.clock.unix_micros() / 1'000'000);
  list.salt = environment.random.next<Digest>();
  const PrimaryKey::Secret secret = derive(list.salt);
  const OwnedKey next = key_from_secret(secret);
  list.current = public_key_of(next.get());
  const OwnedKey root = key_from_secret(key_.secret());
  list.certificates = to_pem(signing_certificate(list.number, next.get(), root.get()).get()) +
                      to_pem(authority_certificate(root.get()).get());

  list.carried.insert(list.carried.end(), carried.begin(), carried.end());
  std::ranges::sort(list.carried);
  list.carried.erase(std::ranges::unique(list.carried).begin(), list.carried.end());
  if (list.carried.size() > kMostCarriedHashes) {
    fail(
        Code::kInvalid,
        "a rotation can carry at most {} tokens, revocations and slices; one to a new root carries no tokens",
        kMostCarriedHashes);
  }
  if (list.retired.size() > kMostEarlierKeys)
    fail(Code::kInvalid, "a database can have at most {} rotations", kMostEarlierKeys);
  list.epochs.assign(epochs.end() - static_cast<ptrdiff_t>(std::min(epochs.size(), kMostListedEpochs)),
                     epochs.end());
  list.names_secret = masked_by(PrimaryKey(secret), secret_of_slice_names(key_));
  list.signature = key_.sign(kKeyListPurpose, list.signed_bytes());
  return PrimaryKey(secret, std::make_shared<const KeyList>(std::move(list)));
}

PrimaryKey RootKey::key_of(const KeyListPtr& list) const {
  if (!list || list->root != public_key())
    fail(Code::kInvalid, "that is not the root of this node's last rotation");
  return PrimaryKey(derive(list->salt), list);
}

}  // namespace tidemark
