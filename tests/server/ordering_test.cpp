// What a client may rely on while commits and disk reads are slow. The Python tests cover the rest.
#include <deque>
#include <future>

#include "client/client.h"
#include "server/held_disk.h"
#include "server/paused_node.h"
#include "server/server.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;

class Ordering : public testing::Test {
 protected:
  // Returns once the one event loop has had turns enough for all that was sent before.
  void let_the_loop_run() {
    for (int i = 0; i < 3; ++i) bystander.call({"PING"});
  }
  static std::string value_in(const Reply& read) { return read.at(2).at(0).text; }

  PausedNode node;
  std::optional<Server> server{std::in_place, node,
                               ServerOptions{.listen = "127.0.0.1:0", .network_threads = 1}};
  Client client{server->address()};
  Client bystander{server->address()};
};

TEST_F(Ordering, PipelinedCommitsDoNotWaitForEachOther) {
  for (size_t i = 0; i < 100; ++i) {
    const std::string number = std::to_string(i);
    client.send({"MULTI"});
    client.send({"COMMIT", "PUT", "key", number});
    client.send({"EXEC"});
    client.send({"ECHO", number});
    client.send({"SET", "", "refused"});
    client.flush();
    node.wait_for_commits(i + 1);
  }
  node.finish_commits();
  for (int i = 0; i < 100; ++i) {
    EXPECT_EQ(client.receive().text, "OK");
    EXPECT_EQ(client.receive().text, "QUEUED");
    EXPECT_EQ(client.receive().at(0).integer, i + 2);
    EXPECT_EQ(client.receive().text, std::to_string(i));
    EXPECT_TRUE(client.receive().is_error());
  }
}

TEST_F(Ordering, AReadSeesTheWriteBeforeItAndNotTheWriteAfterIt) {
  client.send({"READ", "key"});
  client.send({"SET", "key", "first"});
  client.send({"READ", "key"});
  client.send({"SET", "key", "second"});
  EXPECT_TRUE(client.receive().at(2).at(0).is_nil());
  let_the_loop_run();
  EXPECT_EQ(node.waiting_commits(), 1);
  EXPECT_FALSE(client.wait_for_reply(0ns));
  EXPECT_TRUE(bystander.call({"READ", "key"}).at(2).at(0).is_nil());

  node.finish_commits();
  EXPECT_EQ(client.receive().text, "OK");
  EXPECT_EQ(value_in(client.receive()), "first");
}

TEST_F(Ordering, AColdReadHoldsUpOnlyItsOwnConnection) {
  node.store.fill(5000, std::string(100, 'v'));
  node.store->checkpoint();
  node.store.open();
  bystander.call({"READ", TestStore::key(1)});
  HeldDisk disk(node.store);

  // Many leaves, since the simulated system has some of them in memory.
  std::vector<std::string> words{"READ"};
  for (int number = 1000; number < 5000; number += 50) words.push_back(TestStore::key(number));
  client.send(std::vector<Bytes>(words.begin(), words.end()));
  client.send({"PING"});
  client.flush();
  disk.await_operation();
  EXPECT_EQ(value_in(bystander.call({"READ", TestStore::key(1)})).size(), 100);
  EXPECT_FALSE(client.wait_for_reply(0ns));
  disk.let_go();
  EXPECT_EQ(value_in(client.receive()).size(), 100);
  EXPECT_EQ(client.receive().text, "PONG");
}

TEST_F(Ordering, AStuckNodeSlowsAPipelineDownAndLosesNoneOfIt) {
  constexpr int kCommits = 48;
  const std::string value(size_t{1} << 20, 'v');
  auto last_version = std::async(std::launch::async, [&] {
    for (int i = 0; i < kCommits; ++i) client.send({"COMMIT", "PUT", "key", value});
    for (int i = 1; i < kCommits; ++i) client.receive().throw_if_error();
    return client.receive().integer;
  });
  node.wait_for_commits(8);
  for (int i = 0; i < 100; ++i) let_the_loop_run();
  EXPECT_EQ(node.waiting_commits(), 8);
  while (last_version.wait_for(1ms) != std::future_status::ready) node.finish_commits();
  EXPECT_EQ(last_version.get(), kCommits + 1);
}

TEST_F(Ordering, ManyFloodsOfTinyCommitsShareOneBoundAndLoseNothing) {
  constexpr size_t kClients = 6;
  constexpr size_t kEach = 20'000;
  constexpr size_t kBound = (size_t{16} << 20) / 256;
  std::vector<std::future<void>> floods;
  floods.reserve(kClients);
  for (size_t number = 0; number < kClients; ++number) {
    floods.push_back(std::async(std::launch::async, [&] {
      Client flooder(server->address());
      for (size_t i = 0; i < kEach; ++i) flooder.send({"SET", "k", "v"});
      for (size_t i = 0; i < kEach; ++i) flooder.receive().throw_if_error();
    }));
  }
  node.wait_for_commits(kBound * 9 / 10);
  for (int i = 0; i < 100; ++i) let_the_loop_run();
  EXPECT_LE(node.waiting_commits(), kBound);
  for (auto& flood : floods) {
    while (flood.wait_for(1ms) != std::future_status::ready) node.finish_commits();
    flood.get();
  }
  EXPECT_EQ(node.replica().view()->version(), kClients * kEach + 1);
}

TEST_F(Ordering, ResultsAfterTheClientOrTheServerHasGoneAreHarmless) {
  {
    Client leaver(server->address());
    leaver.send({"SET", "a", "1"});
    leaver.flush();
    node.wait_for_commits(1);
  }
  let_the_loop_run();
  node.finish_commits();
  EXPECT_EQ(value_in(bystander.call({"READ", "a"})), "1");

  client.send({"SET", "b", "2"});
  client.flush();
  node.wait_for_commits(1);
  server.reset();
  node.finish_commits();
  EXPECT_THROW(client.receive(), Error);
}

TEST(LoneConnection, WaitsForTheDiskOnItsOwnThreadAndHoldsUpNobodyElse) {
  PausedNode node;
  const Server server(node, {.listen = "127.0.0.1:0", .network_threads = 2});
  Client writer(server.address());
  writer.send({"PING"});
  writer.send({"SET", "key", "value"});
  EXPECT_EQ(writer.receive().text, "PONG");
  node.wait_for_commits(1);
  while (node.threads_held == 0) std::this_thread::yield();

  std::deque<Client> others;
  for (int i = 0; i < 5; ++i) {
    EXPECT_TRUE(others.emplace_back(server.address()).call({"READ", "key"}).at(2).at(0).is_nil());
  }
  node.finish_commits();
  EXPECT_EQ(writer.receive().text, "OK");
}

}  // namespace
}  // namespace tidemark
