// The messages of a fleet link. docs/internals/fleet-protocol.md gives their encoding and their order.
#pragma once

#include <optional>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "fleet/leftover.h"
#include "fleet/network.h"
#include "fleet/revocation_exchange.h"
#include "fleet/slice_news.h"
#include "history/voucher.h"
#include "replica/known_fleet.h"
#include "replica/offer.h"
#include "replica/signed_patches.h"
#include "status/follower_row.h"
#include "store/store.h"
#include "transfer/chunk.h"

namespace tidemark {

constexpr size_t kMaxListItems = 4096;
constexpr Duration kLongestQuiet =
    std::chrono::seconds(30);  // routers forget a connection that is idle for long

// The layout of a node's first frame, first in it. Decoding another number throws Error(kInvalid).
struct Protocol {
  static void encode(std::string& out);
  static Protocol decode(ByteReader& reader);
};

// A follower, as the nodes above it know it.
struct FollowerReport {
  FollowerRow row;
  FollowerProgress progress;
  uint64_t parent = 0;    // its source's id
  uint32_t capacity = 0;  // how many followers it offers to feed
  uint32_t children = 0;
  uint64_t round_trip_ms = 0;  // summed over the links from the primary
  uint64_t quiet_ms = 0;  // if set, it may report and ping only this often, and gets one pulse for each ping
  uint64_t run = 0;       // as in Hello
  bool anchored = false;  // its addresses lead to a relay, below which it must stay
  bool feeds_slices = false;
  bool takes_patches = false;  // its data outgrows its cache, and it does not spare its link
  uint64_t slice_id = 0;       // of the row's slice
};

// From a follower.

// Where a body goes on.
struct Rest {
  Offer offer;
  uint64_t chunk = 0;
  uint64_t byte = 0;  // of that chunk
  // The follower is still staging what came before, so its want is out of date. No other body will do.
  bool or_nothing = false;
};

// Replaces any earlier one. Without a want, the source sends no data.
struct Ask {
  uint64_t serial = 0;
  std::optional<Want> want;
  Version held = 0;
  bool fresh = false;  // the last body did not rebuild, so no stored one will do
  std::optional<Rest> rest;
  bool cold = false;  // as in Ack
  std::optional<LeftoverPrint> leftover{};

  // That, or else where the want's partial body goes on.
  [[nodiscard]] std::optional<Rest> resumed() const;
};

// Travels up to the primary.
struct Question {
  std::vector<SignedHeader> evidence;  // versions that the primary should have
  std::optional<Challenge> challenge;
};

enum class Approach : uint8_t {
  kConfigured,  // the address was given to the follower
  kRemembered,  // it was the follower's last source
  kRedirected,
  kInsisting,  // no relay that it was sent to would have it
  kTied,       // the follower will go nowhere else
  kPromoting,  // it is about to become the primary, and is sent a Report of the furthest follower
};

struct Hello {
  Protocol protocol;
  uint64_t run = 0;  // random for each start of the follower
  FollowerReport follower;
  Approach approach = Approach::kConfigured;
  bool patient = false;            // it has a source that is catching up, and moves only to one in step
  std::vector<std::string> avoid;  // relays that failed it
  uint64_t pace_ms = 0;
  uint64_t max_bytes_per_second = 0;
  Ask ask;
  Question question;
  ListRevision list_held;
  uint64_t cache_bytes = 0;  // 0 if it does not say
  RevokedSummary revoked;
  std::optional<uint64_t> credit{};  // as in NewLimits
};

// Replaces those of the Hello.
struct NewLimits {
  uint64_t pace_ms = 0;
  uint64_t max_bytes_per_second = 0;
  // With a rate. Once the link's messages from the source have this many bytes in all, only pulses and
  // revocations follow.
  std::optional<uint64_t> credit{};
};

// Counts the bytes of Step, StepPatches and Piece frames since the Ask.
struct Ack {
  uint64_t serial = 0;
  uint64_t received = 0;
  uint64_t applied = 0;
  uint64_t round_trip_ms = 0;
  uint64_t filed = 0;                   // and so out of the follower's memory, though perhaps not applied
  bool cold = false;                    // it asks for StepPatches
  std::optional<Version> patches_from;  // a relay asks for PatchesToPass, for the steps from there on
};

// When a report was made, by the follower's steady clock, and what ties that clock to the source's.
struct ReportDate {
  uint64_t made_ms = 0;
  uint64_t pulse_stamp = 0;  // the last that a Pulse had
  uint64_t pulse_read_ms = 0;
};

struct Report {
  std::vector<FollowerReport> followers;
  std::optional<ReportDate> date;
};

// A Report, for a link that speaks_0_6(), with an outlook for each of its followers.
struct ReportWithOutlooks {
  Report report;
  std::vector<Outlook> outlooks;
};

struct Ping {
  uint64_t stamp = 0;  // comes back unchanged in a Ping from the source
};

struct RepairReply {
  uint64_t serial = 0;
  std::string chunk;   // packed; empty in the last reply
  bool older = false;  // the chunks are instead the pieces of a proof of older records
};

// From a source.

struct Welcome {
  Protocol protocol;
  std::string name;
  RevokedSummary revoked;
};

// The link's last frame. Its first two fields stay the same in every version of the protocol.
struct Refusal {
  Code code = Code::kInvalid;
  std::string reason;
  std::optional<Position> position;  // a fenced primary's last
};

// Relays to try, best first. In place of a Welcome it ends the link. Later it is only advice, and without
// addresses it means the primary.
struct Redirect {
  std::vector<std::string> addresses;
};

// Advice for a follower further down. Its own source gives it the Redirect.
struct Move {
  uint64_t follower = 0;
  Redirect advice;
};

// The data that follows is for this Ask.
struct Answer {
  uint64_t serial = 0;
  std::optional<Position> position;
};

enum class FollowState : uint8_t { kInStep, kCatchingUp, kCutOff };

// What the primary has heard from all that this list shows as neither away nor behind, by its wall clock.
struct ListNews {
  ListRevision list;
  uint64_t heard_unix_ms = 0;  // each has reported since then
  uint64_t lag_ms = 0;         // and lagged by at most this at that time

  bool operator==(const ListNews&) const = default;
};

struct Pulse {
  std::optional<Heartbeat> heartbeat;
  std::vector<uint64_t> path;  // the relays from the primary down to the sender
  FollowState follow_state = FollowState::kCutOff;
  uint32_t hurry = 0;          // unless 0, the primary is waiting, so followers report each version at once
  uint64_t round_trip_ms = 0;  // as in FollowerReport
  std::vector<uint64_t>
      clones;           // the runs that share their id with another follower, and must take a new one
  std::string trouble;  // that keeps the primary from shipping
  std::optional<uint64_t> stamp;  // the sender's steady clock, in ms
  std::optional<ListNews> list_news;
  bool signs_slices = false;  // a SignRequest to the sender is of use
  uint64_t slice_number = 0;  // of the latest definition of the receiver's slice
  // The least time between a follower's checks of `in_step`, for the limits of the relays above it. See
  // StepCheck.
  uint64_t check_gap_ms = 0;
};

// For the Step frames that follow.
struct NewLineage {
  Lineage lineage;
};

struct Step {
  Point base;
  SignedHeader target;
  std::vector<std::string> chunks;  // packed
};

// For the Step that comes next.
struct StepPatches {
  Version base = 0;
  Version target = 0;
  SignedPatches patches;
};

// For a relay's followers, whether it has had that step or not.
struct PatchesToPass {
  StepPatches passed;
};

struct BodyStart {
  Offer offer;
  uint64_t first_chunk = 0;
  uint64_t bytes_before = 0;
  bool repair = false;
  uint64_t first_byte = 0;  // of that chunk
  bool own = false;         // it fits no other base, so a relay does not pass it on
};

struct Piece {
  bool ends_chunk = false;
  bool ends_body = false;
  uint32_t permille = 0;
  uint64_t body_bytes = 0;  // 0 until known
  std::string bytes;
  // Unless 0, it stands for that many of the last bytes of the Ask's leftover, and `bytes` has only the tail.
  uint64_t reused = 0;
};

// The source has lost the body that it was sending, and needs a new Ask.
struct BodyLost {};

// The source has a reason to send no data yet: it waits for a body, for the rest of a long frame from the
// follower, or for the follower's rate.
struct Waiting {};

// The heartbeat was made at least that long after the Ping with that stamp reached the source.
struct Proof {
  uint64_t stamp = 0;
  Heartbeat heartbeat;
  uint64_t waited_ms = 0;
  LinkFigures link;
};

// For a quiet follower, after its data: the last heartbeat that this data includes.
struct Dating {
  Heartbeat heartbeat;
};

struct RepairRequest {
  uint64_t serial = 0;
  Damage damage;
  bool older_will_do = false;
};

// The followers that changed after serial `since` of the same edition, or with 0 all of them. Of `fleet`,
// only the list counts.
struct ListChanges {
  uint64_t since = 0;
  KnownFleet fleet;
};

// A primary that cannot replay its log asks for one more chunk of a delta. With floors, for the first.
struct MendRequest {
  uint64_t serial = 0;
  std::optional<Floors> floors;
};

// The follower's answer.
struct MendReply {
  uint64_t serial = 0;
  std::optional<Position> target;  // with the first chunk
  std::string chunk;               // packed; empty if the follower cannot go on
};

// For the prints of the large values that the follower has in those ranges, once it is at that base. The last
// three are as ValuePrinter takes them.
struct PrintRequest {
  // With this grain, the ranges are the questions for a RowPrinter. 0.5.0 does not know it.
  static constexpr uint32_t kOfRows = 0;
  // Nor this one, with which they are the version for an UnchangedPrinter.
  static constexpr uint32_t kOfUnchanged = 1;

  uint64_t serial = 0;
  Point base;
  std::string ranges;
  uint64_t most_bytes = 0;
  uint32_t least_grain = 0;
};

constexpr size_t kMostPrintsBytes = size_t{256} << 10;

// A part of the follower's answer.
struct Prints {
  uint64_t serial = 0;
  std::string prints;
  bool last = false;
};

// From either end.
struct Revoked {
  std::string list;  // as Revocations::encode(), with some of the entries
};

// Copies of bodies, which a relay gets for its followers beside its own data.

constexpr size_t kMostCopies = 16;  // at once, on one link

// For a body that serves that base, or for the rest of the body `resumed`, from `chunk` on.
struct CopyRequest {
  uint64_t serial = 0;
  std::optional<Position> base;
  Version held = 0;
  bool narrow = false;
  uint64_t round_trip_ms = 0;  // of the link of the follower that needs it
  std::optional<Offer> resumed;
  uint64_t chunk = 0;
  std::optional<Partial> rest;         // asks for a body that builds on this
  bool takes_a_wide_one = false;       // as in Need
  bool blind = false;                  // it travels as a BlindCopyRequest
  Packing packing = Packing::kTables;  // or else it travels as a ColumnCopyRequest
  bool from_an_idle_relay = false;     // which could make the body; only that frame says so
};

// The body may be packed in columns.
struct ColumnCopyRequest {
  CopyRequest request;
};

// For a blind delta that serves that base, or else for nothing.
struct BlindCopyRequest {
  CopyRequest request;
};

struct CopyStart {
  uint64_t serial = 0;
  Position target;
  uint64_t body_id = 0;
  Version floor = 0;
  uint64_t first_chunk = 0;
  uint64_t bytes_before = 0;
  std::optional<Partial> builds_on;  // with the body's own floors
  bool for_a_crowd = false;          // only 0.5.0 sets or reads it
};

// Of a blind delta, which serves the bases from its floor to this one.
struct BlindCopyStart {
  CopyStart start;
  Version last_base = 0;
};

// The relay takes the chunks before this one.
struct CopyCredit {
  uint64_t serial = 0;
  uint64_t until = 0;
};

struct CopyPiece {
  uint64_t serial = 0;
  Piece piece;
};

// From the source, it has no such body or no more of it. From the relay, it wants no more.
struct CopyEnd {
  uint64_t serial = 0;
};

// A step for a relay's followers, which the relay cannot take now.
struct StepToPass {
  Lineage lineage;
  Step step;
};

// Signatures for slices, which a relay gets only while it asks for them.

// Travels up to the primary.
struct SignRequest {
  std::vector<SliceId> slices;
};

// It comes before any data beyond that version, so that a relay can keep the version.
struct SigningStart {
  Point point;
};

struct SliceSignature {
  SliceId slice = 0;
  uint64_t number = 0;
  Signature signature{};
};

// Of the headers that slice_of() makes from `whole`.
struct SliceSignatures {
  SignedHeader whole;
  std::vector<SliceSignature> signatures;
};

// Of a frame that is too long to go at once under the follower's rate. Others may come between its parts.
struct Part {
  bool last = false;
  std::string bytes;
};

// A long frame on short contacts, from either end: see parcel.h.
struct ParcelManifest {
  std::string names;
};

// Its answer, with the places of the scraps to send, in order.
struct Lacking {
  std::vector<uint32_t> places;
};

struct Scrap {
  bool squeezed = false;
  std::string bytes;
};

// Requests that a follower forwards, and what lets them go ahead of its data.

enum class TunnelSignal : uint8_t { kBegin, kData, kEnd };

// Bytes of a tunnel, or with kEnd the reason in words. The follower's end of each link numbers them.
struct Tunnelled {
  uint64_t number = 0;
  TunnelSignal signal = TunnelSignal::kData;
  std::string bytes;
};

// A mark of a SendWindow, which the follower sends back at once.
struct Receipt {
  uint64_t mark = 0;
};

// These two are for KeyedNetwork alone, from either end.
struct KeyRank {
  uint64_t number = 0;
  uint64_t hash = 0;
};
struct LaterKeys {
  std::string list;  // as KeyList::encode()
};

// How much of its disk a follower needs to get from that version, or from 0, to its source's.
struct SizeRequest {
  Version base = 0;
};
struct SizeReply {
  Version base = 0;
  uint64_t stored_bytes = 0;  // as in DeltaSize
};

// To a follower that has no room and serves nothing: two other nodes serve its version, or a later one.
struct Redundant {
  Point held;
};

// Holds the place of a kind that is not in use.
template <int>
struct FreeKind {
  static void encode(std::string& /*out*/) {}
  static FreeKind decode(ByteReader& /*reader*/) {
    fail(Code::kCorrupt, "a fleet frame is of an unused kind");
  }
};

// A frame's kind is its place in this list. The fields of a kind that 0.5.0 knows cannot change, and any
// other kind goes only to a link that speaks_0_6().
using Frame =
    std::variant<Hello, Refusal, Welcome, Redirect, Ask, Answer, Ack, Report, Ping, Receipt, Question,
                 Voucher, Pulse, NewLineage, Step, BodyStart, Piece, BodyLost, RepairRequest, RepairReply,
                 Revoked, Waiting, ListChanges, Proof, MendRequest, MendReply, CopyRequest, CopyStart,
                 CopyCredit, CopyPiece, CopyEnd, Move, StepToPass, Tunnelled, BlindCopyRequest,
                 BlindCopyStart, NewLimits, SignRequest, SigningStart, SliceSignatures, PrintRequest, Prints,
                 SliceNews, Dating, StepPatches, PatchesToPass, Part, ParcelManifest, Lacking, Scrap, KeyRank,
                 LaterKeys, FreeKind<52>, FreeKind<53>, FreeKind<54>, Redundant, ReportWithOutlooks,
                 SizeRequest, SizeReply, ColumnCopyRequest>;

Message encode_frame(const Frame& frame);
// With its rows' outlooks, if there are any and the link can carry them.
Message encode_report(Report report, const Link& link);
// Throws Error(kCorrupt), or Error(kInvalid) for an unknown version.
Frame decode_frame(Bytes bytes);
// About how many bytes are to come of the Step that begins so. 0 for any other frame, or for too little of
// it.
uint64_t rest_of_step(Bytes beginning);
// The same frame, as it was before any compression.
Message uncompressed(const Message& message);
// An encoded frame's place in that list.
size_t kind_of(const Message& message);
template <class... Kinds>
bool is_one_of(const Message& message) {
  return ((kind_of(message) == Frame(std::in_place_type<Kinds>).index()) || ...);
}

// A peer's words, made fit for one line of a log or of INFO.
std::string plain_text(std::string_view words);

[[nodiscard]] bool is_stalled(const Link& link);
// For frames that are sent again and again: dropped while the link is stalled, so that no queue grows.
void send_unless_stalled(Link& link, Message message);

}  // namespace tidemark
