// A backup or delta file inside another, as libsodium's secret stream under a key that is sealed to each
// recipient. Its checksums can be checked without a key. docs/internals/transfer.md gives the layout.
#pragma once

#include <memory>

#include "replica/file_key.h"
#include "transfer/body_file.h"

namespace tidemark {

constexpr size_t kMostRecipients = 64;

class FileEncrypter {
 public:
  // Writes the header at once. Without recipients, it passes every byte on as it is.
  // `label` is left readable, but cannot be changed. Throws kInvalid for too many recipients.
  FileEncrypter(ByteSink sink, BodyFileKind kind, std::span<const Recipient> recipients, Bytes label = {});
  FileEncrypter(const FileEncrypter&) = delete;
  ~FileEncrypter();

  // Takes the plain file in order, cut anywhere.
  void write(Bytes plain);
  [[nodiscard]] ByteSink sink() {
    return [this](Bytes plain) { write(plain); };
  }
  void finish();
  // After finish(), and only with recipients. It is not encrypted.
  void append_trailer(Bytes trailer);

 private:
  class Stream;

  ByteSink sink_;
  std::unique_ptr<Stream> stream_;
};

// What anyone can read of an encrypted file.
struct EncryptionHeader {
  using StreamStart = std::array<uint8_t, 24>;

  std::vector<std::pair<KeyId, SealedContentKey>> recipients;
  StreamStart stream_start{};
  std::string label;

  [[nodiscard]] std::string encode() const;
  // Throws kCorrupt.
  static EncryptionHeader decode(Bytes bytes);
};

// A file that none of the keys can open. It may well be sound.
class WrongKey : public Error {
 public:
  explicit WrongKey(const std::string& message) : Error(Code::kInvalid, message) {}
};

// A reader of the plain file, whether or not the input is encrypted. It gives no byte that is not authentic,
// and the last only if the input is whole. Throws WrongKey, and as BodyFileReader does.
BodyFileReader decrypted(BodyFileReader input, std::span<const FileKey> keys);

}  // namespace tidemark
