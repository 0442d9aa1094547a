#include "history/witness_slot.h"

namespace tidemark {
namespace {

constexpr Envelope kSlotEnvelope{"TIDEWITN", 3, 1};
constexpr uint32_t kFirstFormatWithCanary = 3;

// Where 0.3.0 kept what only its promotions needed.
using FirstUnused = std::array<uint8_t, 16>;
using SecondUnused = std::array<uint8_t, 9>;

auto& end_of_log(auto& record) {
  return record.entries_end.files_id != 0 ? record.entries_end.offset : record.log_end;
}

}  // namespace

std::optional<FileTally> WitnessSlot::tally_for(const WitnessRecord& later) const {
  if (later.shown.version < record.shown.version || end_of_log(later) < end_of_log(record))
    return std::nullopt;
  const uint64_t versions = later.shown.version - record.shown.version;
  const FileTally tally{sequence, versions, end_of_log(later) - end_of_log(record)};
  WitnessRecord told = record_at(tally);
  if (versions != 0 && told.header && later.header) told.header = later.header;
  return told == later ? std::optional(tally) : std::nullopt;
}

WitnessRecord WitnessSlot::record_at(const FileTally& tally) const {
  const auto [slot, versions, bytes] = tally;
  WitnessRecord later = record;
  if (slot != sequence) return later;
  later.shown.version += versions;
  end_of_log(later) += bytes;
  return later;
}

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
  put(canary.identity, closed, count_owed, record.entries_end);
  put(record.fenced_by_epoch, record.secret, record.epoch_key, record.whole_from);
  put(tally_file.stamp, tally_file.identity);
  TIDEMARK_CHECK(out.size() <= kBytes - kSlotEnvelope.overhead());
  out.resize(kBytes - kSlotEnvelope.overhead());
  return kSlotEnvelope.wrap(out);
}

std::optional<WitnessSlot> WitnessSlot::decode(Bytes bytes, const Path& file) {
  const auto opened =
      kSlotEnvelope.open(bytes.substr(0, kBytes), fmt::format("the witness {}", file.string()));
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
  get(slot.canary.identity, slot.closed, slot.count_owed, record.entries_end);
  get(record.fenced_by_epoch, record.secret, record.epoch_key, record.whole_from);
  get(slot.tally_file.stamp, slot.tally_file.identity);
  // Up to 0.3.0, what a restored follower gave up had a field of its own.
  if (!record.primary) record.spent = std::max(record.spent, given_up.version);
  return slot;
}

}  // namespace tidemark
