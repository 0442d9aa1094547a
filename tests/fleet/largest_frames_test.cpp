// Well-formed frames of the largest sizes, sent to running nodes in place of ordinary ones.
#include "fleet/fleet_rig.h"
#include "fleet/uplink/signed_lineages.h"

namespace tidemark::fleet_test {
namespace {

// So close to the limit that a relay cannot add anything.
constexpr size_t kMost = kMaxMessageBytes - 256;

FollowerReport widest_report(uint64_t id) {
  const std::string label(kMaxLabelBytes, 'n');
  return {.row = {.name = label,
                  .token = label,
                  .source = label,
                  .relay = label,
                  .state = NodeState::kInStep,
                  .lag_ms = UINT64_MAX},
          .progress = {.follower_id = id},
          .parent = id / 2,
          .capacity = UINT32_MAX};
}

Lineage longest_lineage() {
  std::string encoded;
  const size_t count = kMost / 12;
  put_varint(encoded, count);
  for (size_t i = 0; i < count; ++i) {
    put_fixed(encoded, uint64_t{7});
    put_varint(encoded, i);
    put_varint(encoded, 1);
  }
  ByteReader reader(encoded);
  return Lineage::decode(reader);
}

std::vector<Frame> upward(const std::string& kind) {
  const std::string filler(kMost, 'x');
  if (kind == "Report") {
    std::vector<Frame> frames;
    for (uint64_t id = 1; id <= kMostKnownFollowers + kMaxListItems;) {
      Report report;
      while (report.followers.size() < kMaxListItems) report.followers.push_back(widest_report(id++));
      frames.emplace_back(std::move(report));
    }
    return frames;
  }
  if (kind == "Question") return {Question{.challenge = Challenge{.nonce = 1, .name = filler}}};
  if (kind == "RepairReply") return {RepairReply{1, filler}};
  return {Revoked{filler}};
}

std::vector<Frame> downward(const std::string& kind) {
  const std::string filler(kMost, 'x');
  if (kind == "Pulse") {
    const std::vector<uint64_t> ids(kMaxListItems, UINT64_MAX);
    return {Pulse{.path = ids, .clones = ids, .trouble = filler.substr(100'000)}};
  }
  if (kind == "ListChanges") {
    ListChanges changes{.fleet = {.list = {.revision = {UINT64_MAX, 1}}}};
    changes.fleet.list.followers[1] = {.name = filler, .serial = 1};
    return {changes};
  }
  if (kind == "NewLineage") return {NewLineage{longest_lineage()}, Step{.base = {1, 1}}};
  if (kind == "Step") return {Step{.chunks = {filler}}};
  if (kind == "Piece") return {Piece{.ends_chunk = true, .bytes = filler}};
  if (kind == "RepairRequest") return {RepairRequest{.serial = 1, .damage = {.range = {filler, ""}}}};
  return {Refusal{Code::kIo, filler}};
}

class LargestFrames : public Fleet, public testing::WithParamInterface<std::string> {
 protected:
  LargestFrames() {
    load(200);
    ship.options.source = relay.address();
    join(relay);
    join(ship);
    churn(1);
  }

  void survive(const Host& from, const Host& to, const std::vector<Frame>& frames) {
    bool sent = false;
    network.set_tamper([&](const std::string& sender, const std::string& receiver, const Message& message) {
      std::vector messages{message};
      if (sender != from.name || receiver != to.name || std::exchange(sent, true)) return messages;
      for (const Frame& frame : frames) {
        messages.push_back(encode_frame(frame));
        EXPECT_LE(messages.back()->size(), kMaxMessageBytes);
      }
      return messages;
    });
    run_for(3s);
    network.set_tamper({});
    ASSERT_TRUE(sent);
    for (const FollowerRow& row : first.status().fleet) EXPECT_LT(row.lag_ms, uint64_t{1} << 53);
    // What was saved must not stop a start, or a newcomer.
    churn(0);
    run_for(100ms);
    stop(first);
    start_primary(first);
    start(add("newcomer"));
    write();
    expect_all_exact();
  }

  Host& relay = add_relay("relay");
  Host& ship = add("ship");
};

using LargestFramesUp = LargestFrames;
using LargestFramesDown = LargestFrames;

TEST_P(LargestFramesUp, CostAtMostTheirLink) { survive(ship, relay, upward(GetParam())); }
TEST_P(LargestFramesDown, CostAtMostTheirLink) { survive(first, relay, downward(GetParam())); }

constexpr auto kByName = [](const auto& info) { return info.param; };
INSTANTIATE_TEST_SUITE_P(Kinds, LargestFramesUp,
                         testing::Values("Report", "Question", "RepairReply", "Revoked"), kByName);
INSTANTIATE_TEST_SUITE_P(Kinds, LargestFramesDown,
                         testing::Values("Pulse", "ListChanges", "NewLineage", "Step", "Piece",
                                         "RepairRequest", "Refusal"),
                         kByName);

template <class T>
T received_as(const T& frame) {
  return std::get<T>(decode_frame(*encode_frame(frame)));
}

TEST(FrameBounds, WordsAndListsOfAddressesAreCutAndLongKeysRefused) {
  const std::string filler(1 << 20, 'x');
  const std::vector<std::string> many(kMaxListItems, "relay:7");
  EXPECT_EQ(received_as(Pulse{.trouble = filler}).trouble.size(), 16 << 10);
  EXPECT_EQ(received_as(Refusal{.reason = filler}).reason.size(), 16 << 10);
  EXPECT_EQ(received_as(Hello{.avoid = many}).avoid.size(), 256);
  EXPECT_EQ(received_as(Redirect{many}).addresses.size(), 256);
  EXPECT_THROW(received_as(Hello{.avoid = {filler}}), Error);
  EXPECT_THROW(received_as(ListChanges{.fleet = {.primaries = {filler}}}), Error);
  EXPECT_THROW(received_as(RepairRequest{.damage = {.range = {filler, ""}}}), Error);
}

TEST_F(Fleet, OnlyASignedLineageIsKeptAndOnlyOnce) {
  load(100);
  const Position position = first.node->replica().newest()->position;
  const auto copy = [&] { return std::make_shared<const Lineage>(*position.lineage); };
  SignedLineages lineages{KeyRing(key->public_key())};
  const LineagePtr kept = lineages.share(position.header, copy());
  EXPECT_EQ(lineages.share(position.header, copy()), kept);

  const auto invented = std::make_shared<const Lineage>(kept->with_run(7, position.version(), 0));
  SignedHeader header = position.header;
  EXPECT_THROW(lineages.share(header, invented), Error);
  header.lineage_hash = invented->hash();
  EXPECT_THROW(lineages.share(header, invented), Error);
}

}  // namespace
}  // namespace tidemark::fleet_test
