#include "io/address.h"

#include <gtest/gtest.h>

#include "base/error.h"

namespace tidemark {
namespace {

TEST(Address, ParsesHostAndPort) {
  EXPECT_EQ(Address::parse("[::1]:7400").host, "::1");
  EXPECT_EQ(Address::parse("[::1]:7400").text(), "[::1]:7400");
  for (const char* text :
       {"", "host", ":1", "host:", "host:65536", "host:-1", "::1:7400", "a\r\nb:1", "host:1x", "\xff\xc3"}) {
    EXPECT_THROW(Address::parse(text), Error) << text;
  }
}

}  // namespace
}  // namespace tidemark
