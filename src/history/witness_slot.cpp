#include "history/witness_slot.h"

namespace tidemark {
namespace {

constexpr Envelope kEnvelope{"TIDEWITN", 3, 1};
constexpr uint32_t kFirstFormatWithCanary = 3;

// Where 0.3.0 kept what only its promotions needed.
using FirstUnused = std::array<uint8_t, 16>;
using SecondUnused = std::array<uint8_t, 9>;

}  // namespace

std::string WitnessSlot::encode() const {
  std::string out;
  out.reserve(kBytes);
  const auto put = [&](const auto&... fields) { (put_fixed(out, fields), ...); };
  put(sequence, record.database, record.node_id, record.shown, record.restore_id, record.fenced_by,
      record.primary, record.doubt, record.just_restored, record.header.has_value());
  if (record.header) record.header->encode(out);
  put(record.spent, record.unvouched_start, record.unvouched_served);
  put(canary.stamp, record.log_end, record.key_stamp, record.copied, record.spent_answers, FirstUnused(),
      Point(), copies, SecondUnused(), tallied);
  put(canary.identity, closed, count_owed);
  TIDEMARK_CHECK(out.size() <= kBytes - kEnvelope.overhead());
  out.resize(kBytes - kEnvelope.overhead());
  return kEnvelope.wrap(out);
}

std::optional<WitnessSlot> WitnessSlot::decode(Bytes bytes, const Path& file) {
  const auto opened = kEnvelope.open(bytes.substr(0, kBytes), fmt::format("the witness {}", file.string()));
  if (!opened) return std::nullopt;
  ByteReader reader(opened->content);
  const auto get_one = [&]<class T>(T& field) {
    field = static_cast<T>(reader.fixed<std::conditional_t<std::is_same_v<T, bool>, uint8_t, T>>());
  };
  const auto get = [&](auto&&... fields) { (get_one(fields), ...); };

  WitnessSlot slot{.before_canaries = opened->format < kFirstFormatWithCanary};
  WitnessRecord& record = slot.record;
  bool has_header = false;
  Point given_up;
  get(slot.sequence, record.database, record.node_id, record.shown, record.restore_id, record.fenced_by,
      record.primary, record.doubt, record.just_restored, has_header);
  if (has_header) record.header = SignedHeader::decode(reader);
  // Each line was added by a release, and the earlier ones left zeros there.
  get(record.spent, record.unvouched_start, record.unvouched_served);
  get(slot.canary.stamp, record.log_end, record.key_stamp, record.copied, record.spent_answers, FirstUnused(),
      given_up, slot.copies, SecondUnused(), slot.tallied);
  get(slot.canary.identity, slot.closed, slot.count_owed);
  // Up to 0.3.0, what a restored follower gave up had a field of its own.
  if (!record.primary) record.spent = std::max(record.spent, given_up.version);
  return slot;
}

}  // namespace tidemark
