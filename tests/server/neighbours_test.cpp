// What one client's heavy reads may cost the others.

#include "client/client.h"
#include "server/held_disk.h"
#include "server/paused_node.h"
#include "server/server.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;

// About ten times the leaves that the cache holds.
constexpr int kKeys = 16'000;
constexpr size_t kValueBytes = 400;

class Neighbours : public testing::Test {
 protected:
  Neighbours() {
    node.store.fill(kKeys, std::string(kValueBytes, 'v'));
    node.store->checkpoint();
    node.store.open();
  }

  uint64_t pages_read_for(int first_key) {
    const uint64_t before = node.store->stats().pages_read;
    for (int number = first_key; number < kKeys; number += kKeys / 40) read(number);
    return node.store->stats().pages_read - before;
  }
  void make_hot(int first_key) {
    for (int pass = 0; pass < 600 && pages_read_for(first_key) > 0; ++pass) {
    }
    ASSERT_EQ(pages_read_for(first_key), 0);
  }
  void read(int number) {
    EXPECT_EQ(light.call({"READ", TestStore::key(number)}).at(2).at(0).text.size(), kValueBytes);
  }
  void scan(int limit) {
    for (int first = 0; first < kKeys; first += limit) {
      const Reply reply = heavy.call({"RANGE", TestStore::key(first), "", "LIMIT", std::to_string(limit)});
      ASSERT_EQ(reply.at(2).elements.size(), 2 * limit);
    }
  }

  PausedNode node;
  Server server{node, {.listen = "127.0.0.1:0", .network_threads = 1}};
  Client heavy{server.address()};
  Client light{server.address()};
};

TEST_F(Neighbours, AScanEvictsNoHotPageWhateverItsLimit) {
  make_hot(0);
  for (const int limit : {kKeys, 1000, 100, 4}) {
    scan(limit);
    EXPECT_EQ(pages_read_for(0), 0) << "LIMIT " << limit;
  }
}

TEST_F(Neighbours, NewHotPagesGetIntoAFullCache) {
  scan(100);
  EXPECT_GT(pages_read_for(kKeys / 80), 0);
  make_hot(kKeys / 80);
}

TEST_F(Neighbours, AScanThatWaitsForTheDiskHoldsUpNoHotRead) {
  make_hot(0);
  HeldDisk disk(node.store);
  heavy.send({"RANGE", "", "", "LIMIT", std::to_string(kKeys)});
  heavy.flush();
  disk.await_operation();
  read(0);
  EXPECT_FALSE(heavy.wait_for_reply(0ns));
  disk.let_go();
  EXPECT_EQ(heavy.receive().at(2).elements.size(), 2 * kKeys);
}

// Each turn takes a view of its own, so the views count the turns.
TEST_F(Neighbours, APipelineOfWideReadsLetsOthersInBetween) {
  constexpr size_t kRequests = 40;
  read(0);
  const std::string key = TestStore::key(0) + "-absent";
  std::vector<Bytes> words(101, key);
  words[0] = "READ";
  const size_t before = node.views();
  for (size_t i = 0; i < kRequests; ++i) heavy.send(words);
  for (size_t i = 0; i < kRequests; ++i) EXPECT_EQ(heavy.receive().at(2).elements.size(), 100);
  EXPECT_GE(node.views() - before, kRequests / 2);
}

}  // namespace
}  // namespace tidemark
