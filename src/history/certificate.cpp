#include "history/certificate.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "history/key_list.h"
#include "history/slice.h"

namespace tidemark {
namespace {

using OwnedBio = Owned<BIO, BIO_free>;

// It has a space, so no token can have this name.
constexpr std::string_view kAuthorityName = "Tidemark primary";
constexpr std::string_view kSigningKeyName = "Tidemark signing key";
constexpr const char* kKeyListBlock = "TIDEMARK KEY LIST";

// Under the arc for UUIDs. Its value is the slice's id, and then its name.
const ASN1_OBJECT* slice_oid() {
  static OpensslWork work("name a token's slice");
  static const ASN1_OBJECT* const oid =
      work.make([] { return OBJ_txt2obj("2.25.288122065109456187111933967772229008412", 1); });
  return oid;
}

// Likewise. Its value is each prefix, after its length as a varint.
const ASN1_OBJECT* write_prefixes_oid() {
  static OpensslWork work("name a token's write prefixes");
  static const ASN1_OBJECT* const oid =
      work.make([] { return OBJ_txt2obj("2.25.320822150261838799632156076179635376034", 1); });
  return oid;
}

bool add_extension(X509* certificate, const ASN1_OBJECT* oid, bool critical, Bytes bytes) {
  const Owned<ASN1_OCTET_STRING, ASN1_OCTET_STRING_free> value(ASN1_OCTET_STRING_new());
  if (!value || ASN1_OCTET_STRING_set(value.get(), unsigned_data(bytes), static_cast<int>(bytes.size())) != 1)
    return false;
  const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
      X509_EXTENSION_create_by_OBJ(nullptr, oid, critical ? 1 : 0, value.get()));
  return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
}

bool add_slice(X509* certificate, const Slice& slice) {
  return add_extension(certificate, slice_oid(), /*critical=*/true,
                       std::string(bytes_of(slice.id())) + slice.name());
}

bool add_write_prefixes(X509* certificate, std::span<const std::string> prefixes) {
  std::string bytes;
  for (const std::string& prefix : prefixes) put_sized(bytes, prefix);
  return add_extension(certificate, write_prefixes_oid(), /*critical=*/false, bytes);
}

// Empty if it has none.
Bytes extension_of(const X509* certificate, const ASN1_OBJECT* oid) {
  const int place = X509_get_ext_by_OBJ(certificate, oid, -1);
  if (place < 0) return {};
  const ASN1_OCTET_STRING* value = X509_EXTENSION_get_data(X509_get_ext(certificate, place));
  return {reinterpret_cast<const char*>(ASN1_STRING_get0_data(value)),
          static_cast<size_t>(ASN1_STRING_length(value))};
}

// A list that cannot be read grants nothing.
std::vector<std::string> write_prefixes_in(Bytes extension) try {
  std::vector<std::string> prefixes;
  for (ByteReader reader(extension); !reader.done();) prefixes.emplace_back(reader.sized());
  return prefixes;
} catch (const Error&) {
  return {};
}

SliceId slice_id_in(Bytes extension) {
  return extension.size() < sizeof(SliceId) ? kWholeDatabase : load_fixed<SliceId>(extension.data());
}

// It borrows the text.
OwnedBio reader_of(Bytes text) {
  constexpr size_t kLongestText = 1 << 16;
  return OwnedBio(BIO_new_mem_buf(text.data(), static_cast<int>(std::min(text.size(), kLongestText))));
}

template <class Write>
std::string written_by(const Write& write) {
  static OpensslWork work("write a key or a token");
  OwnedBio bio;
  work.insist([&] {
    bio.reset(BIO_new(BIO_s_mem()));
    return bio && write(bio.get()) == 1;
  });
  char* data = nullptr;
  const auto size = static_cast<size_t>(BIO_get_mem_data(bio.get(), &data));
  return {data, size};
}

// Without it, OpenSSL would ask for a password on the terminal.
int no_password(char* /*buffer*/, int /*size*/, int /*writing*/, void* /*user*/) { return -1; }

template <class Get>
ed25519::Key raw_part(const EVP_PKEY* key, const Get& get) {
  if (key == nullptr || EVP_PKEY_get_id(key) != EVP_PKEY_ED25519)
    fail(Code::kInvalid, "the key is not an Ed25519 key, so Tidemark did not make it");
  static OpensslWork work("read an Ed25519 key");
  ed25519::Key bytes;
  work.insist([&] {
    size_t size = bytes.size();
    return get(key, bytes.data(), &size) == 1;
  });
  return bytes;
}

bool set_name(X509_NAME* field, std::string_view name) {
  return X509_NAME_add_entry_by_NID(field, NID_commonName, MBSTRING_UTF8, unsigned_data(name),
                                    static_cast<int>(name.size()), -1, 0) == 1;
}

OwnedCertificate certify(std::string_view name, uint64_t id, EVP_PKEY* holder, EVP_PKEY* authority,
                         const char* constraints, const Slice* slice = nullptr,
                         std::span<const std::string> write_prefixes = {}, const X509* issuer = nullptr) {
  static OpensslWork work("sign a token");
  OwnedCertificate owned;
  work.insist([&] {
    owned.reset(X509_new());
    X509* certificate = owned.get();
    const Owned<X509_EXTENSION, X509_EXTENSION_free> extension(
        X509V3_EXT_nconf_nid(nullptr, nullptr, NID_basic_constraints, constraints));
    // The last date is RFC 5280's for "never expires".
    return owned && extension && set_name(X509_get_subject_name(certificate), name) &&
           (issuer != nullptr ? X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) == 1
                              : set_name(X509_get_issuer_name(certificate), kAuthorityName)) &&
           X509_set_version(certificate, X509_VERSION_3) == 1 &&
           ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), id) == 1 &&
           ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19700101000000Z") == 1 &&
           ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z") == 1 &&
           X509_set_pubkey(certificate, holder) == 1 && X509_add_ext(certificate, extension.get(), -1) == 1 &&
           (slice == nullptr || add_slice(certificate, *slice)) &&
           (write_prefixes.empty() || add_write_prefixes(certificate, write_prefixes)) &&
           X509_sign(certificate, authority, nullptr) > 0;
  });
  return owned;
}

OwnedKey read_key(Bytes text) {
  const OwnedBio bio = reader_of(text);
  return OwnedKey(bio ? PEM_read_bio_PrivateKey(bio.get(), nullptr, no_password, nullptr) : nullptr);
}

TokenParts read_parts(Bytes text) {
  const OwnedBio bio = reader_of(text);
  const auto next_certificate = [&] {
    return OwnedCertificate(bio ? PEM_read_bio_X509(bio.get(), nullptr, no_password, nullptr) : nullptr);
  };
  return {next_certificate(), next_certificate(), read_key(text)};
}

bool are_all_there(const TokenParts& parts) { return parts.certificate && parts.authority && parts.key; }

bool belong_together(const TokenParts& parts) {
  return are_all_there(parts) &&
         X509_verify(parts.certificate.get(),
                     X509_get0_pubkey((parts.issuer ? parts.issuer : parts.authority).get())) == 1 &&
         X509_verify(parts.authority.get(), X509_get0_pubkey(parts.authority.get())) == 1 &&
         X509_check_private_key(parts.certificate.get(), parts.key.get()) == 1;
}

std::string a_good_token() {
  const OwnedKey key = key_from_secret({});
  const std::string certificate = to_pem(authority_certificate(key.get()).get());
  return certificate + certificate + to_pem(key.get());
}

}  // namespace

OwnedKey key_from_secret(const ed25519::Key& secret) {
  static OpensslWork work("use an Ed25519 key");
  return work.make([&] {
    return OwnedKey(EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, secret.data(), secret.size()));
  });
}

ed25519::Key secret_of(const EVP_PKEY* key) { return raw_part(key, EVP_PKEY_get_raw_private_key); }

PublicKey public_key_of(const EVP_PKEY* key) { return {raw_part(key, EVP_PKEY_get_raw_public_key)}; }

std::string to_pem(const EVP_PKEY* key) {
  return written_by(
      [&](BIO* bio) { return PEM_write_bio_PrivateKey(bio, key, nullptr, nullptr, 0, nullptr, nullptr); });
}

std::string to_pem(const X509* certificate) {
  return written_by([&](BIO* bio) { return PEM_write_bio_X509(bio, certificate); });
}

OwnedKey key_from_pem(Bytes text) {
  static OpensslWork work("read an Ed25519 key");
  OwnedKey key;
  work.ask([&] { return (key = read_key(text)) != nullptr; },
           [] { return read_key(a_good_token()) != nullptr; });
  return key;
}

std::string to_pem(const KeyList& list) {
  const std::string bytes = list.encode();
  return written_by([&](BIO* bio) {
    return PEM_write_bio(bio, kKeyListBlock, "", unsigned_data(bytes), static_cast<long>(bytes.size())) > 0
               ? 1
               : 0;
  });
}

KeyListPtr list_from_pem(Bytes text) try {
  const OwnedBio bio(BIO_new_mem_buf(text.data(), static_cast<int>(std::min<size_t>(text.size(), 1 << 20))));
  unsigned char* data = nullptr;
  long size = 0;
  if (!bio ||
      PEM_bytes_read_bio(&data, &size, nullptr, kKeyListBlock, bio.get(), no_password, nullptr) != 1) {
    ERR_clear_error();
    fail(Code::kCorrupt, "its list of keys is cut short or damaged");
  }
  const std::string bytes(reinterpret_cast<const char*>(data), size);
  OPENSSL_free(data);
  return KeyList::decode(bytes);
} catch (const Error& error) {
  fail(Code::kInvalid, "{}: copy the whole file again", error.what());
}

std::optional<Identity> identity_in_pem(Bytes text, const KeyRing& keys) {
  static OpensslWork work("read a certificate");
  const auto works = [] { return belong_together(read_parts(a_good_token())); };
  OwnedCertificate certificate;
  if (!work.ask([&] { return (certificate = read_parts(text).certificate) != nullptr; }, works))
    return std::nullopt;
  for (const PublicKey& issuer : {keys.current(), keys.root()}) {
    const OwnedKey key = work.make([&] {
      return OwnedKey(
          EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, issuer.bytes.data(), issuer.bytes.size()));
    });
    if (!work.ask([&] { return X509_verify(certificate.get(), key.get()) == 1; }, works)) continue;
    Identity identity = identity_of(certificate.get(), issuer, keys.root());
    return keys.admits(identity) ? std::optional(std::move(identity)) : std::nullopt;
  }
  if (!keys.list()) return std::nullopt;
  // A carried hash covers the whole certificate, whichever key signed it.
  Identity identity = identity_of(certificate.get(), {}, keys.root());
  return keys.admits(identity) ? std::optional(std::move(identity)) : std::nullopt;
}

KeyCertificates KeyCertificates::parse(const KeyList& list) {
  TokenParts parts = read_parts(list.certificates);
  ERR_clear_error();  // it has no private key
  if (!parts.certificate || !parts.authority) fail(Code::kInvalid, "the list of keys lacks its certificates");
  return {std::move(parts.certificate), std::move(parts.authority)};
}

OwnedCertificate signing_certificate(uint64_t number, EVP_PKEY* key, EVP_PKEY* root) {
  return certify(kSigningKeyName, number, key, root, "critical,CA:TRUE,pathlen:0");
}

OwnedCertificate authority_certificate(EVP_PKEY* authority) {
  return certify(kAuthorityName, 1, authority, authority, "critical,CA:TRUE,pathlen:0");
}

OwnedCertificate token_certificate(std::string_view name, uint64_t id, EVP_PKEY* holder, EVP_PKEY* authority,
                                   const Slice* slice, std::span<const std::string> write_prefixes,
                                   const X509* issuer) {
  return certify(name, id, holder, authority, "critical,CA:FALSE", slice, write_prefixes, issuer);
}

bool is_limited_only_by_slice(const X509* certificate) {
  for (int place = 0; place < X509_get_ext_count(certificate); ++place) {
    X509_EXTENSION* extension = X509_get_ext(certificate, place);
    if (X509_EXTENSION_get_critical(extension) == 1 && X509_supported_extension(extension) == 0 &&
        OBJ_cmp(X509_EXTENSION_get_object(extension), slice_oid()) != 0)
      return false;
  }
  return slice_id_in(extension_of(certificate, slice_oid())) != kWholeDatabase;
}

Identity identity_of(const X509* certificate, const PublicKey& issuer, const PublicKey& root) {
  const PublicKey key = public_key_of(X509_get0_pubkey(certificate));
  const bool can_issue = (X509_get_extension_flags(const_cast<X509*>(certificate)) & EXFLAG_CA) != 0;
  if (can_issue && issuer == root)
    return {.name = "primary", .is_primary = true, .key = key, .issuer = issuer};
  std::array<char, 128> name{};
  X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName, name.data(), name.size());
  Identity identity{.name = name.data(),
                    .write_prefixes = write_prefixes_in(extension_of(certificate, write_prefixes_oid())),
                    .key = key,
                    .issuer = issuer};
  const Digest hash = sha256({to_pem(certificate)});
  identity.record = fmt::format("{}{}.{}", kRecordPrefix, identity.name,
                                to_hex(bytes_of(hash).substr(0, sizeof(CarriedHash))));
  ASN1_INTEGER_get_uint64(&identity.token_id, X509_get0_serialNumber(certificate));
  const Bytes slice = extension_of(certificate, slice_oid());
  identity.slice = slice_id_in(slice);
  if (identity.slice != kWholeDatabase) identity.slice_name = slice.substr(sizeof(SliceId));
  return identity;
}

TokenParts TokenParts::parse(Bytes text) {
  static OpensslWork work("read a token");
  TokenParts parts;
  const KeyListPtr list = text.contains(kKeyListBlock) ? list_from_pem(text) : nullptr;
  const auto read = [&] {
    parts = read_parts(text);
    if (!list || !are_all_there(parts)) return belong_together(parts);
    parts.list = list;
    if (public_key_of(parts.key.get()) != list->current) parts.issuer = KeyCertificates::parse(*list).current;
    return belong_together(parts) && public_key_of(X509_get0_pubkey(parts.authority.get())) == list->root;
  };
  const bool sound = work.ask(read, [] { return belong_together(read_parts(a_good_token())); });
  if (!are_all_there(parts))
    fail(Code::kInvalid, "the token is cut short or damaged: copy the whole file again");
  if (!sound) fail(Code::kInvalid, "the token's parts do not belong together: copy the whole file again");
  return parts;
}

}  // namespace tidemark
