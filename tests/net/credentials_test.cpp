#include "history/credentials.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <regex>

#include "history/key_ring.h"
#include "support/seeded_random.h"

namespace tidemark {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class CredentialsTest : public testing::Test {
 protected:
  SeededRandom random{1};
  PrimaryKey key = PrimaryKey::generate(random);
  KeyRing keys{key.public_key()};
  PrimaryKey other_key = PrimaryKey::generate(random);
  Token token = key.issue("aurora", random);
};

TEST_F(CredentialsTest, ASignatureHoldsForOneKeyPurposeAndMessage) {
  const Signature signature = PrimaryKey::parse(key.text()).sign("header", "abc");
  EXPECT_TRUE(key.public_key().verify("header", "abc", signature));
  EXPECT_FALSE(key.public_key().verify("header", "abd", signature));
  EXPECT_FALSE(key.public_key().verify("head", "erabc", signature));
  EXPECT_FALSE(other_key.public_key().verify("header", "abc", signature));
}

TEST_F(CredentialsTest, ATokenNamesItsHolderAndItsDatabase) {
  EXPECT_EQ(token.identity().name, "aurora");
  EXPECT_EQ(token.database_key(), key.public_key());
  EXPECT_NE(token.identity().token_id, key.issue("aurora", random).identity().token_id);
  EXPECT_FALSE(key.issue("primary", random).identity().is_primary);
  EXPECT_TRUE(key.own_token().identity().is_primary);
  for (const char* name : {"", "two words", "line\n"}) EXPECT_THROW((void)key.issue(name, random), Error);
}

TEST_F(CredentialsTest, ATokenHasOnlyTheWritePrefixesThatItWasGiven) {
  EXPECT_THAT(token.identity().write_prefixes, testing::IsEmpty());
  for (const std::vector<std::string>& prefixes :
       {std::vector<std::string>{"booking/", std::string("\0\xff", 2)}, std::vector<std::string>{""}}) {
    const Token writer = Token::parse(key.issue("depot", random, nullptr, prefixes).text());
    EXPECT_EQ(writer.identity().write_prefixes, prefixes);
    const auto signer = signer_of(writer.attest("ticket", "abc"), "ticket", "abc", keys);
    EXPECT_EQ(signer.value().write_prefixes, prefixes);
  }
}

TEST_F(CredentialsTest, RefusesWritePrefixesBeyondTheLimits) {
  for (const auto& [count, size] : {std::pair<size_t, size_t>{65, 1}, {1, 1025}, {3, 683}}) {
    const std::vector prefixes(count, std::string(size, 'k'));
    EXPECT_THAT([&] { (void)key.issue("depot", random, nullptr, prefixes); },
                ThrowsMessage<Error>(HasSubstr("at most")));
  }
}

TEST_F(CredentialsTest, ReadsFilesAsEditorsSaveThem) {
  const auto resaved = [](const std::string& text) {
    return "\xef\xbb\xbf\r\n" +
           std::regex_replace(text.substr(0, text.size() - 1), std::regex("\n"), " \r\n");
  };
  EXPECT_EQ(Token::parse(resaved(token.text())).identity().name, "aurora");
  EXPECT_EQ(PrimaryKey::parse(resaved(key.text())).public_key(), key.public_key());
}

TEST_F(CredentialsTest, SaysWhatIsWrongWithAFile) {
  const std::string& text = token.text();
  const std::string other = other_key.issue("aurora", random).text();
  const auto refusal = [](const char* words) { return ThrowsMessage<Error>(HasSubstr(words)); };
  EXPECT_THAT([] { Token::parse(""); }, refusal("not a Tidemark token"));
  EXPECT_THAT([&] { Token::parse(key.text()); }, refusal("not a token"));
  EXPECT_THAT([&] { PrimaryKey::parse(text); }, refusal("this is a token"));
  EXPECT_THAT([&] { Token::parse(text.substr(0, text.size() - 40)); }, refusal("cut short"));
  EXPECT_THAT([] { Token::parse("Tidemark token, format 10."); }, refusal("unknown format"));
  const auto key_at = [](const std::string& of) { return of.find("-----BEGIN PRIVATE"); };
  EXPECT_THAT([&] { Token::parse(text.substr(0, key_at(text)) + other.substr(key_at(other))); },
              refusal("belong together"));
}

TEST_F(CredentialsTest, RevocationsMergeInAnyOrderAndCannotBeForged) {
  Revocations first;
  Revocations second;
  Revocations forged;
  first.revoke("aurora", key);
  second.revoke("primary", key);
  forged.revoke("borealis", key);
  forged.revoke("corona", other_key);
  EXPECT_TRUE(second.merge(first.encode(), keys));
  EXPECT_FALSE(second.merge(first.encode(), keys));
  EXPECT_TRUE(first.merge(second.encode(), keys));
  EXPECT_THROW(first.merge(forged.encode(), keys), Error);
  EXPECT_THAT(first.names(), testing::ElementsAre("aurora", "primary"));
  EXPECT_TRUE(second.covers(token.identity()));
  EXPECT_FALSE(second.covers(key.own_token().identity()));
}

}  // namespace
}  // namespace tidemark
