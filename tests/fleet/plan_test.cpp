// The planner's rules, a row for each. Every row begins with a follower at version 1000 of a source at 2000.
#include <gtest/gtest.h>

#include "fleet/plan/supply.h"
#include "transfer/base_range.h"

namespace tidemark {
namespace {

using namespace std::chrono_literals;
using enum Plan::Action;

// A version a second.
Position position_at(Version version) {
  static const auto lineage = std::make_shared<const Lineage>(Lineage().with_run(7, 0, 0));
  return {{.point = lineage->point_at(version), .commit_time_ms = 1000 * version, .most_pages = 10'000'000},
          lineage};
}

SealedPtr sealed_at(Version version) { return std::make_shared<const Sealed>(nullptr, position_at(version)); }

template <class T>
auto always(T value) {
  return [value](const auto&...) { return value; };
}

auto answer(uint64_t body_id) { return std::make_shared<const CopyAnswer>(body_id); }

Floors built_until(const char* key, Version floor) {
  Floors floors(floor);
  floors.set({"", key}, 1900);
  return floors;
}

struct Facts {
  void step(size_t bytes = 100) {
    next = {follower.position->point(), position_at(1001), std::make_shared<const std::string>(bytes, 'x')};
    catalog.steps.next = &next;
    catalog.steps.recent = true;
  }
  // They make 8,000 pages.
  void old_steps(uint64_t delta_pages, Duration age = 10s) {
    step();
    catalog.steps.recent = false;
    backlog = {.age = age, .bytes = 1'000'000, .pages = 8000};
    catalog.steps.backlog = [this] { return backlog; };
    catalog.delta_pages = always(delta_pages);
  }
  void weighed(uint64_t delta_bytes, uint64_t delta_pages) {
    old_steps(delta_pages);
    follower.link.lately = 0;
    follower.weights = {1000, 2000, backlog, DeltaSize{.pages = delta_pages, .bytes = delta_bytes}};
  }
  void cold() {
    follower.cache_bytes = 1;
    catalog.data_outgrows = always(true);
  }
  Transfer& store(Version floor, Version target) {
    Transfer& body = stored.emplace_back(Transfer{stored.size() + 1, position_at(target), Floors(floor)});
    catalog.bodies.push_back({&body});
    return body;
  }
  void takes_blind_deltas() {
    follower.takes_patches = follower.knows_blind_deltas = true;
    catalog.packing = Packing::kColumns;
  }
  void store_blind(BaseRange bases, Version target) {
    store(bases.first, target).last_base = bases.last;
    stored.back().packing = Packing::kColumns;
    catalog.bodies.back().shareable = false;
  }
  void relay() {
    catalog.on_primary = false;
    catalog.copies = {.linked = true, .has_blind_deltas = true, .cut_off = false, .last_fed = catalog.now};
  }
  void ask() {
    opening.want = {follower.position, Floors(1000)};
    follower.opening = &opening;
    follower.asked = catalog.now;
  }
  void ask_with_part(Version target, uint64_t chunks = 10) {
    ask();
    const Offer offer{position_at(target), follower.position->point(), 99};
    opening.want.partial = {offer, chunks, Floors(1000)};
    opening.rest = {offer, chunks};
  }
  void ask_with_part_of_a_snapshot() {
    ask_with_part(1900);
    opening.rest->offer.base = {};
  }
  void rest_arrives(Version floor) {
    ask_with_part(1900);
    relay();
    cold();
    follower.settled.resumed_body.answer = answer(kNoBodyId);
    follower.settled.next_body.answer = answer(store(floor, 2000).id);
  }
  void busy(unsigned bodies) {
    catalog.has_a_turn = always(false);
    catalog.encoding = always(bodies);
  }
  void large() { catalog.delta_pages = always(1'000'000); }
  void waiting(std::initializer_list<Version> floors, Duration since) {
    large();
    for (const Version floor : floors) gathering.note_waiting({.floors = Floors(floor)}, catalog.now - since);
  }
  // It has read 100 chunks of body 99, up to "m".
  void ask_with_half_a_body() {
    ask_with_part(1900, 100);
    opening.want.partial->floors = built_until("m", 1000);
  }
  void store_rest(uint64_t chunks, const char* key, Version floor) {
    store(floor, 2000).rest_of = {99, chunks};
    stored.back().floors = built_until(key, floor);
    catalog.bodies.back().shareable = false;
  }
  void empty() { follower.position.reset(); }
  void ask_damaged() {
    ask();
    opening.want.floors.set({"a", "b"}, 0);
  }

  FleetTuning tuning{.workers = 6};
  Gathering gathering;
  LiveStep next;
  Backlog backlog;
  Opening opening;
  std::deque<Transfer> stored;
  FollowerState follower{.position = position_at(1000), .link = {.lately = 6e6}};
  Catalog catalog{.tuning = tuning,
                  .now = Instant(1h),
                  .on_primary = true,
                  .newest = sealed_at(2000),
                  .steps = {.head = sealed_at(2000), .stuck = always(false), .backlog = always(std::nullopt)},
                  .gathering = &gathering,
                  .resumable = always(std::nullopt),
                  .encoding = always(0U),
                  .has_a_turn = always(true),
                  .data_outgrows = always(false),
                  .delta_pages = always(100'000),
                  .knows_floor = always(true),
                  .floor_adds_at_most = always(true),
                  .worth_comparing = always(false),
                  .has_edits_for = always(false),
                  .has_patches = always(true),
                  .step_around = std::identity(),
                  .patches_start = always(1),
                  .bases_alike = [](Version, BaseRange cell) { return cell; },
                  .allows = always(true),
                  .is_redefined = always(false)};
};

struct Row {
  const char* name;
  Plan::Action action;
  std::string_view reason;
  void (*given)(Facts&);
  bool (*then)(const Plan&) = nullptr;
};

void check(
    std::initializer_list<Row> rows,
    Plan (*make)(const Facts&) = [](const Facts& f) { return plan(f.follower, f.catalog); }) {
  for (const Row& row : rows) {
    SCOPED_TRACE(row.name);
    Facts facts;
    row.given(facts);
    const Plan made = make(facts);
    EXPECT_EQ(made.action, row.action);
    EXPECT_EQ(made.reason, row.reason);
    EXPECT_TRUE(made.action != row.action || row.then == nullptr || row.then(made));
  }
}

template <Version Floor>
bool from_floor(const Plan& plan) {
  return plan.encoded->floors == Floors(Floor);
}

template <Version First, Version Last>
bool for_bases(const Plan& plan) {
  return from_floor<First>(plan) && plan.encoded->last_base == Last;
}

// clang-format off
TEST(Plan, Waits) {
  check({
    {"level", kNothingNewer, "up_to_date", [](Facts& f) { f.follower.position = position_at(2000); }},
    {"ahead", kNothingNewer, "up_to_date", [](Facts& f) { f.follower.position = position_at(2001); }},
    {"before its turn", kWait, "pace", [](Facts& f) { f.step(); f.follower.has_its_turn = false; }},
    {"a pace holds back none that loads", kSendStep, "recent_steps",
     [](Facts& f) { f.step(); f.follower.has_its_turn = false; f.follower.loading = true; }},
    {"for patches", kWait, "awaiting_patches", [](Facts& f) { f.step(); f.follower.awaits_patches = true; }},
    {"a body would go stale", kWait, "follower_busy", [](Facts& f) { f.follower.keeps_up = false; }},
    {"a late one composes steps", kSendStep, "recent_steps",
     [](Facts& f) { f.step(); f.follower.keeps_up = false; }},
    {"unless it reads its disk", kWait, "follower_busy",
     [](Facts& f) { f.step(); f.cold(); f.follower.keeps_up = false; }},
    {"which it does not for blind ones", kSendStep, "recent_steps",
     [](Facts& f) { f.step(); f.cold(); f.follower.keeps_up = false; f.follower.blind = true; }},
    {"of which it has enough", kWait, "follower_busy",
     [](Facts& f) { f.step(); f.cold(); f.follower.keeps_up = false;
                    f.follower.blind = f.follower.has_enough_steps = true; }},
    {"its slice is redefined", kWait, "awaiting_signature",
     [](Facts& f) { f.catalog.is_redefined = always(true); }},
  });
}

TEST(Plan, StepsOrADelta) {
  check({
    {"recent", kSendStep, "recent_steps", [](Facts& f) { f.step(); },
     [](const Plan& p) { return !p.settled.steps.old; }},
    {"none", kEncode, "no_steps", [](Facts&) {}, from_floor<1000>},
    {"not for its token", kEncode, "no_steps", [](Facts& f) { f.step(); f.catalog.allows = always(false); }},
    {"eight times the pages", kSendStep, "steps_cost_less", [](Facts& f) { f.old_steps(1000); },
     [](const Plan& p) { return p.settled.steps.old && p.settled.steps.until == Instant(1h + 1s); }},
    {"over eight times", kWeighSteps, "weighing", [](Facts& f) { f.old_steps(999); }},
    {"over twice, from disk", kWeighSteps, "weighing", [](Facts& f) { f.old_steps(3999); f.cold(); }},
    {"too many for the link", kWeighSteps, "weighing",
     [](Facts& f) { f.old_steps(1000); f.follower.link.lately = 100e3; }},
    {"weighed only once", kWait, "weighing", [](Facts& f) { f.old_steps(999); f.follower.finding_out = true; }},
    {"settled", kSendStep, "steps_cost_less",
     [](Facts& f) { f.old_steps(1); f.follower.settled.steps.until = f.catalog.now + 1ms; }},
    {"a far larger delta", kSendStep, "steps_cost_less", [](Facts& f) { f.weighed(1'300'000, 10); }},
    {"one within the doubt", kEncode, "delta_costs_less", [](Facts& f) { f.weighed(1'100'000, 10); }},
    {"a larger one, of far fewer pages", kEncode, "delta_costs_less",
     [](Facts& f) { f.weighed(1'300'000, 10); f.follower.weights->steps.pages = 80'000; }},
    {"a pace counts only bytes", kSendStep, "steps_cost_less",
     [](Facts& f) { f.weighed(900'000, 10); f.follower.pace = 5s; },
     [](const Plan& p) { return p.settled.steps.to == 2000; }},
    {"and takes a smaller delta", kEncode, "delta_costs_less",
     [](Facts& f) { f.weighed(800'000, 10); f.follower.pace = 5s; }},
    {"a stuck relay", kSendStep, "source_has_only_steps",
     [](Facts& f) { f.old_steps(1); f.catalog.steps.stuck = always(true); }},
    {"blind, and not long", kSendStep, "blind_steps", [](Facts& f) { f.old_steps(1); f.follower.blind = true; }},
    {"blind, and long", kSendStep, "blind_steps", [](Facts& f) { f.old_steps(667, 30s); f.follower.blind = true; }},
    {"blind, and over twelve times the pages", kWeighSteps, "weighing",
     [](Facts& f) { f.old_steps(666, 30s); f.follower.blind = true; }},
    {"in a file", kLoadSteps, "steps_cost_less",
     [](Facts& f) { f.old_steps(1000); f.catalog.steps.next = nullptr; f.catalog.steps.filed = true; }},
    {"in one that cannot be read", kEncode, "no_steps",
     [](Facts& f) { f.old_steps(1000); f.catalog.steps.next = nullptr; }},
    {"a gap", kSendStored, "gap_in_steps",
     [](Facts& f) { f.old_steps(1000); f.catalog.steps.next = nullptr; f.store(900, 1010); f.store(1000, 1010); },
     [](const Plan& p) { return p.stored == 1; }},
  });
}

TEST(Plan, ABlindDelta) {
  check({
    {"alone", kEncode, "blind_delta", [](Facts& f) { f.takes_blind_deltas(); }, for_bases<1000, 1000>},
    {"with others of its age", kEncode, "blind_delta",
     [](Facts& f) { f.takes_blind_deltas(); f.store_blind({1200, 1200}, 2000); }, for_bases<896, 1023>},
    {"as far as the patches allow", kEncode, "blind_delta",
     [](Facts& f) { f.takes_blind_deltas(); f.store_blind({1200, 1200}, 2000);
                    f.catalog.bases_alike = always(BaseRange{890, 1023}); },
     for_bases<890, 1023>},
    {"with others far younger", kEncode, "blind_delta",
     [](Facts& f) { f.takes_blind_deltas(); f.store_blind({1600, 1600}, 2000); }, for_bases<1000, 1000>},
    {"shared", kSendStored, "blind_delta", [](Facts& f) { f.takes_blind_deltas(); f.store_blind({896, 1023}, 1700); }},
    {"stale", kEncode, "blind_delta", [](Facts& f) { f.takes_blind_deltas(); f.store_blind({896, 1023}, 1600); }},
    {"for earlier bases", kEncode, "blind_delta", [](Facts& f) { f.takes_blind_deltas(); f.store_blind({896, 999}, 2000); }},
    {"within a step", kEncode, "blind_delta",
     [](Facts& f) { f.takes_blind_deltas(); f.store_blind({896, 1023}, 2000); f.catalog.step_around = always(999);
                    f.catalog.bases_alike = always(BaseRange{1000, 1000}); },
     for_bases<1000, 1000>},
    {"in its turn", kAwaitTurn, "awaiting_encoder",
     [](Facts& f) { f.takes_blind_deltas(); f.catalog.has_a_turn = always(false); }},
    {"behind a body", kEncode, "blind_delta",
     [](Facts& f) { f.takes_blind_deltas(); f.cold(); f.follower.keeps_up = false; }},
    {"but not behind two", kWait, "follower_busy", [](Facts& f) { f.takes_blind_deltas(); f.follower.in_two_bodies = true; }},
    {"a relay asks for it", kAwaitCopy, "awaiting_copy", [](Facts& f) { f.takes_blind_deltas(); f.relay(); },
     [](const Plan& p) { return p.copy->blind; }},
    {"but not of the release before", kEncode, "no_steps",
     [](Facts& f) { f.takes_blind_deltas(); f.relay(); f.catalog.copies.has_blind_deltas = false; }},
    {"nor again after a refusal", kEncode, "no_steps",
     [](Facts& f) { f.takes_blind_deltas(); f.relay(); f.follower.settled.blind_delta.answer = answer(kNoBodyId); },
     [](const Plan& p) { return p.settled.no_blind_delta_until > Instant(1h); }},
    {"a quarter more pages changed before the kept ones", kEncode, "blind_delta",
     [](Facts& f) { f.takes_blind_deltas(); f.catalog.patches_start = always(1010);
                    f.catalog.delta_pages = [](auto&, Version floor) { return floor == 1000 ? 125 : 100; }; }},
    {"with more, most have no patch", kEncode, "no_steps",
     [](Facts& f) { f.takes_blind_deltas(); f.catalog.patches_start = always(1010);
                    f.catalog.delta_pages = [](auto&, Version floor) { return floor == 1000 ? 126 : 100; }; }},
    {"no patches are kept", kEncode, "no_steps", [](Facts& f) { f.takes_blind_deltas(); f.catalog.has_patches = always(false); }},
    {"a few seconds late", kSendStep, "blind_steps",
     [](Facts& f) { f.takes_blind_deltas(); f.old_steps(1); f.follower.blind = true;
                    f.catalog.steps.head = sealed_at(1008); }},
    {"it is of the release before", kEncode, "no_steps",
     [](Facts& f) { f.follower.takes_patches = true; f.store_blind({1000, 1000}, 2000); }},
    {"and has gone back to it", kEncode, "rest_of_body",
     [](Facts& f) { f.ask_with_part(1900); f.store_blind({1000, 1000}, 1900); f.catalog.resumable = always(0); }},
    {"it has damage", kEncode, "repair", [](Facts& f) { f.takes_blind_deltas(); f.ask_damaged(); }},
  });
}

TEST(Plan, AStepGoesInPiecesIfItsLossWouldMatter) {
  check({
    {"a wide link", kSendStep, "recent_steps", [](Facts& f) { f.step(1 << 20); }},
    {"over a second of the cap", kSendStepInPieces, "recent_steps",
     [](Facts& f) { f.step(1001); f.follower.link.cap = 1000; }},
    {"a narrow link", kSendStepInPieces, "recent_steps",
     [](Facts& f) { f.step(70'000); f.follower.link = {.narrow = true}; }},
    {"to a relay, which passes it on", kSendStep, "recent_steps",
     [](Facts& f) { f.step(70'000); f.follower.link = {.narrow = true}; f.follower.has_followers = true; }},
    {"a short contact", kSendStepInPieces, "recent_steps",
     [](Facts& f) { f.step(9000); f.follower.link = {.narrow = true}; f.follower.short_contact = true; }},
  });
}

TEST(Plan, TheFirstTransferFitsWhatTheFollowerHas) {
  check({
    {"nothing special", kFollow, "up_to_date", [](Facts& f) { f.ask(); }},
    {"empty", kEncode, "no_common_version", [](Facts& f) { f.follower.position.reset(); },
     [](const Plan& p) { return from_floor<0>(p) && p.start->offer.base.none(); }},
    {"damaged", kEncode, "repair", [](Facts& f) { f.ask_damaged(); f.store(1000, 2000); },
     [](const Plan& p) { return p.start->repair && p.encoded->floors.at("a") == 0; }},
    {"damaged, below a stuck relay", kFollow, "up_to_date",
     [](Facts& f) { f.ask_damaged(); f.step(); f.catalog.steps.stuck = always(true); f.catalog.now += 2s; }},
    {"after a bad body", kEncode, "last_body_failed",
     [](Facts& f) { f.ask(); f.opening.fresh = true; f.store(1000, 2000); }},
    {"its body is here", kSendStored, "resumed",
     [](Facts& f) { f.ask_with_part(1900); f.store(1000, 1900); f.catalog.resumable = always(0); },
     [](const Plan& p) { return p.start->first_chunk == 10; }},
    {"a snapshot may be above", kAwaitCopy, "awaiting_copy", [](Facts& f) { f.ask_with_part_of_a_snapshot(); f.relay(); },
     [](const Plan& p) { return p.copy->resumed && p.copy->chunk == 10; }},
    {"and a blind delta", kAwaitCopy, "awaiting_copy",
     [](Facts& f) { f.ask_with_part(1900); f.relay(); f.takes_blind_deltas(); }},
    {"but no other", kEncode, "rest_of_body", [](Facts& f) { f.ask_with_part(1900); f.relay(); }},
    {"unless this relay reads its disk", kAwaitCopy, "awaiting_copy",
     [](Facts& f) { f.ask_with_part(1900); f.relay(); f.cold(); }, [](const Plan& p) { return p.copy->resumed.has_value(); }},
    {"which then asks for the rest", kAwaitCopy, "awaiting_copy",
     [](Facts& f) { f.ask_with_part(1900); f.relay(); f.cold(); f.follower.settled.resumed_body.answer = answer(kNoBodyId); },
     [](const Plan& p) { return p.copy->rest->offer.body_id == 99; }},
    {"and sends it", kSendStored, "rest_of_body", [](Facts& f) { f.rest_arrives(1000); }},
    {"if it has all that the follower lacks", kEncode, "rest_of_body", [](Facts& f) { f.rest_arrives(1001); }},
    {"it is gone", kEncode, "rest_of_body", [](Facts& f) { f.ask_with_part(1900); },
     [](const Plan& p) { return p.start->offer.builds_on_partial; }},
    {"and no other will do", kGiveUp, "awaiting_request",
     [](Facts& f) { f.ask_with_part(1900); f.opening.rest->or_nothing = true; }},
    {"its target is ahead", kWait, "source_behind", [](Facts& f) { f.ask_with_part(2100); }},
    {"and may never come", kFollow, "up_to_date",
     [](Facts& f) { f.ask_with_part(2100); f.opening.cut_off_for = 7s; }},
    {"a larger part waits longer", kWait, "source_behind",
     [](Facts& f) { f.ask_with_part(2100, 100); f.opening.cut_off_for = 7s; }},
    {"its slices are signed on the way", kEncode, "no_steps",
     [](Facts& f) { f.follower.signed_version = sealed_at(1990); f.store(1000, 2000); },
     [](const Plan& p) { return p.need->head->position.version() == 1990; }},
  });
}

TEST(Plan, WhereABodyComesFrom) {
  using enum KnownValues::Stage;
  check({
    {"a fifth more", kSendStored, "no_steps", [](Facts& f) { f.store(801, 2000); }},
    {"over a fifth", kEncode, "no_steps", [](Facts& f) { f.store(799, 2000); }},
    {"over a fifth by bytes", kEncode, "no_steps",
     [](Facts& f) { f.store(990, 2000); f.catalog.floor_adds_at_most = [](auto&, Version floor, double) {
                      return floor == 1000; }; }},
    {"a later floor", kEncode, "no_steps", [](Facts& f) { f.store(1001, 2000); }},
    {"stale", kEncode, "no_steps", [](Facts& f) { f.store(1000, 1900); }},
    {"partly gone", kEncode, "no_steps", [](Facts& f) { f.store(1000, 2000); f.catalog.bodies[0].joinable = false; }},
    {"the cheapest", kSendStored, "no_steps", [](Facts& f) { f.store(900, 2000); f.store(950, 2000); f.store(850, 2000); },
     [](const Plan& p) { return p.stored == 1; }},
    {"one that the relay is receiving", kSendStored, "passed_on",
     [](Facts& f) { f.follower.position = position_at(2000); f.store(2000, 3000); }},
    {"an earlier floor must be surveyed", kAwaitSurveys, "weighing",
     [](Facts& f) { f.store(900, 2000);
                    f.catalog.knows_floor = always(false); f.catalog.floor_adds_at_most = always(false); },
     [](const Plan& p) { return p.surveys == std::vector<Version>{900}; }},
    {"every turn is taken", kAwaitTurn, "awaiting_encoder", [](Facts& f) { f.catalog.has_a_turn = always(false); }},
    {"a relay that reads its disk asks for a delta", kAwaitCopy, "awaiting_copy", [](Facts& f) { f.relay(); f.cold(); }},
    {"and says whether it could make it", kAwaitCopy, "awaiting_copy",
     [](Facts& f) { f.relay(); f.cold(); f.catalog.encoding = always(1U); },
     [](const Plan& p) { return !p.copy->from_an_idle_relay; }},
    {"with no survey of its own", kAwaitCopy, "awaiting_copy",
     [](Facts& f) { f.relay(); f.cold(); f.store(900, 2000);
                    f.catalog.knows_floor = always(false); f.catalog.floor_adds_at_most = always(false); }},
    {"takes what comes", kSendStored, "no_steps",
     [](Facts& f) { f.relay(); f.cold(); f.follower.settled.next_body.answer = answer(f.store(100, 2000).id); }},
    {"if that serves", kEncode, "no_steps",
     [](Facts& f) { f.relay(); f.cold(); f.follower.settled.next_body.answer = answer(f.store(1001, 2000).id); }},
    {"and makes it if nothing does", kEncode, "no_steps",
     [](Facts& f) { f.relay(); f.cold(); f.follower.settled.next_body.answer = answer(kNoBodyId); }},
    {"any other relay makes a delta itself", kEncode, "no_steps", [](Facts& f) { f.relay(); }, from_floor<1000>},
    {"and asks for a snapshot", kAwaitCopy, "awaiting_copy", [](Facts& f) { f.empty(); f.relay(); }},
    {"but not a relay on a ship", kEncode, "no_common_version",
     [](Facts& f) { f.empty(); f.relay(); f.catalog.copies.round_trip_ms = 600; }},
    {"nor one that was turned down", kEncode, "no_common_version",
     [](Facts& f) { f.empty(); f.relay(); f.follower.settled.next_body.answer = answer(kNoBodyId); }},
    {"one that has just lost its source", kAwaitCopy, "awaiting_copy",
     [](Facts& f) { f.empty(); f.relay(); f.catalog.copies.linked = false; f.catalog.now += 4s; }},
    {"or did so long ago", kEncode, "no_common_version",
     [](Facts& f) { f.empty(); f.relay(); f.catalog.copies.linked = false; f.catalog.now += 5s; }},
    {"large values", kAskForPrints, "comparing_values",
     [](Facts& f) { f.follower.values.stage = kUnasked; f.catalog.worth_comparing = always(true); }},
    {"that others could not patch", kSendStored, "no_steps",
     [](Facts& f) { f.follower.values.stage = kAsking; f.store(1000, 2000); f.catalog.bodies[0].unpatchable = Unpatchable::kLargeValues; }},
    {"that can be patched", kEncode, "no_steps",
     [](Facts& f) { f.follower.values = {kAnswered, always(std::nullopt)}; f.store(1000, 2000); },
     [](const Plan& p) { return p.encoded->own; }},
  });
}

TEST(Plan, ALargeBodyWaitsForOthersThatMayShareIt) {
  check({
    {"a small one does not", kEncode, "no_steps", [](Facts& f) { f.catalog.delta_pages = always(399'999); }},
    {"nor a snapshot", kEncode, "no_common_version", [](Facts& f) { f.large(); f.empty(); }},
    {"the first", kAwaitTurn, "awaiting_encoder", [](Facts& f) { f.large(); }, [](const Plan& p) { return p.gathers; }},
    {"for a moment", kAwaitTurn, "awaiting_encoder", [](Facts& f) { f.waiting({1000}, 599ms); }},
    {"the earliest base then goes", kEncode, "no_steps", [](Facts& f) { f.waiting({1000, 1100}, 600ms); }},
    {"before the others", kAwaitTurn, "awaiting_encoder", [](Facts& f) { f.waiting({900, 1000}, 600ms); }},
    {"unless it is held up", kEncode, "no_steps", [](Facts& f) { f.waiting({900, 1000}, 1800ms); }},
    {"a stored one goes at once", kSendStored, "no_steps", [](Facts& f) { f.large(); f.store(1000, 2000); }},
    {"a rest waits too", kAwaitTurn, "awaiting_encoder", [](Facts& f) { f.large(); f.ask_with_half_a_body(); }},
    {"a direct follower takes a wide one", kSendStored, "no_steps",
     [](Facts& f) { f.cold(); f.busy(4); f.store(100, 2000); }},
    {"only if it reads its disk", kAwaitTurn, "awaiting_encoder", [](Facts& f) { f.busy(4); f.store(100, 2000); }},
    {"and its link is not narrow", kAwaitTurn, "awaiting_encoder",
     [](Facts& f) { f.cold(); f.busy(4); f.store(100, 2000); f.follower.link.narrow = true; }},
  });
}

TEST(Plan, ThoseThatSharedABodyShareItsRest) {
  check({
    {"it has the broken body's floor", kEncode, "rest_of_body",
     [](Facts& f) { f.ask_with_half_a_body(); f.store(400, 1900).id = 99; },
     [](const Plan& p) { return p.encoded->floors == built_until("m", 400) && p.encoded->rest_of.chunks == 100; }},
    {"and a relay asks for that", kAwaitCopy, "awaiting_copy",
     [](Facts& f) { f.ask_with_half_a_body(); f.store(400, 1900).id = 99; f.relay(); f.cold();
                    f.follower.settled.resumed_body.answer = answer(kNoBodyId); },
     [](const Plan& p) { return p.copy->rest->floors == built_until("m", 400); }},
    {"unless the follower has lost pages since", kEncode, "rest_of_body",
     [](Facts& f) { f.ask_with_half_a_body(); f.store(400, 1900).id = 99; f.opening.want.partial->floors.set({"x", "y"}, 0); },
     [](const Plan& p) { return p.encoded->floors.at("x") == 0; }},
    {"from a little earlier", kSendStored, "rest_of_body",
     [](Facts& f) { f.ask_with_half_a_body(); f.store_rest(81, "k", 400); },
     [](const Plan& p) { return p.start->offer.builds_on_partial; }},
    {"not over a fifth", kEncode, "rest_of_body", [](Facts& f) { f.ask_with_half_a_body(); f.store_rest(79, "k", 400); }},
    {"nor from later", kEncode, "rest_of_body", [](Facts& f) { f.ask_with_half_a_body(); f.store_rest(101, "n", 400); }},
    {"nor for later bases", kEncode, "rest_of_body", [](Facts& f) { f.ask_with_half_a_body(); f.store_rest(100, "m", 1001); }},
    {"nor that of another body", kEncode, "rest_of_body",
     [](Facts& f) { f.ask_with_half_a_body(); f.store_rest(100, "m", 400); f.stored[0].rest_of.body_id = 98; }},
    {"nor after a bad one", kEncode, "rest_of_body",
     [](Facts& f) { f.ask_with_half_a_body(); f.opening.fresh = true; f.store_rest(100, "m", 400); }},
  });
}

TEST(Plan, ARelaysRequestForACopy) {
  check({
    {"stored", kSendStored, "", [](Facts& f) { f.empty(); f.store(0, 2000); }},
    {"the primary makes it", kEncode, "", [](Facts& f) { f.empty(); f.catalog.encoding = always(3U); }},
    {"beyond its turns", kEncode, "", [](Facts& f) { f.busy(7); }, from_floor<1000>},
    {"but not twice over", kGiveUp, "", [](Facts& f) { f.busy(8); }},
    {"or it is starting", kWait, "", [](Facts& f) { f.empty(); f.catalog.newest = nullptr; }},
    {"it climbs", kAwaitCopy, "", [](Facts& f) { f.empty(); f.relay(); }},
    {"an idle relay makes it", kEncode, "", [](Facts& f) { f.empty(); f.catalog.on_primary = false; }},
    {"a busy one does not", kGiveUp, "",
     [](Facts& f) { f.empty(); f.catalog.on_primary = false; f.catalog.yielding = true; }},
    {"nor any a delta", kGiveUp, "", [](Facts& f) { f.catalog.on_primary = false; }},
    {"beside two bodies, no wide one", kEncode, "",
     [](Facts& f) { f.catalog.encoding = always(2U); f.store(100, 2000); }, from_floor<1000>},
    {"unless more are waiting", kSendStored, "",
     [](Facts& f) { f.catalog.encoding = always(2U); f.waiting({1000, 1200}, 1s); f.store(400, 2000); }},
    {"a large one waits for others", kAwaitTurn, "", [](Facts& f) { f.large(); }},
    {"beside four, the narrowest", kSendStored, "",
     [](Facts& f) { f.catalog.encoding = always(4U); f.store(100, 2000); f.store(500, 2000); },
     [](const Plan& p) { return p.stored == 1; }},
    {"once it has been surveyed", kAwaitSurveys, "",
     [](Facts& f) { f.busy(4); f.store(100, 2000);
                    f.catalog.knows_floor = always(false); f.catalog.floor_adds_at_most = always(false); }},
    {"and so has any that may be narrower", kAwaitSurveys, "",
     [](Facts& f) { f.busy(4); f.store(100, 2000); f.store(500, 2000);
                    f.catalog.knows_floor = [](auto&, Version floor) { return floor == 100; };
                    f.catalog.floor_adds_at_most = [](auto&, Version floor, double) { return floor == 100; }; },
     [](const Plan& p) { return p.surveys == std::vector<Version>{500}; }},
    {"up to three times the bytes", kEncode, "",
     [](Facts& f) { f.busy(7); f.follower.position = position_at(1700); f.store(1000, 2000); }, from_floor<1700>},
  }, [](const Facts& f) { return plan_copy({.base = f.follower.position, .takes_a_wide_one = true}, {}, f.catalog); });
}

TEST(Plan, AnIdleRelaysRequest) {
  check({
    {"the primary is faster", kEncode, "", [](Facts& f) { f.waiting({1000}, 1s); },
     [](const Plan& p) { return p.favours_paid_at == Instant(1h + 100s); }},
    {"while it has saved enough", kEncode, "",
     [](Facts& f) { f.waiting({1000}, 1s); f.catalog.favours_paid_at = f.catalog.now + 100s; }},
    {"and no longer", kGiveUp, "",
     [](Facts& f) { f.waiting({1000}, 1s); f.catalog.favours_paid_at = f.catalog.now + 101s; }},
    {"never for over a fifth of the tree", kGiveUp, "",
     [](Facts& f) { f.waiting({1000}, 1s); f.catalog.delta_pages = always(2'000'001); }},
    {"nor at half speed", kGiveUp, "", [](Facts& f) { f.waiting({1000, 1100}, 1s); f.busy(6); }},
    {"a crowd is not counted", kEncode, "",
     [](Facts& f) { f.waiting({1000, 1100}, 1s); f.catalog.favours_paid_at = f.catalog.now + 1h; },
     [](const Plan& p) { return !p.favours_paid_at; }},
    {"nor a small one", kEncode, "",
     [](Facts& f) { f.catalog.delta_pages = always(1000); f.catalog.favours_paid_at = f.catalog.now + 1h; }},
    {"nor one that is stored", kSendStored, "",
     [](Facts& f) { f.large(); f.store(1000, 2000); f.catalog.favours_paid_at = f.catalog.now + 1h; }},
  }, [](const Facts& f) { return plan_copy({.base = f.follower.position, .from_an_idle_relay = true}, {}, f.catalog); });
}
// clang-format on

// The deltas of `freight` at 30 GB for 0.5 to 0.07 shifts, in MB. The ships' links carry 6.2 MB a second, and
// they need about 10 s beyond that.
TEST(Plan, NoShipOfACrowdSharesABodyThatMakesItLate) {
  const std::map<Version, double> megabytes{{1000, 138}, {1001, 126}, {1002, 113}, {1003, 98},
                                            {1004, 84},  {1005, 69},  {1006, 52},  {1007, 32}};
  Facts f;
  f.catalog.encoding = [&] { return f.stored.size(); };
  f.catalog.floor_adds_at_most = [&](const Need& need, Version floor, double part) {
    return megabytes.at(floor) <= (1 + part) * megabytes.at(need.base->version());
  };
  for (const auto& [base, own] : megabytes) f.waiting({base}, 1s);
  for (const auto& [base, own] : megabytes) {
    const Plan made = plan_copy({.base = position_at(base), .takes_a_wide_one = true}, {}, f.catalog);
    const Transfer& body = made.encoded ? f.store(base, 2000) : f.stored.at(made.stored);
    EXPECT_LE(megabytes.at(body.floors.lowest()) / 6.2 + 10, 1.25 * own / 6.2 + 15) << base;
    f.gathering.note_served(*made.need);
  }
  EXPECT_LE(f.stored.size(), 3) << "the workers keep only so many links busy";
}

}  // namespace
}  // namespace tidemark
