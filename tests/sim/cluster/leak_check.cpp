#include "sim/cluster/leak_check.h"

#include "base/attempt.h"
#include "fleet/frames.h"
#include "transfer/instruction.h"
#include "transfer/stored_leaves.h"

namespace tidemark::sim {
namespace {

constexpr size_t kMarkBytes = sizeof(uint64_t);

uint64_t mark_at(Bytes bytes, size_t offset) { return load_fixed<uint64_t>(bytes.substr(offset).data()); }

// Their flat forms, one after another.
std::string expand_stored_leaves(Bytes raw) {
  const ChunkParts parts = ChunkParts::split(raw);
  const StoredLeafReader leaves({Geometry::kLargestPage}, parts.dictionaries);
  std::string all;
  for (ByteReader reader(parts.stored_leaves); !reader.done();) {
    std::string flat;
    Cells cells;
    all += leaves.read(reader.sized(), flat, cells).flat;
  }
  return all;
}

bool is_varied(uint64_t mark) {
  const Bytes bytes = bytes_of(mark);
  return std::set(bytes.begin(), bytes.end()).size() > kMarkBytes / 2;
}

}  // namespace

LeakCheck::LeakCheck(Cluster& cluster) : cluster_(cluster) {
  const std::vector<std::string>& keys = cluster.history.keys();
  while (secret_.size() < keys.size()) {
    const size_t run = cluster.random.skewed(1, 1 + keys.size() / 4);
    secret_.insert(secret_.end(), run, cluster.random.chance(0.3));
  }
  for (size_t i = 0; i < keys.size(); ++i) {
    if (secret_[i] && keys[i].size() >= kMarkBytes)
      marks_.insert(mark_at(keys[i], keys[i].size() - kMarkBytes));
  }
  // Only a mark that has several bytes of its own tells a key from its neighbours.
  for (size_t i = 0; i < keys.size(); ++i) {
    if (keys[i].size() < kMarkBytes) continue;
    const size_t shared = std::max(i == 0 ? 0 : common_prefix(keys[i - 1], keys[i]),
                                   i + 1 == keys.size() ? 0 : common_prefix(keys[i], keys[i + 1]));
    if (shared + kMarkBytes / 2 > keys[i].size()) marks_.erase(mark_at(keys[i], keys[i].size() - kMarkBytes));
  }
  cluster.network.set_tamper([this](const std::string& from, const std::string& to, const Message& message) {
    if (std::ranges::find(cluster_.machines, to, &Machine::name)->slice_token)
      look_at(from + " to " + to, *message);
    return std::vector{message};
  });
}

SliceRanges LeakCheck::draw_ranges() {
  const std::vector<std::string>& keys = cluster_.history.keys();
  SeededRandom& random = cluster_.random;
  std::vector<KeyRange> ranges;
  for (size_t left = random.skewed(0, 30); left > 0; --left) {
    const size_t first = random.below(keys.size());
    const size_t limit = std::min(keys.size(), first + random.skewed(1, keys.size()));
    size_t end = first;
    while (end < limit && !secret_[end]) ++end;
    if (end > first)
      ranges.push_back({first == 0 ? "" : keys[first], end == keys.size() ? "" : keys[end - 1] + '\0'});
  }
  return SliceRanges(ranges);
}

void LeakCheck::note_new_values() {
  const std::vector<std::string>& keys = cluster_.history.keys();
  for (; noted_ < cluster_.history.size(); ++noted_) {
    for (ByteReader reader(cluster_.history[noted_].commit.encoded()); !reader.done();) {
      const Operation operation = read_operation(reader);
      if (operation.kind != Operation::Kind::kPut || operation.value.size() < kMarkBytes) continue;
      const uint64_t mark = mark_at(operation.value, 0);
      if (secret_[std::ranges::lower_bound(keys, operation.key) - keys.begin()] && is_varied(mark))
        marks_.insert(mark);
    }
  }
}

void LeakCheck::look_at(const std::string& link, Bytes frame) {
  note_new_values();
  search(link, frame);
  auto decoded = attempt([&] { return decode_frame(frame); });
  if (!decoded) return;
  if (const auto* part = std::get_if<Part>(&*decoded)) {
    parts_[link] += part->bytes;
    if (part->last) decoded = attempt([&] { return decode_frame(std::exchange(parts_[link], {})); });
    if (!decoded) return;
  }
  if (std::holds_alternative<Welcome>(*decoded)) parts_[link].clear();
  std::vector<std::string> packed;
  if (auto* step = std::get_if<Step>(&*decoded)) packed = std::move(step->chunks);
  if (std::holds_alternative<BodyStart>(*decoded)) chunks_[link].clear();
  if (const auto* piece = std::get_if<Piece>(&*decoded)) {
    chunks_[link] += piece->bytes;
    if (piece->ends_chunk) packed.push_back(std::exchange(chunks_[link], {}));
  }
  for (const std::string& chunk : packed) {
    const auto raw = attempt([&] { return unpack(chunk); });
    if (!raw) continue;
    ++cluster_.tally["chunks searched for secrets"];
    search(link, *raw);
    if (!has_stored_leaves(*raw)) continue;
    ++cluster_.tally["chunks of stored leaves searched for secrets"];
    search(link, attempt([&] { return expand_stored_leaves(*raw); }).value_or(""));
  }
}

void LeakCheck::search(const std::string& link, Bytes bytes) {
  for (size_t offset = 0; offset + kMarkBytes <= bytes.size(); ++offset) {
    if (marks_.contains(mark_at(bytes, offset)))
      leak_ = "a key or value that is in no slice went from " + link;
  }
}

}  // namespace tidemark::sim
