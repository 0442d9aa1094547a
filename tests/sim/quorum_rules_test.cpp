// The pure rules of group/quorum.h.
#include <gtest/gtest.h>

#include "group/codec.h"
#include "group/quorum.h"

namespace tidemark::group {
namespace {

constexpr RunId kConfirmedRun = 1;
constexpr RunId kLaterRun = 2;

// A letter for each seat: confirmed, pending or away. A capital one was passed over.
Config seats(std::string_view letters) {
  Config config;
  for (const char letter : letters) {
    const MemberId id = config.members.size();
    const auto seat =
        static_cast<Seat>(std::string_view("apc").find(static_cast<char>(std::tolower(letter))));
    config.members.push_back(
        {{id, std::to_string(id), std::to_string(id)}, seat, kConfirmedRun, std::isupper(letter) != 0});
  }
  return config;
}

std::string letters_of(const std::optional<Config>& config) {
  std::string letters;
  for (const Member& member : config.value_or(Config()).members)
    letters += (member.passed_over ? "APC" : "apc")[static_cast<size_t>(member.seat)];
  return letters;
}

// The run that the config names, or one that has restarted, has a copy or is empty.
Process process(MemberId id, char letter) {
  const std::map<char, Memory> memories{
      {'n', Memory::kWhole}, {'r', Memory::kWhole}, {'c', Memory::kPartial}, {'e', Memory::kNone}};
  return {{id, std::to_string(id), std::to_string(id)},
          letter == 'n' ? kConfirmedRun : kLaterRun,
          memories.at(letter)};
}

// The seats with which the first opens its term. A dash is one that does not vote.
std::string elect(std::string_view config, std::string_view runs, Bid bid = {Mandate::kQuorum}) {
  Voters voters;
  for (MemberId id = 0; id < runs.size(); ++id) {
    if (runs[id] != '-') voters[id] = process(id, runs[id]);
  }
  const auto victory = judge_votes(seats(config), voters.at(0), bid, voters, voters);
  return victory ? letters_of(victory->opening) + (victory->alone ? " alone" : "") : "loses";
}

constexpr Bid kTakeover{Mandate::kQuorum, true};
constexpr Bid kForce{Mandate::kForce, true};

TEST(QuorumRules, AMajorityCountsOnlyConfirmedRuns) {
  EXPECT_EQ(elect("ccc", "nn-"), "ccc");
  EXPECT_EQ(elect("ccc", "nr-"), "loses");
  EXPECT_EQ(elect("cpc", "nn-"), "loses");
  EXPECT_EQ(elect("cac", "nn-"), "loses");
  EXPECT_EQ(elect("cccc", "nn--"), "loses");
  EXPECT_EQ(elect("cccaa", "nn---"), "loses");
}

TEST(QuorumRules, AnElectedRunOfAPairMayLeaveAFullPartner) {
  constexpr Bid kBesideAFullOne{Mandate::kQuorum, true, true};
  EXPECT_EQ(elect("cc", "rr", kBesideAFullOne), "cP alone");
  EXPECT_EQ(elect("cc", "r-", kBesideAFullOne), "cP alone");
  EXPECT_EQ(elect("cc", "r-", {Mandate::kQuorum, false, true}), "loses");
  EXPECT_EQ(elect("cc", "cr", kBesideAFullOne), "cc");
  EXPECT_EQ(elect("Pc", "rr", kBesideAFullOne), "Pc");
  EXPECT_EQ(elect("cca", "rr-", kBesideAFullOne), "cca");
  EXPECT_EQ(elect("cc", "rr", kTakeover), "cc");
}

TEST(QuorumRules, AFullHouseTakesAnyRunsOfItsOwnDirectories) {
  EXPECT_EQ(elect("cpc", "rrc"), "cpc");
  EXPECT_EQ(elect("cca", "rr-"), "cca");
  EXPECT_EQ(elect("cPP", "nee"), "cPP");
  EXPECT_EQ(elect("cc", "n-e"), "loses");
  EXPECT_EQ(elect("cca", "n--e"), "loses");
}

TEST(QuorumRules, NoGroupHasOneSeat) {
  for (const Bid bid : {Bid(), kTakeover, kForce}) EXPECT_EQ(elect("c", "n", bid), "loses");
  EXPECT_FALSE(step_to_remove(seats("cc"), 1));
  EXPECT_FALSE(step_to_remove(seats("cP"), 1));
}

TEST(QuorumRules, ASeatChangesItsDirectoryOnlyWhileAwayOrUnderOneThatIsAlone) {
  Process stranger = process(1, 'c');
  stranger.id = 9;
  EXPECT_FALSE(step_to_confirm(seats("cac"), stranger));
  for (const auto* config : {"ccc", "cpc", "cc", "cP"})
    EXPECT_FALSE(step_to_replace(seats(config), stranger, false));
  EXPECT_EQ(letters_of(step_to_replace(seats("cac"), stranger, false)), "cpc");
  EXPECT_TRUE(step_to_replace(seats("cP"), stranger, true).value_or(Config()).has(9));
}

TEST(QuorumRules, WithNoMandateOnlyAFullHouseElects) {
  EXPECT_EQ(elect("ccc", "nn-", {}), "loses");
  EXPECT_EQ(elect("cca", "nn-", {}), "cca");
}

TEST(QuorumRules, OneOfTwoGoesOnAloneIfItsRunIsConfirmed) {
  EXPECT_EQ(elect("cc", "n-", kTakeover), "cP alone");
  EXPECT_EQ(elect("cca", "n--", kTakeover), "loses");
  EXPECT_EQ(elect("cca", "n-n", kTakeover), "loses");
  EXPECT_EQ(elect("cc", "r-", kTakeover), "loses");
  EXPECT_EQ(elect("pc", "n-", kTakeover), "loses");
  EXPECT_EQ(elect("ccp", "n--", kTakeover), "loses");
}

TEST(QuorumRules, ForceTrustsNoDiskThatIsKnownToLackCommits) {
  EXPECT_EQ(elect("pc", "r-", kForce), "cP alone");
  EXPECT_EQ(elect("cPP", "r--", kForce), "cPP alone");
  EXPECT_EQ(elect("ppc", "rr-", kForce), "ccc");
  EXPECT_EQ(elect("Pc", "r-", kForce), "loses");
  EXPECT_EQ(elect("cc", "c-", kForce), "loses");
  EXPECT_EQ(elect("ccc", "r--", kForce), "loses");
  EXPECT_EQ(elect("ccc", "rc-", kForce), "loses");
  EXPECT_EQ(elect("cca", "r--", kForce), "loses");
  EXPECT_EQ(elect("cca", "r-r", kForce), "ccc");
  EXPECT_EQ(elect("ccA", "r-r", kForce), "loses");
}

TEST(QuorumRules, EveryChangeLeadsThroughPending) {
  EXPECT_EQ(letters_of(step_to_confirm(seats("ccc"), process(2, 'n'))), "");
  EXPECT_EQ(letters_of(step_to_confirm(seats("ccc"), process(2, 'r'))), "ccp");
  EXPECT_EQ(letters_of(step_to_confirm(seats("ccA"), process(2, 'n'))), "ccP");
  EXPECT_EQ(letters_of(step_to_confirm(seats("cc"), process(2, 'n'))), "ccp");
  EXPECT_EQ(letters_of(step_to_confirm(seats("ccP"), process(2, 'r'))), "ccP");
  EXPECT_EQ(letters_of(step_to_confirm(seats("ccP"), process(2, 'n'))), "ccc");
  EXPECT_EQ(letters_of(step_to_mark_away(seats("ccc"), 2)), "ccp");
  EXPECT_EQ(letters_of(step_to_mark_away(seats("ccp"), 2)), "cca");
  EXPECT_EQ(letters_of(step_to_remove(seats("ccc"), 2)), "ccP");
  EXPECT_EQ(letters_of(step_to_remove(seats("ccP"), 2)), "cc");
}

TEST(QuorumRules, MostSeatsStayPresent) {
  EXPECT_FALSE(step_to_mark_away(seats("cc"), 1));
  EXPECT_FALSE(step_to_mark_away(seats("cca"), 1));
  EXPECT_FALSE(step_to_mark_away(seats("ccca"), 1));
  EXPECT_FALSE(step_to_remove(seats("cca"), 1));
}

TEST(QuorumRules, AnEarlierReleasesConfigConfirmsNoRun) {
  const std::string saved = encoded(std::vector<Contact>{process(0, 'n'), process(1, 'n')}) +
                            encoded(std::vector<MemberId>{7}) + encoded(std::vector<std::string>{"lost"});
  const auto config = decoded<Config>(encoded(decoded<Config>(saved)));
  EXPECT_EQ(letters_of(config), "cc");
  EXPECT_FALSE(counts(config.members.back(), process(1, 'n')));
  EXPECT_TRUE(config.has_removed(7));
  EXPECT_EQ(config.revoked, std::vector<std::string>{"lost"});
}

TEST(Config, KeepsAForgottenFollowerUntilEverySeatHasThatList) {
  Config config = seats("ccc");
  config.note_forgetting({.follower = 7, .edition = 100}, 0);
  config.note_restore_id("1", 55);
  config.note_forgetting({.follower = 8, .edition = 200}, 99);
  EXPECT_EQ(config.forgettings().size(), 2);
  config.note_forgetting({.follower = 9, .edition = 300}, 100);
  const auto saved = decoded<Config>(encoded(config));
  ASSERT_EQ(saved.forgettings().size(), 2);
  EXPECT_EQ(saved.forgettings().front().follower, 8);
  EXPECT_EQ(saved.forgettings().back().edition, 300);
  EXPECT_EQ(saved.restore_id_of("1"), 55);
}

}  // namespace
}  // namespace tidemark::group
