#include "replica/encrypted_file.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <regex>

#include "support/seeded_random.h"

namespace tidemark {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
using Records = std::vector<std::string>;

ByteSource source_of_text(Bytes text) {
  return [text](std::span<char> into) mutable {
    const size_t size = text.copy(into.data(), into.size());
    text.remove_prefix(size);
    return size;
  };
}

// The header, and then the rest.
Records records_in(BodyFileReader reader) {
  Records records{reader.header()};
  while (auto record = reader.next()) records.push_back(std::move(*record));
  return records;
}

std::string file_of_records(const Records& records, BodyFileFormat format) {
  std::string file;
  BodyFileWriter writer([&](Bytes bytes) { file += bytes; }, BodyFileKind::kBackup, records[0], format);
  for (const std::string& record : std::span(records).subspan(1)) writer.append(record);
  writer.finish();
  return file;
}

class EncryptedFile : public testing::Test {
 protected:
  std::string encrypt(const Records& records, const std::vector<Recipient>& recipients) {
    const std::string plain = file_of_records(records, BodyFileFormat::kPlain);
    std::string file;
    FileEncrypter encrypter([&](Bytes bytes) { file += bytes; }, BodyFileKind::kBackup, recipients, "label");
    for (Bytes rest = plain; !rest.empty();) {
      const Bytes piece = rest.substr(0, random.skewed(1, 1 << 20));
      encrypter.write(piece);
      rest.remove_prefix(piece.size());
    }
    encrypter.finish();
    return file;
  }
  static Records decrypt(Bytes file, const std::vector<FileKey>& keys) {
    return records_in(
        decrypted({source_of_text(file), BodyFileKind::kBackup, BodyFileFormat::kEncrypted}, keys));
  }
  static Records messages_in(Bytes file) {
    return records_in({source_of_text(file), BodyFileKind::kBackup, BodyFileFormat::kEncrypted});
  }

  SeededRandom random{1};
  FileKey key = FileKey::generate(random);
  FileKey other = FileKey::generate(random);
  Records small{"the header", "a secret"};
  Records large{"the header", random.bytes(600'000), random.bytes(300'000)};
};

TEST_F(EncryptedFile, OpensWithAnyOfItsKeysAndNoOther) {
  const std::string file = encrypt(small, {key.recipient(), other.recipient()});
  const FileKey stranger = FileKey::generate(random);
  EXPECT_EQ(decrypt(file, {key}), small);
  EXPECT_EQ(decrypt(file, {stranger, other}), small);
  EXPECT_THROW(decrypt(file, {}), WrongKey);
  EXPECT_THAT([&] { decrypt(file, {stranger}); },
              ThrowsMessage<WrongKey>(HasSubstr(to_hex(bytes_of(key.recipient().id())))));
  for (const std::string& record : small) EXPECT_FALSE(file.contains(record));
  EXPECT_NE(messages_in(file)[1], messages_in(encrypt(small, {key.recipient()}))[1]);
}

TEST_F(EncryptedFile, IsPlainWithoutRecipients) {
  EXPECT_EQ(encrypt(large, {}), file_of_records(large, BodyFileFormat::kPlain));
  EXPECT_EQ(decrypt(encrypt(large, {}), {key}), large);
}

TEST_F(EncryptedFile, HoldsEverySizeAroundTheEndOfAMessage) {
  for (size_t size = (256 << 10) - 48; size <= 256 << 10; ++size) {
    const Records records{"h", std::string(size, 'x')};
    EXPECT_EQ(decrypt(encrypt(records, {key.recipient()}), {key}), records);
  }
}

TEST_F(EncryptedFile, RefusesAnyChangedByteCutOrAddition) {
  const std::string file = encrypt(small, {key.recipient()});
  for (size_t at = 0; at < file.size(); ++at) {
    std::string changed = file;
    changed[at] ^= 1;
    EXPECT_THROW(decrypt(changed, {key}), Error) << at;
    EXPECT_THROW(decrypt(file.substr(0, at), {key}), Error) << at;
  }
  EXPECT_THROW(decrypt(file + "x", {key}), Error);
  EXPECT_THROW(decrypt(file + file, {key}), Error);
}

TEST_F(EncryptedFile, RefusesChangesWhoseChecksumsAreRight) {
  const auto opens = [&](const Records& messages) {
    try {
      decrypt(file_of_records(messages, BodyFileFormat::kEncrypted), {key});
      return true;
    } catch (const Error&) {
      return false;
    }
  };
  const Records few = messages_in(encrypt(small, {other.recipient(), key.recipient()}));
  ASSERT_TRUE(opens(few));
  for (size_t message = 0; message < few.size(); ++message) {
    for (size_t at = 0; at < few[message].size(); ++at) {
      Records changed = few;
      changed[message][at] ^= 1;
      EXPECT_FALSE(opens(changed)) << message << " " << at;
    }
  }
  const Records m = messages_in(encrypt(large, {key.recipient()}));
  ASSERT_EQ(m.size(), 5);
  ASSERT_TRUE(opens(m));
  for (size_t at = 1; at < m.size(); ++at) {
    Records changed = m;
    changed[at].back() ^= 1;
    EXPECT_FALSE(opens(changed)) << at;
    changed[at] = m[at].substr(0, m[at].size() - 1);
    EXPECT_FALSE(opens(changed)) << at;
    EXPECT_FALSE(opens(Records(m.begin(), m.begin() + at))) << at;
  }
  EXPECT_FALSE(opens({m[0], m[1], m[3], m[4]}));
  EXPECT_FALSE(opens({m[0], m[1], m[3], m[2], m[4]}));
  EXPECT_FALSE(opens({m[0], m[1], m[2], m[3], m[4], m[4]}));
  EXPECT_FALSE(opens({m[0], m[1], "short"}));
  EXPECT_FALSE(opens({m[0], few[1]}));
}

TEST_F(EncryptedFile, OpensWithTheTokenThatItIsFor) {
  const PrimaryKey primary = PrimaryKey::generate(random);
  const Token token = primary.issue("aurora", random);
  const std::string file = encrypt(small, {Recipient::holder_of(token.identity())});
  EXPECT_EQ(decrypt(file, {FileKey::of(token)}), small);
  EXPECT_THROW(decrypt(file, {FileKey::of(primary.issue("aurora", random))}), WrongKey);
}

TEST_F(EncryptedFile, KeysAreReadAsEditorsSaveThemButNotWithAWrongDigit) {
  const auto resaved = [](const std::string& text) {
    return "\xef\xbb\xbf" + std::regex_replace(text, std::regex("\n"), " \r\n");
  };
  const std::string secret = key.text();
  const std::string open = key.recipient().text();
  EXPECT_EQ(FileKey::parse(resaved(secret)).text(), secret);
  EXPECT_EQ(Recipient::parse(resaved(open)).text(), open);

  const auto mistyped = [](std::string text) {
    char& digit = text[text.size() - 20];
    digit = digit == '0' ? '1' : '0';
    return text;
  };
  const auto refusal = [](const char* words) { return ThrowsMessage<Error>(HasSubstr(words)); };
  EXPECT_THAT([&] { FileKey::parse(mistyped(secret)); }, refusal("damaged"));
  EXPECT_THAT([&] { Recipient::parse(mistyped(open)); }, refusal("damaged"));
  EXPECT_THAT([&] { Recipient::parse(open.substr(0, open.size() - 3)); }, refusal("cut short"));
  EXPECT_THAT([&] { Recipient::parse(secret); }, refusal("this is the secret key"));
  EXPECT_THAT([&] { FileKey::parse(open); }, refusal("this is the public key"));
  EXPECT_THAT([] { FileKey::parse("Tidemark secret file key, format 10."); }, refusal("unknown format"));
}

}  // namespace
}  // namespace tidemark
