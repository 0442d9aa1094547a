#include "fleet/parcel.h"

#include "base/hash.h"
#include "fleet/squeeze.h"

namespace tidemark {
namespace {

constexpr size_t kNameBytes = 16;
// A parcel costs a round trip.
constexpr size_t kLeastFrameBytes = 4 << 10;
// Three of the longest positions fit.
constexpr size_t kMostFrameBytes = 2 << 20;
constexpr size_t kLeastScrapBytes = 768;
constexpr size_t kMostScrapBytes = 4000;
constexpr size_t kMostScraps = kMostFrameBytes / kLeastScrapBytes + 1;
constexpr size_t kUpkeepBytes = 400;  // of each scrap in a store

std::string name_of(Bytes scrap) { return std::string(bytes_of(sha256({scrap})).substr(0, kNameBytes)); }

// The last 64 bytes decide where a scrap ends, so the same bytes make the same scraps in any frame.
size_t first_scrap_bytes(Bytes rest) {
  const size_t most = std::min(rest.size(), kMostScrapBytes);
  uint64_t hash = 0;
  for (size_t at = 0; at < most; ++at) {
    const uint64_t mixed = (static_cast<uint8_t>(rest[at]) + uint64_t{1}) * 0x9e3779b97f4a7c15;
    hash = (hash << 1) + (mixed ^ mixed >> 29) * 0xbf58476d1ce4e5b9;
    if (at >= kLeastScrapBytes && hash >> 54 == 0) return at;
  }
  return most;
}

Bytes name_at(Bytes names, size_t index) { return names.substr(index * kNameBytes, kNameBytes); }

}  // namespace

Message ScrapStore::find(const std::string& owner, Bytes name) {
  const auto found = places_.find({owner, std::string(name)});
  if (found == places_.end()) return nullptr;
  order_.splice(order_.begin(), order_, found->second);
  return found->second->second;
}

void ScrapStore::keep(const std::string& owner, Bytes name, Message scrap) {
  if (find(owner, name)) return;
  bytes_ += scrap->size() + kUpkeepBytes;
  order_.emplace_front(Key(owner, name), std::move(scrap));
  places_[order_.front().first] = order_.begin();
  for (; bytes_ > most_bytes_; order_.pop_back()) {
    bytes_ -= order_.back().second->size() + kUpkeepBytes;
    places_.erase(order_.back().first);
  }
}

std::optional<Parcel> Parcel::of(const Message& frame) {
  if (frame->size() < kLeastFrameBytes) return std::nullopt;
  const Message plain = uncompressed(frame);
  if (plain->size() > kMostFrameBytes || !is_one_of<Hello, Answer, BodyStart, NewLineage, SliceNews>(plain))
    return std::nullopt;
  Parcel parcel;
  for (ByteReader reader(*plain); !reader.done();) {
    const Bytes scrap = reader.take(first_scrap_bytes(reader.rest()));
    parcel.names_ += name_of(scrap);
    parcel.scraps_.push_back(std::make_shared<const std::string>(scrap));
  }
  return parcel;
}

Message Parcel::manifest() const { return encode_frame(ParcelManifest{names_}); }

std::vector<Message> Parcel::scraps_for(const Lacking& lacking) const {
  std::vector<Message> frames;
  std::optional<uint32_t> last;
  for (const uint32_t index : lacking.places) {
    if (index >= scraps_.size() || std::exchange(last, index) >= index)
      fail(Code::kCorrupt, "it asked for scraps that a parcel does not have");
    const std::optional<std::string> squeezed = squeeze(*scraps_[index]);
    frames.push_back(encode_frame(Scrap{squeezed.has_value(), squeezed.value_or(*scraps_[index])}));
  }
  return frames;
}

void Parcel::keep_in(ScrapStore& store, const std::string& owner) const {
  for (size_t index = 0; index < scraps_.size(); ++index)
    store.keep(owner, name_at(names_, index), scraps_[index]);
}

Message ParcelReceiver::take(const Message& message, Link& link) {
  if (message->empty() || !is_one_of<ParcelManifest, Scrap>(message)) return message;
  const Frame frame = decode_frame(*message);
  if (const auto* manifest = std::get_if<ParcelManifest>(&frame)) {
    if (is_stalled(link)) fail(Code::kIo, "it sends parcels but does not read");
    link.send(encode_frame(begin(*manifest)));
  } else {
    add(std::get<Scrap>(frame));
  }
  if (lacking_ > 0) return nullptr;
  std::string whole;
  for (size_t index = 0; index < names_.size() / kNameBytes; ++index) {
    whole += *scraps_.find(name_at(names_, index))->second;
    if (whole.size() > kMostFrameBytes) fail(Code::kCorrupt, "a parcel is too long");
  }
  scraps_.clear();
  names_ = {};
  return std::make_shared<const std::string>(std::move(whole));
}

Lacking ParcelReceiver::begin(const ParcelManifest& manifest) {
  const size_t scraps = manifest.names.size() / kNameBytes;
  if (lacking_ > 0 || scraps == 0 || scraps > kMostScraps || manifest.names.size() % kNameBytes != 0)
    fail(Code::kCorrupt, "a parcel's manifest is malformed or out of place");
  names_ = manifest.names;
  bytes_ = 0;
  Lacking lacking;
  for (uint32_t index = 0; index < scraps; ++index) {
    const auto [place, is_new] = scraps_.try_emplace(std::string(name_at(names_, index)));
    if (!is_new) continue;
    place->second = store_.find(owner_, place->first);
    place->second ? count(place->second) : lacking.places.push_back(index);
  }
  lacking_ = lacking.places.size();
  return lacking;
}

void ParcelReceiver::add(const Scrap& scrap) {
  const std::string bytes = scrap.squeezed ? unsqueeze(scrap.bytes) : scrap.bytes;
  const auto place = scraps_.find(name_of(bytes));
  if (place == scraps_.end() || place->second || bytes.size() > kMostScrapBytes)
    fail(Code::kCorrupt, "it sent a scrap that was not asked for");
  place->second = std::make_shared<const std::string>(bytes);
  count(place->second);
  store_.keep(owner_, place->first, place->second);
  --lacking_;
}

void ParcelReceiver::count(const Message& scrap) {
  bytes_ += scrap->size();
  if (bytes_ > kMostFrameBytes) fail(Code::kCorrupt, "a parcel is too long");
}

}  // namespace tidemark
