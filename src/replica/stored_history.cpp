#include "replica/stored_history.h"

#include "history/format.h"

namespace tidemark {
namespace {

constexpr uint8_t kHistoryFormat = 1;
// Begins with the slice, so a release that knows none refuses the store.
constexpr uint8_t kSliceHistoryFormat = 2;
// The whole database, on a node that once had only a slice.
constexpr uint8_t kWidenedHistoryFormat = 3;

bool lists_added_ranges(Bytes history) {
  return history.starts_with(static_cast<char>(kSliceHistoryFormat)) ||
         history.starts_with(static_cast<char>(kWidenedHistoryFormat));
}

const Slice& or_all_keys(const SlicePtr& slice) {
  static const Slice all(kWholeDatabase, 0, "", SliceRanges({KeyRange()}));
  return slice ? *slice : all;
}

SlicePtr read_format_and_slice(ByteReader& reader) {
  const Bytes history = reader.rest();
  const uint8_t format = lists_added_ranges(history) ? static_cast<uint8_t>(history[0]) : kHistoryFormat;
  expect_format(reader, format, "the store's history");
  if (format != kSliceHistoryFormat) return nullptr;
  const auto hash = reader.fixed<Digest>();
  ByteReader encoded(reader.sized());
  thread_local SlicePtr last;
  if (!last || last->hash() != hash) last = Slice::decode(encoded);
  return last;
}

StoredHistory decode(const Label& label) {
  ByteReader reader(*label.history);
  StoredHistory history{.slice = read_format_and_slice(reader)};
  if (lists_added_ranges(*label.history)) history.added = AddedRanges::decode(reader);
  history.key.bytes = reader.fixed<decltype(history.key.bytes)>();
  history.lineage = std::make_shared<const Lineage>(Lineage::decode(reader));
  if (!reader.done()) history.header = SignedHeader::decode(reader);
  return history;
}

}  // namespace

std::shared_ptr<const std::string> StoredHistory::encode() const {
  std::string out;
  const bool widened = !slice && added.latest_in(KeyRange()) != 0;
  put_fixed(out, slice ? kSliceHistoryFormat : widened ? kWidenedHistoryFormat : kHistoryFormat);
  if (slice) {
    std::string encoded;
    slice->encode(encoded);
    put_fixed(out, slice->hash());
    put_sized(out, encoded);
  }
  if (slice || widened) added.encode(out);
  put_fixed(out, key.bytes);
  lineage->encode(out);
  if (header) header->encode(out);
  return std::make_shared<const std::string>(std::move(out));
}

std::optional<StoredHistory> StoredHistory::of(const Label& label) {
  if (label.version == 0) return std::nullopt;
  if (label.history->empty()) {
    fail(Code::kInvalid, "this store was made by the library, and has no history to replicate");
  }
  StoredHistory history = decode(label);
  if (history.header && history.header->point.version != label.version) history.header.reset();
  return history;
}

void require_on_history(const Label& label, Version version) {
  const auto history = StoredHistory::of(label);
  if (version == 0 || (history && !history->lineage->point_at(version).none())) return;
  fail(Code::kAbandoned,
       "version {} was dropped from history, as by a restore or promotion; start again from 0", version);
}

Label label_for(const PublicKey& key, const Position& position, uint64_t restore_id, const Label& before) {
  StoredHistory history{key, position.lineage, position.header, position.slice};
  if (lists_added_ranges(*before.history)) {
    StoredHistory last = decode(before);
    history.added = std::move(last.added);
    // At an idle primary the version stays the same, and a reader may have it from before the change.
    const Version held = last.header ? last.header->point.version : before.version;
    history.added.note_change(or_all_keys(last.slice), or_all_keys(position.slice),
                              std::max(position.version(), held + 1));
  } else if (position.slice && before.history->empty()) {
    // The directory may have been emptied, and have had any other ranges.
    history.added.note_all(position.version());
  }
  return {.version = position.version(),
          .commit_time_ms = position.header.commit_time_ms,
          .restore_id = restore_id,
          .history = history.encode()};
}

Label label_before(SliceId next, Label label, const PublicKey& key, Version whole_from) {
  if (next != kWholeDatabase || whole_from == 0) return label;
  StoredHistory history =
      label.history->empty()
          ? StoredHistory{key, std::make_shared<const Lineage>(Lineage().with({Epoch::kSkipped, 0, 1}))}
          : decode(label);
  // A slice's label may be an old one too, but label_for() then dates what it lacks by the next version.
  if (history.slice || history.added.latest_in(KeyRange()) >= whole_from) return label;
  // The witness has no ranges, so every range counts as gained.
  history.added.note_all(whole_from);
  label.history = history.encode();
  return label;
}

SlicePtr slice_in(const Label& label) {
  ByteReader reader(*label.history);
  return label.version == 0 || reader.done() ? nullptr : read_format_and_slice(reader);
}

LineagePtr lineage_in(const Label& label) {
  return StoredHistory::of(label).value_or(StoredHistory()).lineage;
}

std::optional<Position> place_of(const Label& label) {
  const auto history = StoredHistory::of(label);
  if (!history) return std::nullopt;
  return Position{{.database = database_id_of(history->key),
                   .point = history->lineage->point_at(label.version),
                   .slice_hash = slice_hash_of(history->slice)},
                  history->lineage,
                  history->slice};
}

Position position_of(const Snapshot& snapshot, const PublicKey& key, const Lineage& lineage) {
  auto own = std::make_shared<const Lineage>(lineage.up_to(snapshot.version()));
  const SignedHeader header{.database = database_id_of(key),
                            .point = own->point_at(snapshot.version()),
                            .commit_time_ms = snapshot.label().commit_time_ms,
                            .page_size = snapshot.pages().geometry().page_size,
                            .most_pages = snapshot.most_pages(),
                            .root_hash = snapshot.root_hash(),
                            .lineage_hash = own->hash()};
  return {header, std::move(own)};
}

}  // namespace tidemark
