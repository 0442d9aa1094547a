#include "transfer/leaf_changes.h"

#include "transfer/chunk.h"
#include "transfer/pack/streams.h"

namespace tidemark {
namespace {

constexpr uint64_t kSameHigh = 1;
constexpr uint64_t kSameLow = 2;
constexpr unsigned kChangeFlagBits = 2;

// The checksum matters: the primary signs whatever it joins from these bytes.
std::string pack_changes(Bytes block) {
  std::string packed;
  put_fixed(packed, crc32c(block));
  PackedWriter out;
  out.put_sized_text(block);
  out.finish(packed, 1);
  return packed;
}

}  // namespace

void put_change(std::string& block, const LeafChange& change) {
  const auto& [leaf, source, same_high, patch] = change;
  const bool same_low = source.low == leaf.low;
  put_sized(block, leaf.low);
  put_varint(block, leaf.birth);
  put_varint(block, (leaf.birth - source.birth) << kChangeFlagBits | (same_low ? kSameLow : 0) |
                        (same_high ? kSameHigh : 0));
  if (!same_low) put_sized(block, source.low);
  put_sized(block, patch);
}

void read_changes(Bytes block, std::vector<LeafChange>& changes) {
  for (ByteReader reader(block); !reader.done();) {
    const LeafName leaf{reader.sized(), reader.varint()};
    const uint64_t flagged_age = reader.varint();
    const LeafName source{(flagged_age & kSameLow) != 0 ? leaf.low : reader.sized(),
                          leaf.birth - (flagged_age >> kChangeFlagBits)};
    changes.push_back({leaf, source, (flagged_age & kSameHigh) != 0, reader.sized()});
  }
}

ChangeRun ChangeRun::of_step(Version base, Version target, ChangeBlock block) {
  return {.steps = {{base, target}}, .read = [block = std::move(block)](size_t) { return block; }};
}

MergedChanges merge_changes(const ChangeRuns& steps, size_t block_bytes) {
  MergedChanges merged;
  std::vector<LeafChange> changes;
  for (const auto& step : steps) {
    merged.run.steps.push_back(step->steps.at(0));
    read_changes(*step->read(0), changes);
  }
  std::ranges::stable_sort(changes, std::less(), &LeafChange::leaf);
  std::string block;
  for (const LeafChange& change : changes) {
    if (block.size() >= block_bytes) {
      merged.packed.push_back(pack_changes(block));
      merged.run.starts.push_back({std::string(change.leaf.low), change.leaf.birth});
      block.clear();
    }
    put_change(block, change);
  }
  merged.packed.push_back(pack_changes(block));
  return merged;
}

ChangeBlock unpack_changes(Bytes packed) {
  ByteReader reader(packed);
  const auto checksum = reader.fixed<uint32_t>();
  PackedReader in(reader, kMaxChunkBytes);
  const Bytes block = in.sized_text();
  if (crc32c(block) != checksum) fail(Code::kCorrupt, "kept leaf patches are damaged");
  return std::make_shared<const std::string>(block);
}

}  // namespace tidemark
