#include "history/credentials.h"

#include <algorithm>

#include "history/certificate.h"
#include "history/key_list.h"
#include "history/slice.h"
#include "page/geometry.h"

namespace tidemark {
namespace {

constexpr std::string_view kTokenTitle = "Tidemark token, format ";
constexpr std::string_view kKeyTitle = "Tidemark primary key, format ";
constexpr std::string_view kFileFormat = "1.";
// So that a release that knows no slices refuses the file in words.
constexpr std::string_view kSliceTokenFormat = "2.";
constexpr uint8_t kRevocationsFormat = 1;
// With a list of keys, in both kinds of file.
constexpr std::string_view kRotatedFormat = "3.";
constexpr size_t kLongestRecord = 128;
constexpr std::string_view kRemovalPrefix = ".slice.";

// Neither a certificate nor a TLS handshake, which the same key signs, can begin like this.
std::string signed_text(std::string_view purpose, Bytes message) {
  std::string text = "tidemark";
  put_sized(text, purpose);
  return text.append(message);
}

void require_title(Bytes text, std::string_view title, std::string_view kind) {
  const size_t at = text.find(title);
  if (at != Bytes::npos) {
    const Bytes format = text.substr(at + title.size());
    if (format.starts_with(kFileFormat) || format.starts_with(kRotatedFormat) ||
        (title == kTokenTitle && format.starts_with(kSliceTokenFormat)))
      return;
    fail(Code::kInvalid, "the {} has an unknown format: use a newer Tidemark", kind);
  }
  if (text.contains(kTokenTitle)) fail(Code::kInvalid, "this is a token, not the primary's key");
  if (text.contains(kKeyTitle)) fail(Code::kInvalid, "this is the primary's key, not a token");
  if (text.starts_with("\xff\xfe") || text.starts_with("\xfe\xff")) {
    fail(Code::kInvalid, "the {} was saved as UTF-16: save it as UTF-8", kind);
  }
  fail(Code::kInvalid, "this is not a Tidemark {}, or its first line is missing", kind);
}

std::string list_as_text(const KeyListPtr& list) { return list ? to_pem(*list) : ""; }

// The certificate and the key are the holder's.
Token assemble(const X509* certificate, const X509* authority, const EVP_PKEY* key, const KeyListPtr& list,
               std::string_view format = kFileFormat) {
  return Token::parse(fmt::format("{}{} Keep it secret.\n{}{}{}{}", kTokenTitle,
                                  list ? kRotatedFormat : format, to_pem(certificate), to_pem(authority),
                                  to_pem(key), list_as_text(list)));
}

// The primary's own, and the root's. They are the same until the first rotation.
KeyCertificates certificates_of(const KeyListPtr& list, EVP_PKEY* key) {
  return list ? KeyCertificates::parse(*list)
              : KeyCertificates{authority_certificate(key), authority_certificate(key)};
}

void require_valid_prefixes(std::span<const std::string> prefixes) {
  size_t bytes = 0;
  for (const std::string& prefix : prefixes) {
    if (prefix.size() > kMaxKeyBytes) fail(Code::kInvalid, "a prefix has at most {} bytes", kMaxKeyBytes);
    bytes += prefix.size();
  }
  if (prefixes.size() > kMostWritePrefixes || bytes > kMostWritePrefixBytes) {
    fail(Code::kInvalid, "a token may write under at most {} prefixes, of {} bytes in all",
         kMostWritePrefixes, kMostWritePrefixBytes);
  }
}

bool is_in_force(const KeyRing& keys, Bytes name, const Signature& signature) {
  return keys.carries(kRevocationPurpose, name) || keys.verify(kRevocationPurpose, name, signature);
}

std::pair<Bytes, Signature> parts_of_entry(Bytes entry) {
  ByteReader reader(entry);
  return {reader.sized(), reader.fixed<Signature>()};
}

void put_entry(std::string& out, std::string_view name, const Signature& signature) {
  put_sized(out, name);
  put_fixed(out, signature);
}

}  // namespace

void require_valid_name(std::string_view name, std::string_view kind) {
  const auto allowed = [](char c) {
    return (c >= 'a' && c <= 'z') || (c >= 'A' && c <= 'Z') || (c >= '0' && c <= '9') || c == '.' ||
           c == '-' || c == '_';
  };
  if (name.empty() || name.size() > kLongestTokenName || !std::ranges::all_of(name, allowed)) {
    fail(Code::kInvalid, "a {}'s name is 1 to {} letters, digits, dots, dashes or underscores", kind,
         kLongestTokenName);
  }
}

bool PublicKey::verify(std::string_view purpose, Bytes message, const Signature& signature) const {
  return ed25519::verify(bytes, signed_text(purpose, message), signature);
}

Token Token::parse(Bytes text) {
  require_title(text, kTokenTitle, "token");
  const TokenParts parts = TokenParts::parse(text);
  Token token;
  token.text_ = text;
  const PublicKey root = public_key_of(X509_get0_pubkey(parts.authority.get()));
  token.list_ = parts.list;
  token.database_key_ = parts.list ? parts.list->database_key : root;
  token.identity_ = identity_of(parts.certificate.get(), parts.issuer ? parts.list->current : root, root);
  return token;
}

std::string Token::attest(std::string_view purpose, Bytes message) const {
  const TokenParts parts = TokenParts::parse(text_);
  const EVP_PKEY* key = parts.key.get();
  std::string attestation;
  put_fixed(attestation,
            ed25519::sign(secret_of(key), public_key_of(key).bytes, signed_text(purpose, message)));
  return attestation + to_pem(parts.certificate.get());
}

std::optional<Identity> signer_of(Bytes attestation, std::string_view purpose, Bytes message,
                                  const KeyRing& keys) {
  ByteReader reader(attestation);
  const auto signature = reader.fixed<Signature>();
  std::optional<Identity> signer = identity_in_pem(reader.rest(), keys);
  return signer && signer->key.verify(purpose, message, signature) ? signer : std::nullopt;
}

PrimaryKey::PrimaryKey(const Secret& secret, KeyListPtr list)
    : secret_(secret), public_key_(public_key_of(key_from_secret(secret).get())), list_(std::move(list)) {
  if (list_ && list_->current != public_key_)
    fail(Code::kInvalid, "the key is not the one that its list names");
}

const PublicKey& PrimaryKey::database_key() const { return list_ ? list_->database_key : public_key_; }

PrimaryKey PrimaryKey::generate(Random& random) { return PrimaryKey(random.next<Secret>()); }

PrimaryKey PrimaryKey::parse(Bytes text) {
  require_title(text, kKeyTitle, "primary key");
  const OwnedKey key = key_from_pem(text);
  if (!key) fail(Code::kInvalid, "the primary's key is cut short or damaged: use your copy of it");
  return PrimaryKey(secret_of(key.get()), text.contains(fmt::format("{}{}", kKeyTitle, kRotatedFormat))
                                              ? list_from_pem(text)
                                              : nullptr);
}

std::string PrimaryKey::text() const {
  return fmt::format("{}{} Keep it secret, and keep a copy on another machine.\n{}{}", kKeyTitle,
                     list_ ? kRotatedFormat : kFileFormat, to_pem(key_from_secret(secret_).get()),
                     list_as_text(list_));
}

Signature PrimaryKey::sign(std::string_view purpose, Bytes message) const {
  return ed25519::sign(secret_, public_key_.bytes, signed_text(purpose, message));
}

Token PrimaryKey::issue(std::string_view name, Random& random, const Slice* slice,
                        std::span<const std::string> write_prefixes) const {
  require_valid_name(name);
  require_valid_prefixes(write_prefixes);
  const OwnedKey authority = key_from_secret(secret_);
  const OwnedKey holder = key_from_secret(random.next<Secret>());
  const uint64_t id = 2 + (random.next() >> 12);  // the authority's is 1, and JSON holds 53 bits
  const KeyCertificates own = certificates_of(list_, authority.get());
  const OwnedCertificate certificate =
      token_certificate(name, id, holder.get(), authority.get(), slice, write_prefixes, own.current.get());
  return assemble(certificate.get(), own.root.get(), holder.get(), list_,
                  slice == nullptr ? kFileFormat : kSliceTokenFormat);
}

Token PrimaryKey::own_token() const {
  const OwnedKey key = key_from_secret(secret_);
  const KeyCertificates own = certificates_of(list_, key.get());
  return assemble(own.current.get(), own.root.get(), key.get(), list_);
}

std::string removal_of(uint64_t slice) { return fmt::format("{}{:x}", kRemovalPrefix, slice); }

void Revocations::revoke(std::string_view name, const PrimaryKey& key) {
  if (!name.starts_with(kRecordPrefix) || name.size() > kLongestRecord) require_valid_name(name);
  if (names_.emplace(name).second) put_entry(entries_, name, key.sign(kRevocationPurpose, name));
}

bool Revocations::merge(Bytes encoded, const KeyRing& keys) {
  ByteReader reader(encoded);
  if (const auto format = reader.fixed<uint8_t>(); format != kRevocationsFormat) {
    fail(Code::kCorrupt, "the list of revoked tokens has the unknown format {}", format);
  }
  Revocations added;
  while (!reader.done()) {
    const Bytes name = reader.sized();
    const auto signature = reader.fixed<Signature>();
    if (names_.contains(name) || added.names_.contains(name)) continue;
    if (!is_in_force(keys, name, signature)) {
      if (keys.list()) continue;  // the peer may have had it from a key that is now retired
      fail(Code::kCorrupt, "a revocation is not signed by this database's primary");
    }
    added.names_.emplace(name);
    put_entry(added.entries_, name, signature);
  }
  names_.merge(added.names_);
  entries_ += added.entries_;
  return !added.entries_.empty();
}

void Revocations::sign_again(const PrimaryKey& key, const KeyRing& keys) {
  std::string renewed;
  for (const Bytes entry : entries()) {
    const auto [name, signature] = parts_of_entry(entry);
    const bool stays = name.starts_with(kRecordPrefix) || is_in_force(keys, name, signature);
    put_entry(renewed, name, stays ? signature : key.sign(kRevocationPurpose, name));
  }
  entries_ = std::move(renewed);
}

std::vector<std::string> Revocations::names_in_force(const KeyRing& keys) const {
  std::vector<std::string> names;
  for (const Bytes entry : entries()) {
    if (const auto [name, signature] = parts_of_entry(entry); is_in_force(keys, name, signature))
      names.emplace_back(name);
  }
  return names;
}

Revocations Revocations::salvage(Bytes encoded, const KeyRing& keys) {
  Revocations sound;
  try {
    ByteReader reader(encoded);
    for (reader.take(sizeof(kRevocationsFormat)); !reader.done();) {
      const Bytes name = reader.sized();
      const auto signature = reader.fixed<Signature>();
      if (is_in_force(keys, name, signature) && sound.names_.emplace(name).second)
        put_entry(sound.entries_, name, signature);
    }
  } catch (const Error& error) {
    if (error.code() != Code::kCorrupt) throw;
  }
  return sound;
}

bool Revocations::covers(const Identity& identity) const {
  return !identity.is_primary && (names_.contains(identity.name) || removes(identity.slice));
}

bool Revocations::removes(uint64_t slice) const {
  return slice != kWholeDatabase && names_.contains(removal_of(slice));
}

bool Revocations::removes_any() const {
  const auto first = names_.lower_bound(kRemovalPrefix);
  return first != names_.end() && first->starts_with(kRemovalPrefix);
}

std::string Revocations::encode() const { return static_cast<char>(kRevocationsFormat) + entries_; }

std::vector<Bytes> Revocations::entries() const {
  std::vector<Bytes> entries;
  for (ByteReader reader(entries_); !reader.done();) {
    const Bytes rest = reader.rest();
    reader.sized();
    reader.take(sizeof(Signature));
    entries.push_back(rest.substr(0, rest.size() - reader.rest().size()));
  }
  return entries;
}

std::string Revocations::encode(std::span<const Bytes> entries) {
  std::string encoded = Revocations().encode();
  for (const Bytes entry : entries) encoded += entry;
  return encoded;
}

}  // namespace tidemark
