#include "replica/restore_rig.h"

namespace tidemark {
namespace {

class DeltaFile : public Restore {
 protected:
  std::string make(Machine& source, const std::string& ticket) {
    return drain(world.await<std::expected<std::unique_ptr<Download>, Error>>([&](auto done) {
      start_delta_file(source.node(), *workers, Ticket::decode(ticket, source.node().keys()), {}, done);
    }));
  }
  std::expected<Version, Error> apply(Machine& to, const std::string& delta) {
    const auto upload = accept_delta_file(*to.follower, *workers, to.disk, to.options.directory);
    for (size_t at = 0; at < delta.size(); at += 1000) {
      world.await<std::expected<void, Error>>([&](auto done) { upload->write(delta.substr(at, 1000), done); })
          .value();
    }
    return world.await<std::expected<Version, Error>>([&](auto done) { upload->finish(done); });
  }
};

TEST_F(DeltaFile, TakesAFollowerFromItsTicketToTheSourcesVersion) {
  const std::string delta = make(ship_b, make_ticket(*ship_a.follower));
  EXPECT_FALSE(apply(ship_a, delta.substr(0, delta.size() - 1)));
  EXPECT_FALSE(apply(ship_a, file));
  EXPECT_EQ(ship_a.shown().version, kept);
  EXPECT_EQ(apply(ship_a, delta).value(), lost);
  EXPECT_EQ(ship_a.data(), head.data());
  EXPECT_EQ(apply(ship_a, delta).value(), lost);
  EXPECT_FALSE(ship_a.disk.exists("/m/db/incoming.delta"));
}

TEST_F(DeltaFile, IsRefusedByAnotherBaseAndForABadTicket) {
  write();
  std::string ticket = make_ticket(*ship_b.follower);
  EXPECT_EQ(apply(ship_a, make(head, ticket)).error().code(), Code::kInvalid);
  EXPECT_EQ(code_thrown_by([&] { make(ship_a, ticket); }), Code::kInvalid);
  ticket.back() ^= 1;
  EXPECT_EQ(code_thrown_by([&] { make(head, ticket); }), Code::kCorrupt);
}

TEST_F(DeltaFile, IsASnapshotForAnAbandonedBase) {
  restore_primary();
  EXPECT_TRUE(apply(ship_b, make(head, make_ticket(*ship_b.follower))));
  EXPECT_EQ(ship_b.data(), head.data());
  EXPECT_NE(ship_b.shown().restore_id, ship_b.first_restore_id);
}

}  // namespace
}  // namespace tidemark
