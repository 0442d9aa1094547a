#include "text/encodings.h"

#include <gtest/gtest.h>

namespace tidemark {
namespace {

TEST(RepairedUtf8, KeepsWholeCharacters) {
  EXPECT_EQ(repaired_utf8("aé€\U0001F6A2\xFF"), "aé€\U0001F6A2\uFFFD");
}

TEST(RepairedUtf8, ReplacesACharacterThatIsCutShortOnce) {
  EXPECT_EQ(repaired_utf8("\xF0\x9F\x9A\"\xE2\x82"), "\uFFFD\"\uFFFD");
}

TEST(RepairedUtf8, ReplacesEachByteOfWhatNoCharacterBeginsWith) {
  EXPECT_EQ(repaired_utf8("\xC0\x80"), "\uFFFD\uFFFD");            // overlong
  EXPECT_EQ(repaired_utf8("\xED\xA0\x80"), "\uFFFD\uFFFD\uFFFD");  // a surrogate
  EXPECT_EQ(repaired_utf8("\xF4\x90"), "\uFFFD\uFFFD");            // beyond U+10FFFF
}

}  // namespace
}  // namespace tidemark
