#include "replica/encrypted_file.h"

#include <fmt/ranges.h>
#include <sodium.h>

namespace tidemark {
namespace {

using StreamState = crypto_secretstream_xchacha20poly1305_state;
constexpr size_t kStreamOverhead = crypto_secretstream_xchacha20poly1305_ABYTES;
constexpr uint8_t kMoreTag = crypto_secretstream_xchacha20poly1305_TAG_MESSAGE;
constexpr uint8_t kFinalTag = crypto_secretstream_xchacha20poly1305_TAG_FINAL;
static_assert(sizeof(EncryptionHeader::StreamStart) == crypto_secretstream_xchacha20poly1305_HEADERBYTES);
static_assert(sizeof(ContentKey) == crypto_secretstream_xchacha20poly1305_KEYBYTES);

// Small enough to stay in the processor's cache between its passes.
constexpr size_t kMessageBytes = size_t{256} << 10;

const uint8_t* octets(Bytes bytes) { return reinterpret_cast<const uint8_t*>(bytes.data()); }
uint8_t* writable_octets(std::string& bytes) { return reinterpret_cast<uint8_t*>(bytes.data()); }

ContentKey open_content_key(const EncryptionHeader& header, BodyFileKind kind,
                            std::span<const FileKey> keys) {
  std::vector<std::string> wanted;
  for (const auto& [id, sealed] : header.recipients) {
    wanted.push_back(to_hex(bytes_of(id)));
    for (const FileKey& key : keys) {
      if (key.recipient().id() != id) continue;
      if (const auto content_key = key.open(sealed)) return *content_key;
      fail(Code::kCorrupt, "the {}'s header was changed after it was encrypted", name_of(kind));
    }
  }
  std::vector<std::string> given;
  for (const FileKey& key : keys) given.push_back(to_hex(bytes_of(key.recipient().id())));
  throw WrongKey(fmt::format("the {} is encrypted to the key {}{}", name_of(kind), fmt::join(wanted, " or "),
                             given.empty() ? "" : fmt::format(", and not to {}", fmt::join(given, " or "))));
}

class Decrypter {
 public:
  Decrypter(BodyFileReader outer, BodyFileKind kind, std::span<const FileKey> keys)
      : outer_(std::move(outer)), kind_(kind), covered_(outer_.header()) {
    const auto header = EncryptionHeader::decode(outer_.header());
    const ContentKey key = open_content_key(header, kind, keys);
    crypto_secretstream_xchacha20poly1305_init_pull(&state_, header.stream_start.data(), key.data());
  }

  size_t operator()(std::span<char> into) {
    size_t given = 0;
    while (given < into.size() && (used_ < plain_.size() || !ended_)) {
      if (used_ == plain_.size()) decrypt_next();
      const size_t size = plain_.copy(into.data() + given, into.size() - given, used_);
      given += size;
      used_ += size;
    }
    return given;
  }

 private:
  void decrypt_next() {
    const uint64_t start = outer_.bytes_read();
    const std::optional<std::string> message = outer_.next();
    if (!message) fail(Code::kCorrupt, "the {} is cut short at byte {}", name_of(kind_), start);
    std::string plain(message->size() - std::min(message->size(), kStreamOverhead), '\0');
    uint8_t tag = 0;
    if (crypto_secretstream_xchacha20poly1305_pull(&state_, writable_octets(plain), nullptr, &tag,
                                                   octets(*message), message->size(), octets(covered_),
                                                   covered_.size()) != 0) {
      fail(Code::kCorrupt, "the {} was changed after it was encrypted, in or before the record at byte {}",
           name_of(kind_), start);
    }
    if (tag == kFinalTag) {
      if (outer_.next()) fail(Code::kCorrupt, "the {} goes on after its end", name_of(kind_));
      outer_.check_trailer();
      ended_ = true;
    }
    covered_.clear();
    plain_ = std::move(plain);
    used_ = 0;
  }

  BodyFileReader outer_;
  BodyFileKind kind_;
  std::string covered_;  // what the next message authenticates besides itself
  StreamState state_{};
  std::string plain_;
  size_t used_ = 0;
  bool ended_ = false;
};

}  // namespace

class FileEncrypter::Stream {
 public:
  Stream(ByteSink sink, BodyFileKind kind, std::span<const Recipient> recipients, Bytes label)
      : covered_(begin(recipients, label)),
        outer_(std::move(sink), kind, covered_, BodyFileFormat::kEncrypted) {}

  // It keeps the last bytes back, since the last message must say that it is.
  void write(Bytes plain) {
    while (waiting_.size() + plain.size() > kMessageBytes) {
      const Bytes part = plain.substr(0, kMessageBytes - waiting_.size());
      plain.remove_prefix(part.size());
      encrypt(waiting_.empty() ? part : Bytes(waiting_.append(part)), kMoreTag);
      waiting_.clear();
    }
    waiting_.append(plain);
  }

  void finish() {
    encrypt(waiting_, kFinalTag);
    outer_.finish();
  }

  void append_trailer(Bytes trailer) { outer_.append(trailer); }

 private:
  std::string begin(std::span<const Recipient> recipients, Bytes label) {
    start_sodium();
    ContentKey key;
    crypto_secretstream_xchacha20poly1305_keygen(key.data());
    EncryptionHeader header{.label = std::string(label)};
    for (const Recipient& recipient : recipients)
      header.recipients.emplace_back(recipient.id(), recipient.seal(key));
    crypto_secretstream_xchacha20poly1305_init_push(&state_, header.stream_start.data(), key.data());
    return header.encode();
  }

  void encrypt(Bytes plain, uint8_t tag) {
    message_.resize(plain.size() + kStreamOverhead);
    crypto_secretstream_xchacha20poly1305_push(&state_, writable_octets(message_), nullptr, octets(plain),
                                               plain.size(), octets(covered_), covered_.size(), tag);
    covered_.clear();
    outer_.append(message_);
  }

  StreamState state_{};
  std::string covered_;  // as in Decrypter
  BodyFileWriter outer_;
  std::string waiting_;
  std::string message_;
};

FileEncrypter::FileEncrypter(ByteSink sink, BodyFileKind kind, std::span<const Recipient> recipients,
                             Bytes label)
    : sink_(std::move(sink)) {
  if (recipients.size() > kMostRecipients)
    fail(Code::kInvalid, "a file can be encrypted to at most {} keys", kMostRecipients);
  if (!recipients.empty()) stream_ = std::make_unique<Stream>(std::move(sink_), kind, recipients, label);
}

FileEncrypter::~FileEncrypter() = default;

void FileEncrypter::write(Bytes plain) { stream_ ? stream_->write(plain) : sink_(plain); }

void FileEncrypter::finish() {
  if (stream_) stream_->finish();
}

void FileEncrypter::append_trailer(Bytes trailer) {
  TIDEMARK_CHECK(stream_ != nullptr);
  stream_->append_trailer(trailer);
}

std::string EncryptionHeader::encode() const {
  std::string out;
  put_varint(out, recipients.size());
  for (const auto& [id, sealed] : recipients) {
    put_fixed(out, id);
    put_fixed(out, sealed);
  }
  put_fixed(out, stream_start);
  return out + label;
}

EncryptionHeader EncryptionHeader::decode(Bytes bytes) {
  ByteReader reader(bytes);
  const uint64_t count = reader.varint();
  if (count == 0 || count > kMostRecipients) fail(Code::kCorrupt, "the file's list of keys is damaged");
  EncryptionHeader header;
  while (header.recipients.size() < count)
    header.recipients.push_back({reader.fixed<KeyId>(), reader.fixed<SealedContentKey>()});
  header.stream_start = reader.fixed<StreamStart>();
  header.label = reader.rest();
  return header;
}

BodyFileReader decrypted(BodyFileReader input, std::span<const FileKey> keys) {
  if (input.format() == BodyFileFormat::kPlain) return input;
  const BodyFileKind kind = input.kind();
  return {Decrypter(std::move(input), kind, keys), kind};
}

}  // namespace tidemark
