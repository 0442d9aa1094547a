#include "fleet/frames.h"

#include <algorithm>
#include <concepts>
#include <limits>

#include "fleet/context.h"

namespace tidemark {
namespace {

constexpr size_t kStalledBytes = size_t{1} << 20;
constexpr uint8_t kKindsOfProtocol1 = 22;
constexpr uint8_t kKindsOfProtocol2 = 33;
// In a frame's first byte, above its kind.
constexpr uint8_t kHasAddedFields = 0x80;
constexpr uint8_t kHasFieldsOf3 = 0x40;
constexpr uint8_t kKindMask = 0x3f;
static_assert(std::variant_size_v<Frame> <= kKindMask + 1);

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
                  v.bytes_received, v.bytes_sent, v.transfer);
}
auto fields(Is<FollowerReport> auto& v) {
  return std::tie(v.row, v.progress, v.parent, v.capacity, v.children, v.bodies, v.round_trip_ms);
}
auto fields(Is<Confirmation> auto& v) { return std::tie(v.name, v.progress); }
auto fields(Is<Hello> auto& v) {
  return std::tie(v.protocol, v.run, v.follower, v.approach, v.patient, v.avoid, v.pace_ms,
                  v.max_bytes_per_second, v.ask, v.question);
}
auto fields(Is<Refusal> auto& v) { return std::tie(v.code, v.reason, v.position); }
auto fields(Is<Welcome> auto& v) { return std::tie(v.protocol, v.name); }
auto fields(Is<Redirect> auto& v) { return std::tie(v.addresses); }
auto fields(Is<Move> auto& v) { return std::tie(v.follower, v.advice); }
auto fields(Is<Ask> auto& v) { return std::tie(v.serial, v.want, v.held, v.fresh); }
auto fields(Is<Answer> auto& v) { return std::tie(v.serial, v.position); }
auto fields(Is<Ack> auto& v) { return std::tie(v.serial, v.received, v.applied, v.round_trip_ms); }
auto fields(Is<ReportDate> auto& v) { return std::tie(v.made_ms, v.pulse_stamp, v.pulse_read_ms); }
auto fields(Is<ListNews> auto& v) { return std::tie(v.list, v.heard_unix_ms, v.lag_ms); }
auto fields(Is<Report> auto& v) { return std::tie(v.followers); }
auto fields(Is<Ping> auto& v) { return std::tie(v.stamp); }
auto fields(Is<Proof> auto& v) { return std::tie(v.stamp, v.heartbeat, v.waited_ms, v.link); }
auto fields(Is<Confirmations> auto& v) { return std::tie(v.confirmations); }
auto fields(Is<Question> auto& v) { return std::tie(v.evidence, v.challenge); }
auto fields(Is<Pulse> auto& v) {
  return std::tie(v.heartbeat, v.path, v.follow_state, v.sync_followers, v.round_trip_ms);
}
auto fields(Is<NewLineage> auto& v) { return std::tie(v.lineage); }
auto fields(Is<Step> auto& v) { return std::tie(v.base, v.target, v.chunks); }
auto fields(Is<BodyStart> auto& v) { return std::tie(v.offer, v.first_chunk, v.bytes_before, v.repair); }
auto fields(Is<Piece> auto& v) {
  return std::tie(v.ends_chunk, v.ends_body, v.permille, v.body_bytes, v.bytes);
}
auto fields(Is<BodyLost> auto& /*v*/) { return std::tie(); }
auto fields(Is<Waiting> auto& /*v*/) { return std::tie(); }
auto fields(Is<RepairRequest> auto& v) { return std::tie(v.serial, v.damage); }
auto fields(Is<RepairReply> auto& v) { return std::tie(v.serial, v.chunk); }
auto fields(Is<MendRequest> auto& v) { return std::tie(v.serial, v.floors); }
auto fields(Is<MendReply> auto& v) { return std::tie(v.serial, v.target, v.chunk); }
auto fields(Is<Revoked> auto& v) { return std::tie(v.list); }
auto fields(Is<ListMark> auto& v) { return std::tie(v.edition, v.serial); }
auto fields(Is<ListChanges> auto& v) { return std::tie(v.since, v.fleet); }
auto fields(Is<CopyRequest> auto& v) {
  return std::tie(v.serial, v.base, v.held, v.narrow, v.round_trip_ms, v.resumed, v.chunk);
}
auto fields(Is<CopyStart> auto& v) {
  return std::tie(v.serial, v.target, v.body_id, v.floor, v.first_chunk, v.bytes_before);
}
auto fields(Is<CopyCredit> auto& v) { return std::tie(v.serial, v.until); }
auto fields(Is<CopyPiece> auto& v) { return std::tie(v.serial, v.piece); }
auto fields(Is<StepToPass> auto& v) { return std::tie(v.lineage, v.step); }
auto fields(Is<CopyEnd> auto& v) { return std::tie(v.serial); }

// The fields that protocol 2 added to a record of protocol 1, sent after its others. They keep their defaults
// when they come from an older node. Step and Piece can have none, since both ends count their bytes.
void added_fields(Is<Step> auto& v) = delete;
void added_fields(Is<Piece> auto& v) = delete;
auto added_fields(Is<FollowerReport> auto& v) {
  return std::tie(v.quiet_ms, v.run, v.row.link, v.anchored, v.list_held);
}
auto added_fields(Is<Pulse> auto& v) { return std::tie(v.clones, v.trouble); }
auto added_fields(Is<RepairRequest> auto& v) { return std::tie(v.older_will_do); }
auto added_fields(Is<RepairReply> auto& v) { return std::tie(v.older); }
auto added_fields(Is<Hello> auto& v) { return std::tie(v.list_held, v.cache_bytes); }

// Likewise those that protocol 3 added, sent last.
void fields_of_3(Is<Step> auto& v) = delete;
void fields_of_3(Is<Piece> auto& v) = delete;
auto fields_of_3(Is<FollowerReport> auto& v) { return std::tie(v.in_doubt, v.had, v.heard_jump); }
auto fields_of_3(Is<Report> auto& v) { return std::tie(v.date); }
auto fields_of_3(Is<Pulse> auto& v) { return std::tie(v.stamp, v.list_news); }

template <class T>
concept Extended = requires(T& record) { added_fields(record); };
template <class T>
concept ExtendedIn3 = requires(T& record) { fields_of_3(record); };

struct Output {
  unsigned protocol = kFleetProtocol;
  uint8_t flags = 0;
  std::string bytes;
};

struct Input {
  ByteReader bytes;
  uint8_t flags = 0;
};

template <class T>
constexpr T kLargest = std::numeric_limits<T>::max();
template <>
constexpr auto kLargest<Code> = Code::kNoAuth;
template <>
constexpr auto kLargest<NodeState> = NodeState::kAbsent;
template <>
constexpr auto kLargest<TransferKind> = TransferKind::kRepair;
template <>
constexpr auto kLargest<Approach> = Approach::kPromoting;
template <>
constexpr auto kLargest<FollowState> = FollowState::kCutOff;

template <class T>
concept Number = std::is_integral_v<T> || std::is_enum_v<T>;
template <class T>
concept Optional = std::same_as<T, std::optional<typename T::value_type>>;
template <class T>
concept List = std::same_as<T, std::vector<typename T::value_type>>;
template <class T>
concept SelfCoding = requires(ByteReader& reader) { T::decode(reader); };

template <class T>
void put(Output& out, const T& value) {
  if constexpr (Number<T>) {
    put_varint(out.bytes, static_cast<uint64_t>(value));
  } else if constexpr (Is<T, std::string>) {
    put_sized(out.bytes, value);
  } else if constexpr (Is<T, Digest>) {
    put_fixed(out.bytes, value);
  } else if constexpr (Optional<T>) {
    put(out, value.has_value());
    if (value) put(out, *value);
  } else if constexpr (List<T>) {
    put(out, value.size());
    for (const auto& item : value) put(out, item);
  } else if constexpr (SelfCoding<T>) {
    value.encode(out.bytes);
  } else {
    const auto put_all = [&](const auto&... field) { (put(out, field), ...); };
    std::apply(put_all, fields(value));
    if constexpr (Extended<T>) {
      if (out.protocol < 2) return;
      out.flags |= kHasAddedFields;
      std::apply(put_all, added_fields(value));
    }
    if constexpr (ExtendedIn3<T>) {
      if (out.protocol < 3) return;
      out.flags |= kHasFieldsOf3;
      std::apply(put_all, fields_of_3(value));
    }
  }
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
  follower.quiet_ms = std::min<uint64_t>(follower.quiet_ms, kLongestQuiet / std::chrono::milliseconds(1));
  // Each node above adds to these.
  for (uint64_t* millis : {&row.lag_ms, &row.last_contact_ms}) *millis = to_millis(from_millis(*millis));
  row.id = follower.progress.follower_id;
  row.version = follower.progress.held.version;
  row.restore_id = follower.progress.restore_id;
}

// Its addresses come back in hellos, which must fit a message.
void check(const Redirect& redirect) {
  if (std::ranges::any_of(redirect.addresses,
                          [](const auto& each) { return each.size() > kMaxLabelBytes; })) {
    fail(Code::kCorrupt, "a relay's address is longer than {} bytes", kMaxLabelBytes);
  }
}

// A relay passes it on.
void check_name(const std::string& name) {
  if (name.size() > kMaxLabelBytes)
    fail(Code::kCorrupt, "a follower's name is longer than {} bytes", kMaxLabelBytes);
}

template <class T>
void get(Input& in, T& value) {
  ByteReader& reader = in.bytes;
  if constexpr (Number<T>) {
    value = static_cast<T>(get_up_to(reader, static_cast<uint64_t>(kLargest<T>)));
  } else if constexpr (Is<T, std::string>) {
    value = reader.sized();
  } else if constexpr (Is<T, Digest>) {
    value = reader.fixed<Digest>();
  } else if constexpr (Optional<T>) {
    if (get_up_to(reader, 1) != 0) get(in, value.emplace());
  } else if constexpr (List<T>) {
    for (uint64_t left = get_up_to(reader, kMaxListItems); left > 0; --left) get(in, value.emplace_back());
  } else if constexpr (SelfCoding<T>) {
    value = T::decode(reader);
    if constexpr (Is<T, Challenge>) check_name(value.name);
  } else {
    const auto get_all = [&](auto&... field) { (get(in, field), ...); };
    std::apply(get_all, fields(value));
    if constexpr (Extended<T>) {
      if ((in.flags & kHasAddedFields) != 0) std::apply(get_all, added_fields(value));
    }
    if constexpr (ExtendedIn3<T>) {
      if ((in.flags & kHasFieldsOf3) != 0) std::apply(get_all, fields_of_3(value));
    }
    if constexpr (Is<T, FollowerReport>) complete(value);
    if constexpr (Is<T, LinkFigures>)
      value.congestion_control = plain_text(value.congestion_control.substr(0, 16));
    if constexpr (Is<T, Redirect>) check(value);
    if constexpr (Is<T, Confirmation>) check_name(value.name);
  }
}

template <size_t Kind = 0>
Frame get_frame(Input& in, size_t kind) {
  if constexpr (Kind == std::variant_size_v<Frame>) {
    fail(Code::kCorrupt, "a fleet frame is of the unknown kind {}", kind);
  } else {
    if (kind != Kind) return get_frame<Kind + 1>(in, kind);
    std::variant_alternative_t<Kind, Frame> frame;
    get(in, frame);
    return frame;
  }
}

Message encode(const Frame& frame, unsigned protocol) {
  Output out{.protocol = protocol, .bytes = std::string(1, '\0')};
  std::visit([&](const auto& record) { put(out, record); }, frame);
  out.bytes[0] = static_cast<char>(frame.index() | out.flags);
  return std::make_shared<const std::string>(std::move(out.bytes));
}

}  // namespace

void Protocol::encode(std::string& out) { put_varint(out, kOldestFleetProtocol); }

Protocol Protocol::decode(ByteReader& reader) {
  if (const uint64_t theirs = reader.varint(); theirs != kOldestFleetProtocol) {
    fail(Code::kInvalid, "the nodes speak fleet protocols {} and {}; upgrade the older one", theirs,
         kOldestFleetProtocol);
  }
  return {};
}

Message encode_frame(const Frame& frame) { return encode(frame, kFleetProtocol); }

Frame decode_frame(Bytes bytes) {
  Input in{ByteReader(bytes)};
  const auto first = in.bytes.fixed<uint8_t>();
  in.flags = first & ~kKindMask;
  Frame frame = get_frame(in, first & kKindMask);
  if (!in.bytes.done()) fail(Code::kCorrupt, "a fleet frame has bytes after its end");
  return frame;
}

Message in_protocol(unsigned protocol, const Message& message) {
  const auto first = ByteReader(*message).fixed<uint8_t>();
  if ((first & kKindMask) >= (protocol == 1 ? kKindsOfProtocol1 : kKindsOfProtocol2)) return nullptr;
  const uint8_t unknown = protocol == 1 ? kHasAddedFields | kHasFieldsOf3 : kHasFieldsOf3;
  return (first & unknown) == 0 ? message : encode(decode_frame(*message), protocol);
}

std::string plain_text(std::string_view words) {
  std::string text(words.substr(0, 2 * kMaxLabelBytes));
  std::ranges::replace_if(text, [](char c) { return c < ' ' || c > '~'; }, '?');
  return text;
}

void send_unless_stalled(Link& link, Message message) {
  if (link.unsent_bytes() <= kStalledBytes) link.send(std::move(message));
}

}  // namespace tidemark
