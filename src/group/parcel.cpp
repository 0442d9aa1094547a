#include "group/parcel.h"

#include <spdlog/spdlog.h>

#include "group/codec.h"
#include "transfer/pack/streams.h"

namespace tidemark::group {

std::string compressed(Bytes text) {
  constexpr int kZstdLevel = 3;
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
  for (Index index = previous; index < last;) entries.push_back(log.at(++index));
  const std::string packed = compressed(encoded(entries) + encoded(chains_of(entries)));
  std::deque<ParcelPart> parts;
  for (size_t at = from; at < packed.size(); at += kPartBytes)
    parts.push_back({{previous, last, at}, packed.substr(at, kPartBytes), at + kPartBytes >= packed.size()});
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
    const std::string text = decompressed(packed, 2 * kMostParcelBytes);
    ByteReader reader(text);
    auto entries = get<std::vector<EntryPtr>>(reader);
    std::vector<Chain> chains;
    get_added(reader, chains);
    set_chains(entries, chains);
    return entries;
  } catch (const Error& error) {
    spdlog::warn("ignored entries from the primary: {}", error.what());
    return {};
  }
}

}  // namespace tidemark::group
