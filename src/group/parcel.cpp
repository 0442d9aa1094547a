#include "group/parcel.h"

#include <spdlog/spdlog.h>

#include "group/codec.h"
#include "store/logged_commits.h"
#include "transfer/pack/streams.h"

namespace tidemark::group {
namespace {

constexpr int kZstdLevel = 3;
// The others are heartbeats with an old stamp, which renew no lease.
constexpr size_t kPartsToAFullOne = 10;

// Ids are random, and among the operations they would make those compress badly too. So they travel apart,
// with zeros in their place. `replace` gives as many bytes as it gets.
EntryPtr with_ids(const Entry& entry, const std::function<std::string(Bytes)>& replace) {
  constexpr size_t kRandomBytes = 11;
  auto copy = std::make_shared<Entry>(entry);
  if (!holds_commits(entry.record)) return copy;
  for (ByteReader reader = LoggedCommits(entry.record).reader; !reader.done(); reader.sized()) {
    const Bytes id = reader.sized().substr(0, kRandomBytes);
    copy->record.replace(id.data() - entry.record.data(), id.size(), replace(id));
  }
  return copy;
}

}  // namespace

std::string compressed(Bytes text) {
  PackedWriter writer;
  writer.put_sized_text(text);
  std::string packed;
  writer.finish(packed, kZstdLevel);
  return packed;
}

std::string decompressed(Bytes packed, size_t most_bytes) {
  return std::string(PackedReader(ByteReader(packed), most_bytes).sized_text());
}

std::deque<ParcelPart> parts_to_send(const GroupLog& log, Index previous, Index last, size_t from) {
  std::vector<EntryPtr> entries;
  std::string ids;
  const auto take_out = [&](Bytes id) {
    ids += id;
    return std::string(id.size(), '\0');
  };
  for (Index index = previous + 1; index <= last; ++index)
    entries.push_back(with_ids(*log.at(index), take_out));
  const std::string text = encoded(entries) + encoded(chains_of(entries));
  PackedWriter writer;
  writer.numbers.put_number(text.size() + ids.size());
  writer.put_text(text);
  writer.change_subject();
  writer.put_text(ids);
  std::string packed;
  writer.finish(packed, kZstdLevel);

  std::deque<ParcelPart> parts;
  for (size_t at = from; at < packed.size(); at += kPartBytes) {
    parts.push_back({{previous, last, at},
                     packed.substr(at, kPartBytes),
                     at + kPartBytes >= packed.size(),
                     parts.size() % kPartsToAFullOne != 0});
  }
  return parts;
}

std::vector<EntryPtr> ArrivingParcel::take(const ParcelPart& part) {
  const bool same = part.place.previous == held_.previous && part.place.last == held_.last;
  if (!same && part.place.offset == 0) {
    held_ = part.place;
    bytes_.clear();
  }
  if (part.place != held_) return {};
  bytes_ += part.bytes;
  held_.offset = bytes_.size();
  if (!part.ends) return {};
  const std::string packed = std::exchange(*this, ArrivingParcel()).bytes_;
  try {
    const std::string text = decompressed(packed, 3 * kMostParcelBytes);
    ByteReader reader(text);
    auto entries = get<std::vector<EntryPtr>>(reader);
    set_chains(entries, get<std::vector<Chain>>(reader));
    if (reader.done()) return entries;
    for (EntryPtr& entry : entries)
      entry = with_ids(*entry, [&](Bytes id) { return std::string(reader.take(id.size())); });
    return entries;
  } catch (const Error& error) {
    spdlog::warn("ignored entries from the primary: {}", error.what());
    return {};
  }
}

}  // namespace tidemark::group
