#include "replica/file_key.h"

#include <sodium.h>

#include "base/hash.h"
#include "history/certificate.h"

namespace tidemark {
namespace {

using CurveKey = std::array<uint8_t, crypto_box_PUBLICKEYBYTES>;
static_assert(sizeof(SealedContentKey) == sizeof(ContentKey) + crypto_box_SEALBYTES);

constexpr Bytes kPublicFileKeyTitle = "Tidemark public file key, format ";
constexpr Bytes kSecretFileKeyTitle = "Tidemark secret file key, format ";
constexpr Bytes kFileKeyFormat = "1.";

// The id doubles as a checksum. With one wrong digit, nobody could read what was encrypted.
std::string key_file_text(Bytes title, Bytes advice, const KeyId& id, const CurveKey& key) {
  return fmt::format("{}{} {}\n{}:{}\n", title, kFileKeyFormat, advice, to_hex(bytes_of(id)),
                     to_hex(bytes_of(key)));
}

[[noreturn]] void refuse_damaged_key() {
  fail(Code::kInvalid, "the key is cut short or damaged: copy the whole file again");
}

std::pair<KeyId, CurveKey> parse_key_file(Bytes text, Bytes title) {
  const size_t at = text.find(title);
  if (at == Bytes::npos) {
    if (text.contains(kSecretFileKeyTitle))
      fail(Code::kInvalid, "this is the secret key: encrypt to the file beside it that ends in .pub");
    if (text.contains(kPublicFileKeyTitle))
      fail(Code::kInvalid, "this is the public key, which cannot decrypt: give the file without .pub");
    fail(Code::kInvalid, "this is not a key from 'tidemark key generate'");
  }
  text.remove_prefix(at + title.size());
  if (!text.starts_with(kFileKeyFormat))
    fail(Code::kInvalid, "the key has an unknown format: use a newer Tidemark");
  text.remove_prefix(std::min(text.find('\n'), text.size()));
  std::array<uint8_t, sizeof(KeyId) + sizeof(CurveKey)> bytes{};
  size_t size = 0;
  if (sodium_hex2bin(bytes.data(), bytes.size(), text.data(), text.size(), ": \t\r\n", &size, nullptr) != 0 ||
      size != bytes.size())
    refuse_damaged_key();
  ByteReader reader(bytes_of(bytes));
  return {reader.fixed<KeyId>(), reader.fixed<CurveKey>()};
}

CurveKey public_half_of(const CurveKey& secret) {
  start_sodium();
  CurveKey key;
  TIDEMARK_CHECK(crypto_scalarmult_base(key.data(), secret.data()) == 0);
  return key;
}

}  // namespace

void start_sodium() {
  if (sodium_init() < 0) fail(Code::kIo, "libsodium cannot start");
}

Recipient Recipient::parse(Bytes text) {
  const auto [id, bytes] = parse_key_file(text, kPublicFileKeyTitle);
  const Recipient recipient(bytes);
  if (recipient.id() != id) refuse_damaged_key();
  std::ignore = recipient.seal({});
  return recipient;
}

Recipient Recipient::holder_of(const Identity& token) {
  start_sodium();
  CurveKey bytes;
  if (crypto_sign_ed25519_pk_to_curve25519(bytes.data(), token.key.bytes.data()) != 0)
    fail(Code::kInvalid, "nothing can be encrypted to that token's key");
  return Recipient(bytes);
}

std::string Recipient::text() const {
  return key_file_text(kPublicFileKeyTitle, "Give it to --encrypt-to.", id(), bytes_);
}

KeyId Recipient::id() const { return load_fixed<KeyId>(bytes_of(sha256({bytes_of(bytes_)})).data()); }

SealedContentKey Recipient::seal(const ContentKey& key) const {
  start_sodium();
  SealedContentKey sealed;
  if (crypto_box_seal(sealed.data(), key.data(), key.size(), bytes_.data()) != 0)
    fail(Code::kInvalid, "nothing can be encrypted to that key");
  return sealed;
}

FileKey::FileKey(const CurveKey& secret) : secret_(secret), recipient_(public_half_of(secret)) {}

FileKey FileKey::generate(Random& random) { return FileKey(random.next<CurveKey>()); }

FileKey FileKey::parse(Bytes text) {
  const auto [id, secret] = parse_key_file(text, kSecretFileKeyTitle);
  const FileKey key(secret);
  if (key.recipient().id() != id) refuse_damaged_key();
  return key;
}

FileKey FileKey::of(const Token& token) {
  start_sodium();
  const ed25519::Key seed = secret_of(TokenParts::parse(token.text()).key.get());
  std::array<uint8_t, crypto_sign_ed25519_PUBLICKEYBYTES> public_key{};
  std::array<uint8_t, crypto_sign_ed25519_SECRETKEYBYTES> pair{};
  CurveKey secret;
  TIDEMARK_CHECK(crypto_sign_ed25519_seed_keypair(public_key.data(), pair.data(), seed.data()) == 0 &&
                 crypto_sign_ed25519_sk_to_curve25519(secret.data(), pair.data()) == 0);
  return FileKey(secret);
}

std::string FileKey::text() const {
  return key_file_text(kSecretFileKeyTitle, "Keep it secret, and keep a copy.", recipient_.id(), secret_);
}

std::optional<ContentKey> FileKey::open(const SealedContentKey& sealed) const {
  ContentKey key;
  if (crypto_box_seal_open(key.data(), sealed.data(), sealed.size(), recipient_.bytes_.data(),
                           secret_.data()) != 0)
    return std::nullopt;
  return key;
}

}  // namespace tidemark
