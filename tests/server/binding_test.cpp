#include "server/paused_node.h"
#include "server/server.h"

namespace tidemark {
namespace {

TEST(Binding, AnAddressBeyondLoopbackNeedsAPassword) {
  PausedNode node;
  const auto code_for = [&](const ServerOptions& options) {
    return code_thrown_by([&] { const Server server(node, options); });
  };
  for (const char* address : {"0.0.0.0:0", "[::]:0", "7379", "127.0.0.1", "127.0.0.1:65536", ":0"}) {
    EXPECT_EQ(code_for({.listen = address}), Code::kInvalid) << address;
    EXPECT_EQ(code_for({.listen = "127.0.0.1:0", .http = address}), Code::kInvalid) << address;
  }
  EXPECT_EQ(code_for({.listen = "localhost:0"}), std::nullopt);
  EXPECT_EQ(code_for({.listen = "127.0.0.1:0", .password = "same", .read_password = "same"}), Code::kInvalid);
  const Server first(node, {.listen = "127.0.0.1:0"});
  EXPECT_EQ(code_for({.listen = first.address()}), Code::kIo);
}

}  // namespace
}  // namespace tidemark
