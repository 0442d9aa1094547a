#include "fleet/frames.h"

#include <algorithm>
#include <concepts>
#include <limits>

#include "fleet/context.h"
#include "fleet/squeeze.h"

namespace tidemark {
namespace {

constexpr uint64_t kGreetingLayout = 1;
constexpr size_t kMostAddresses = 256;
constexpr size_t kMostWordsBytes = size_t{16} << 10;
constexpr size_t kStalledBytes = size_t{1} << 20;
// A frame's first byte has its kind, below two bits that tell 0.5.0 that it has every field. That release
// sets them otherwise in some frames, but sends every field too.
constexpr uint8_t kKindMask = 0x3f;
constexpr uint8_t kLayout = 0x40;
// Another frame follows, compressed. The only higher kind is a group's greeting.
constexpr size_t kSqueezed = 62;
static_assert(std::variant_size_v<Frame> <= kSqueezed);

// The fields of each record, in the order sent.
template <class T, class U>
concept Is = std::same_as<std::remove_const_t<T>, U>;

auto fields(Is<Point> auto& v) { return std::tie(v.epoch, v.version); }
auto fields(Is<Damage> auto& v) { return std::tie(v.range.low, v.range.high, v.birth, v.hash); }
auto fields(Is<TransferProgress> auto& v) {
  return std::tie(v.kind, v.target, v.bytes_done, v.bytes_total, v.permille);
}
auto fields(Is<LinkFigures> auto& v) {
  return std::tie(v.bytes_per_second, v.round_trip_ms, v.loss_permille, v.connections, v.congestion_control);
}
auto fields(Is<FollowerRow> auto& v) {
  return std::tie(v.name, v.token, v.source, v.relay, v.state, v.depth, v.lag_ms, v.last_contact_ms,
                  v.bytes_received, v.bytes_sent, v.transfer, v.pace_ms, v.moved, v.release,
                  v.free_disk_bytes, v.month_bytes, v.slice, v.budget_spent);
}
auto fields(Is<FollowerReport> auto& v) {
  // Release 0.5.0 sends and expects these.
  using Unused = std::tuple<ListRevision, bool, std::optional<Point>, std::optional<Version>>;
  return std::tuple_cat(std::tie(v.row, v.progress, v.parent, v.capacity, v.children, v.progress.tag,
                                 v.round_trip_ms, v.quiet_ms, v.run, v.row.link, v.anchored),
                        Unused(), std::tie(v.feeds_slices, v.takes_patches, v.slice_id));
}
auto fields(Is<Hello> auto& v) {
  return std::tie(v.protocol, v.run, v.follower, v.approach, v.patient, v.avoid, v.pace_ms,
                  v.max_bytes_per_second, v.ask, v.question, v.list_held, v.cache_bytes, v.revoked, v.credit);
}
auto fields(Is<Refusal> auto& v) { return std::tie(v.code, v.reason, v.position); }
auto fields(Is<Welcome> auto& v) { return std::tie(v.protocol, v.name, v.revoked); }
auto fields(Is<Redirect> auto& v) { return std::tie(v.addresses); }
auto fields(Is<Move> auto& v) { return std::tie(v.follower, v.advice); }
auto fields(Is<Rest> auto& v) { return std::tie(v.offer, v.chunk, v.byte, v.or_nothing); }
auto fields(Is<LeftoverPrint> auto& v) { return std::tie(v.size, v.tail, v.checksums); }
auto fields(Is<Ask> auto& v) {
  return std::tie(v.serial, v.want, v.held, v.fresh, v.rest, v.cold, v.leftover);
}
auto fields(Is<Answer> auto& v) { return std::tie(v.serial, v.position); }
auto fields(Is<NewLimits> auto& v) { return std::tie(v.pace_ms, v.max_bytes_per_second, v.credit); }
auto fields(Is<Ack> auto& v) {
  return std::tie(v.serial, v.received, v.applied, v.round_trip_ms, v.filed, v.cold, v.patches_from);
}
auto fields(Is<ReportDate> auto& v) { return std::tie(v.made_ms, v.pulse_stamp, v.pulse_read_ms); }
auto fields(Is<ListNews> auto& v) { return std::tie(v.list, v.heard_unix_ms, v.lag_ms); }
auto fields(Is<Report> auto& v) { return std::tie(v.followers, v.date); }
auto fields(Is<Outlook> auto& v) {
  return std::tie(v.cause, v.forecast, v.time_left_ms, v.bytes_per_second, v.permille, v.monthly_budget);
}
auto fields(Is<ReportWithOutlooks> auto& v) { return std::tie(v.report, v.outlooks); }
auto fields(Is<Ping> auto& v) { return std::tie(v.stamp); }
auto fields(Is<Proof> auto& v) { return std::tie(v.stamp, v.heartbeat, v.waited_ms, v.link); }
auto fields(Is<Dating> auto& v) { return std::tie(v.heartbeat); }
auto fields(Is<Question> auto& v) { return std::tie(v.evidence, v.challenge); }
auto fields(Is<Pulse> auto& v) {
  return std::tie(v.heartbeat, v.path, v.follow_state, v.hurry, v.round_trip_ms, v.clones, v.trouble, v.stamp,
                  v.list_news, v.signs_slices, v.slice_number, v.check_gap_ms);
}
auto fields(Is<NewLineage> auto& v) { return std::tie(v.lineage); }
auto fields(Is<Step> auto& v) { return std::tie(v.base, v.target, v.chunks); }
auto fields(Is<SignedPatches> auto& v) { return std::tie(v.packed, v.signature); }
auto fields(Is<StepPatches> auto& v) { return std::tie(v.base, v.target, v.patches); }
auto fields(Is<PatchesToPass> auto& v) { return std::tie(v.passed); }
auto fields(Is<BodyStart> auto& v) {
  return std::tie(v.offer, v.first_chunk, v.bytes_before, v.repair, v.own, v.first_byte);
}
auto fields(Is<Piece> auto& v) {
  return std::tie(v.ends_chunk, v.ends_body, v.permille, v.body_bytes, v.bytes, v.reused);
}
auto fields(Is<BodyLost> auto& /*v*/) { return std::tie(); }
auto fields(Is<Waiting> auto& /*v*/) { return std::tie(); }
auto fields(Is<RepairRequest> auto& v) { return std::tie(v.serial, v.damage, v.older_will_do); }
auto fields(Is<RepairReply> auto& v) { return std::tie(v.serial, v.chunk, v.older); }
auto fields(Is<MendRequest> auto& v) { return std::tie(v.serial, v.floors); }
auto fields(Is<MendReply> auto& v) { return std::tie(v.serial, v.target, v.chunk); }
auto fields(Is<PrintRequest> auto& v) {
  return std::tie(v.serial, v.base, v.ranges, v.most_bytes, v.least_grain);
}
auto fields(Is<Prints> auto& v) { return std::tie(v.serial, v.prints, v.last); }
auto fields(Is<KeyRank> auto& v) { return std::tie(v.number, v.hash); }
auto fields(Is<LaterKeys> auto& v) { return std::tie(v.list); }
auto fields(Is<Redundant> auto& v) { return std::tie(v.held); }
auto fields(Is<SizeRequest> auto& v) { return std::tie(v.base); }
auto fields(Is<SizeReply> auto& v) { return std::tie(v.base, v.stored_bytes); }
auto fields(Is<Revoked> auto& v) { return std::tie(v.list); }
auto fields(Is<ListRevision> auto& v) { return std::tie(v.edition, v.serial); }
auto fields(Is<ListChanges> auto& v) { return std::tie(v.since, v.fleet); }
auto fields(Is<Partial> auto& v) { return std::tie(v.offer, v.chunks, v.floors); }
auto fields(Is<CopyRequest> auto& v) {
  return std::tie(v.serial, v.base, v.held, v.narrow, v.round_trip_ms, v.resumed, v.chunk, v.rest,
                  v.takes_a_wide_one);
}
auto fields(Is<CopyStart> auto& v) {
  return std::tie(v.serial, v.target, v.body_id, v.floor, v.first_chunk, v.bytes_before, v.builds_on,
                  v.for_a_crowd);
}
auto fields(Is<ColumnCopyRequest> auto& v) { return std::tie(v.request, v.request.from_an_idle_relay); }
auto fields(Is<BlindCopyRequest> auto& v) { return std::tie(v.request); }
auto fields(Is<BlindCopyStart> auto& v) { return std::tie(v.start, v.last_base); }
auto fields(Is<CopyCredit> auto& v) { return std::tie(v.serial, v.until); }
auto fields(Is<CopyPiece> auto& v) { return std::tie(v.serial, v.piece); }
auto fields(Is<StepToPass> auto& v) { return std::tie(v.lineage, v.step); }
auto fields(Is<CopyEnd> auto& v) { return std::tie(v.serial); }
auto fields(Is<SignRequest> auto& v) { return std::tie(v.slices); }
auto fields(Is<SigningStart> auto& v) { return std::tie(v.point); }
auto fields(Is<SliceSignature> auto& v) { return std::tie(v.slice, v.number, v.signature); }
auto fields(Is<SliceSignatures> auto& v) { return std::tie(v.whole, v.signatures); }
auto fields(Is<RevokedRun> auto& v) { return std::tie(v.last, v.sum); }
auto fields(Is<Tunnelled> auto& v) { return std::tie(v.number, v.signal, v.bytes); }
auto fields(Is<Receipt> auto& v) { return std::tie(v.mark); }
auto fields(Is<Part> auto& v) { return std::tie(v.last, v.bytes); }
auto fields(Is<ParcelManifest> auto& v) { return std::tie(v.names); }
auto fields(Is<Lacking> auto& v) { return std::tie(v.places); }
auto fields(Is<Scrap> auto& v) { return std::tie(v.squeezed, v.bytes); }

template <class T>
constexpr T kLargest = std::numeric_limits<T>::max();
template <>
constexpr auto kLargest<Code> = Code::kNoAuth;
template <>
constexpr auto kLargest<NodeState> = NodeState::kAbsent;
template <>
constexpr auto kLargest<TransferKind> = TransferKind::kRepair;
template <>
constexpr auto kLargest<Cause> = Cause::kBudget;
template <>
constexpr auto kLargest<Forecast> = Forecast::kNever;
template <>
constexpr auto kLargest<Approach> = Approach::kPromoting;
template <>
constexpr auto kLargest<FollowState> = FollowState::kCutOff;
template <>
constexpr auto kLargest<TunnelSignal> = TunnelSignal::kEnd;

template <class T>
concept Number = std::is_integral_v<T> || std::is_enum_v<T>;
template <class T>
concept Optional = std::same_as<T, std::optional<typename T::value_type>>;
template <class T>
concept List = std::same_as<T, std::vector<typename T::value_type>>;
template <class T>
concept SelfCoding = requires(ByteReader& reader) { T::decode(reader); };

template <class T>
void put(std::string& out, const T& value) {
  if constexpr (Number<T>) {
    put_varint(out, static_cast<uint64_t>(value));
  } else if constexpr (Is<T, std::string>) {
    put_sized(out, value);
  } else if constexpr (Is<T, Digest> || Is<T, Signature>) {
    put_fixed(out, value);
  } else if constexpr (Optional<T>) {
    put(out, value.has_value());
    if (value) put(out, *value);
  } else if constexpr (List<T>) {
    put(out, value.size());
    for (const auto& item : value) put(out, item);
  } else if constexpr (SelfCoding<T>) {
    value.encode(out);
  } else {
    std::apply([&](const auto&... field) { (put(out, field), ...); }, fields(value));
    if constexpr (Is<T, ListChanges>) value.fleet.list.encode_slices(out);
  }
}

Message put_frame(const Frame& frame) {
  std::string out(1, static_cast<char>(frame.index() | kLayout));
  std::visit([&](const auto& record) { put(out, record); }, frame);
  return std::make_shared<const std::string>(std::move(out));
}

uint64_t get_up_to(ByteReader& reader, uint64_t largest) {
  const uint64_t number = reader.varint();
  if (number > largest) fail(Code::kCorrupt, "a number in a fleet frame is out of range");
  return number;
}

// The row does not repeat on the wire what the progress says.
void complete(FollowerReport& follower) {
  FollowerRow& row = follower.row;
  if (std::max({row.name.size(), row.token.size(), row.source.size(), row.relay.size()}) > kMaxLabelBytes) {
    fail(Code::kCorrupt, "a follower's name or address is longer than {} bytes", kMaxLabelBytes);
  }
  if (row.token.size() > kLongestTokenName) row.token = row.token.substr(0, kLongestTokenName);
  row.slice = plain_text(row.slice.substr(0, kLongestSliceName));
  row.release = plain_text(row.release.substr(0, 16));
  follower.quiet_ms = std::min<uint64_t>(follower.quiet_ms, kLongestQuiet / std::chrono::milliseconds(1));
  // Each node above adds to these.
  for (uint64_t* millis : {&row.lag_ms, &row.last_contact_ms}) *millis = to_millis(from_millis(*millis));
  row.id = follower.progress.follower_id;
  row.version = follower.progress.held.version;
  row.restore_id = follower.progress.restore_id;
}

void complete(ReportWithOutlooks& frame) {
  std::vector<FollowerReport>& followers = frame.report.followers;
  if (frame.outlooks.size() != followers.size()) fail(Code::kCorrupt, "a report's outlooks do not match it");
  for (size_t index = 0; index < followers.size(); ++index) {
    Outlook& outlook = followers[index].row.outlook = frame.outlooks[index];
    outlook.permille = std::min(outlook.permille, 1000U);
  }
}

// They come back in hellos, which must fit a message, and each is compared with every relay's.
void bound(std::vector<std::string>& addresses) {
  if (std::ranges::any_of(addresses, [](const auto& each) { return each.size() > kMaxLabelBytes; }))
    fail(Code::kCorrupt, "an address is longer than {} bytes", kMaxLabelBytes);
  if (addresses.size() > kMostAddresses) addresses.resize(kMostAddresses);
}

// They are kept, and passed on to every follower. Two keys fit, in their printable form.
void bound(std::string& words) {
  if (words.size() > kMostWordsBytes) words = words.substr(0, kMostWordsBytes);
}

void check(const KeyRange& range) {
  if (std::max(range.low.size(), range.high.size()) > kMaxKeyBytes + 1)
    fail(Code::kCorrupt, "a page's bound is too long");
}

// A relay passes it on.
void check_name(const std::string& name) {
  if (name.size() > kMaxLabelBytes)
    fail(Code::kCorrupt, "a follower's name is longer than {} bytes", kMaxLabelBytes);
}

template <class T>
void get(ByteReader& reader, T& value) {
  if constexpr (Number<T>) {
    value = static_cast<T>(get_up_to(reader, static_cast<uint64_t>(kLargest<T>)));
  } else if constexpr (Is<T, std::string>) {
    value = reader.sized();
  } else if constexpr (Is<T, Digest> || Is<T, Signature>) {
    value = reader.fixed<T>();
  } else if constexpr (Optional<T>) {
    if (get_up_to(reader, 1) != 0) get(reader, value.emplace());
  } else if constexpr (List<T>) {
    for (uint64_t left = get_up_to(reader, kMaxListItems); left > 0; --left)
      get(reader, value.emplace_back());
  } else if constexpr (SelfCoding<T>) {
    value = T::decode(reader);
    if constexpr (Is<T, Challenge>) check_name(value.name);
    if constexpr (Is<T, KnownFleet>) bound(value.primaries);
  } else {
    std::apply([&](auto&&... field) { (get(reader, field), ...); }, fields(value));
    if constexpr (Is<T, ListChanges>) value.fleet.list.decode_slices(reader);
    if constexpr (Is<T, FollowerReport> || Is<T, ReportWithOutlooks>) complete(value);
    if constexpr (Is<T, LinkFigures>)
      value.congestion_control = plain_text(value.congestion_control.substr(0, 16));
    if constexpr (Is<T, Redirect>) bound(value.addresses);
    if constexpr (Is<T, Hello>) bound(value.avoid);
    if constexpr (Is<T, Pulse>) bound(value.trouble);
    if constexpr (Is<T, Refusal>) bound(value.reason);
    if constexpr (Is<T, Welcome>) bound(value.name);
    if constexpr (Is<T, Damage>) check(value.range);
    if constexpr (Is<T, LeftoverPrint>) {
      if (!value.well_formed()) fail(Code::kCorrupt, "the print of a leftover is malformed");
    }
  }
}

template <size_t Kind = 0>
Frame get_frame(ByteReader& reader, size_t kind) {
  if constexpr (Kind == std::variant_size_v<Frame>) {
    fail(Code::kCorrupt, "a fleet frame is of the unknown kind {}", kind);
  } else {
    if (kind != Kind) return get_frame<Kind + 1>(reader, kind);
    std::variant_alternative_t<Kind, Frame> frame;
    get(reader, frame);
    return frame;
  }
}

}  // namespace

std::optional<Rest> Ask::resumed() const {
  if (!want) return std::nullopt;
  if (rest || !want->partial) return rest;
  return Rest{want->partial->offer, want->partial->chunks};
}

void Protocol::encode(std::string& out) { put_varint(out, kGreetingLayout); }

Protocol Protocol::decode(ByteReader& reader) {
  if (const uint64_t theirs = reader.varint(); theirs != kGreetingLayout) {
    fail(Code::kInvalid, "the nodes speak fleet protocols {} and {}; upgrade the older one", theirs,
         kGreetingLayout);
  }
  return {};
}

Message encode_frame(const Frame& frame) {
  Message plain = put_frame(frame);
  const bool repeats_itself =
      is_one_of<Hello, Ask, Answer, BodyStart, NewLineage, CopyRequest, ColumnCopyRequest, CopyStart,
                ListChanges, SliceNews, PrintRequest>(plain);
  const std::optional<std::string> squeezed = repeats_itself ? squeeze(*plain) : std::nullopt;
  if (!squeezed) return plain;
  return std::make_shared<const std::string>(static_cast<char>(kSqueezed | kLayout) + *squeezed);
}

Message encode_report(Report report, const Link& link) {
  std::vector<Outlook> outlooks;
  outlooks.reserve(report.followers.size());
  for (const FollowerReport& follower : report.followers) outlooks.push_back(follower.row.outlook);
  if (!link.speaks_0_6() || std::ranges::count(outlooks, Outlook()) == std::ssize(outlooks))
    return encode_frame(std::move(report));
  return encode_frame(ReportWithOutlooks{std::move(report), std::move(outlooks)});
}

Frame decode_frame(Bytes bytes) {
  std::string plain;
  if (bytes.starts_with(static_cast<char>(kSqueezed | kLayout))) bytes = plain = unsqueeze(bytes.substr(1));
  ByteReader reader(bytes);
  const size_t kind = reader.fixed<uint8_t>() & kKindMask;
  Frame frame = get_frame(reader, kind);
  if (!reader.done()) fail(Code::kCorrupt, "a fleet frame has bytes after its end");
  return frame;
}

uint64_t rest_of_step(Bytes beginning) try {
  static const size_t kStep = Frame(std::in_place_type<Step>).index();
  if (beginning.empty()) return 0;
  ByteReader reader(beginning);
  if ((reader.fixed<uint8_t>() & kKindMask) != kStep) return 0;
  Step step;
  get(reader, step.base);
  get(reader, step.target);
  for (uint64_t chunks = get_up_to(reader, kMaxListItems); chunks > 0; --chunks) {
    const uint64_t size = get_up_to(reader, kMaxMessageBytes);
    // The later chunks are likely as long as this one, and the last half as long.
    if (size > reader.rest().size())
      return size - reader.rest().size() + (chunks > 1 ? (chunks - 2) * size + size / 2 : 0);
    reader.take(size);
  }
  return 0;
} catch (const Error&) {
  return 0;
}

Message uncompressed(const Message& message) {
  if (kind_of(message) != kSqueezed) return message;
  return std::make_shared<const std::string>(unsqueeze(Bytes(*message).substr(1)));
}

size_t kind_of(const Message& message) { return static_cast<uint8_t>(message->front()) & kKindMask; }

std::string plain_text(std::string_view words) {
  std::string text(words.substr(0, 2 * kMaxLabelBytes));
  std::ranges::replace_if(text, [](char c) { return c < ' ' || c > '~'; }, '?');
  return text;
}

bool is_stalled(const Link& link) { return link.unsent_bytes() > kStalledBytes; }

void send_unless_stalled(Link& link, Message message) {
  if (!is_stalled(link)) link.send(std::move(message));
}

}  // namespace tidemark
