#include "history/credentials.h"

#include <algorithm>

#include "history/certificate.h"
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
constexpr std::string_view kRevocationPurpose = "revocation";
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
    if (format.starts_with(kFileFormat) || (title == kTokenTitle && format.starts_with(kSliceTokenFormat)))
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

Token assemble(const X509* certificate, const X509* authority, const EVP_PKEY* key,
               std::string_view format = kFileFormat) {
  return Token::parse(fmt::format("{}{} Keep it secret.\n{}{}{}", kTokenTitle, format, to_pem(certificate),
                                  to_pem(authority), to_pem(key)));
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
  token.database_key_ = public_key_of(X509_get0_pubkey(parts.authority.get()));
  token.identity_ = identity_of(parts.certificate.get(), KeyRing(token.database_key_));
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
  const OwnedCertificate certificate = certificate_from_pem(reader.rest(), keys);
  if (!certificate || !public_key_of(X509_get0_pubkey(certificate.get())).verify(purpose, message, signature))
    return std::nullopt;
  return identity_of(certificate.get(), keys);
}

PrimaryKey::PrimaryKey(const Secret& secret)
    : secret_(secret), public_key_(public_key_of(key_from_secret(secret).get())) {}

PrimaryKey PrimaryKey::generate(Random& random) { return PrimaryKey(random.next<Secret>()); }

PrimaryKey PrimaryKey::parse(Bytes text) {
  require_title(text, kKeyTitle, "primary key");
  const OwnedKey key = key_from_pem(text);
  if (!key) fail(Code::kInvalid, "the primary's key is cut short or damaged: use your copy of it");
  return PrimaryKey(secret_of(key.get()));
}

std::string PrimaryKey::text() const {
  return fmt::format("{}{} Keep it secret, and keep a copy on another machine.\n{}", kKeyTitle, kFileFormat,
                     to_pem(key_from_secret(secret_).get()));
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
  return assemble(token_certificate(name, id, holder.get(), authority.get(), slice, write_prefixes).get(),
                  authority_certificate(authority.get()).get(), holder.get(),
                  slice == nullptr ? kFileFormat : kSliceTokenFormat);
}

Token PrimaryKey::own_token() const {
  const OwnedKey key = key_from_secret(secret_);
  const OwnedCertificate authority = authority_certificate(key.get());
  return assemble(authority.get(), authority.get(), key.get());
}

std::string removal_of(uint64_t slice) { return fmt::format("{}{:x}", kRemovalPrefix, slice); }

void Revocations::revoke(std::string_view name, const PrimaryKey& key) {
  require_valid_name(name);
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
    if (names_.contains(name) || !added.names_.emplace(name).second) continue;
    if (!keys.verify(kRevocationPurpose, name, signature)) {
      fail(Code::kCorrupt, "a revocation is not signed by this database's primary");
    }
    put_entry(added.entries_, name, signature);
  }
  names_.merge(added.names_);
  entries_ += added.entries_;
  return !added.entries_.empty();
}

Revocations Revocations::salvage(Bytes encoded, const KeyRing& keys) {
  Revocations sound;
  try {
    ByteReader reader(encoded);
    for (reader.take(sizeof(kRevocationsFormat)); !reader.done();) {
      const Bytes name = reader.sized();
      const auto signature = reader.fixed<Signature>();
      if (keys.verify(kRevocationPurpose, name, signature) && sound.names_.emplace(name).second)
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
