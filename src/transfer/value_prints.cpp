#include "transfer/value_prints.h"

#include <set>

#include "base/byte_patch.h"
#include "base/hash.h"
#include "page/geometry.h"

namespace tidemark {
namespace {

// A part is its hash above its size.
constexpr unsigned kPrintSizeBits = kCoarsestGrain + 3;
constexpr size_t kAnchors = 3;
constexpr size_t kMostCandidates = 8;
constexpr uint64_t kMemoryPerValue = 256;  // for its entries in the two tables

uint64_t size_of(uint64_t part) { return part & ((uint64_t{1} << kPrintSizeBits) - 1); }

// Near the square root of the size, a print costs about as much as the parts that one edit spoils.
unsigned grain_for(uint64_t size, unsigned least) {
  return std::clamp<unsigned>(std::bit_width(size) / 2 + 1, least, kCoarsestGrain);
}

const std::array<uint64_t, 256>& gear() {
  static const auto kGear = [] {
    std::array<uint64_t, 256> table{};
    for (size_t byte = 0; byte < table.size(); ++byte)
      table[byte] = load_fixed<uint64_t>(bytes_of(sha256({bytes_of(static_cast<uint8_t>(byte))})).data());
    return table;
  }();
  return kGear;
}

std::vector<uint64_t> cut(Bytes value, unsigned grain) {
  const std::array<uint64_t, 256>& table = gear();
  const size_t usual = size_t{1} << grain;
  const uint64_t threshold = UINT64_MAX >> grain;
  std::vector<uint64_t> parts;
  uint64_t rolling = 0;  // of the last 64 bytes
  while (!value.empty()) {
    const size_t most = std::min(value.size(), 4 * usual);
    size_t size = 0;
    while (size < most) {
      rolling = 2 * rolling + table[static_cast<uint8_t>(value[size++])];
      if (rolling <= threshold && size >= usual / 8) break;
    }
    parts.push_back(crc64(value.substr(0, size)) << kPrintSizeBits | size);
    value.remove_prefix(size);
  }
  return parts;
}

// Returns the bytes that the copies cover.
uint64_t find_copies(const std::vector<uint64_t>& held, const std::vector<uint64_t>& wanted,
                     std::vector<ByteCopy>& copies) {
  std::vector<std::pair<uint64_t, uint64_t>> offsets;
  offsets.reserve(held.size());
  for (uint64_t from = 0; const uint64_t part : held) {
    offsets.emplace_back(part, from);
    from += size_of(part);
  }
  std::ranges::sort(offsets);
  uint64_t covered = 0;
  for (uint64_t at = 0; const uint64_t part : wanted) {
    const uint64_t size = size_of(part);
    const bool adjoins = !copies.empty() && copies.back().at + copies.back().size == at;
    if (adjoins &&
        std::ranges::binary_search(offsets, std::pair(part, copies.back().from + copies.back().size))) {
      copies.back().size += size;
      covered += size;
    } else if (const auto found = std::ranges::lower_bound(offsets, std::pair(part, uint64_t{0}));
               found != offsets.end() && found->first == part) {
      copies.push_back({at, found->second, size});
      covered += size;
    }
    at += size;
  }
  return covered;
}

}  // namespace

void put_print(std::string& out, Bytes key, Bytes value, unsigned least_grain) {
  const std::vector<uint64_t> parts = cut(value, grain_for(value.size(), least_grain));
  put_sized(out, key);
  put_varint(out, parts.size());
  for (const uint64_t part : parts) put_fixed(out, part);
}

uint64_t ValuePrints::memory_for(uint64_t values, uint64_t bytes, unsigned least_grain) {
  const unsigned grain = grain_for(bytes / std::max<uint64_t>(values, 1), least_grain);
  return values * kMemoryPerValue + (bytes >> grain) * sizeof(uint64_t);
}

void ValuePrints::add(Bytes prints) {
  for (ByteReader reader(prints); !reader.done();) {
    const Bytes key = reader.sized();
    const uint64_t count = reader.varint();
    if (key.empty() || key.size() > kMaxKeyBytes || count > reader.rest().size() / sizeof(uint64_t))
      fail(Code::kCorrupt, "the print of a value is malformed");
    Print print{.parts = std::vector<uint64_t>(count)};
    uint64_t size = 0;
    for (uint64_t& part : print.parts) size += size_of(part = reader.fixed<uint64_t>());
    print.grain = grain_for(size, least_grain_);
    memory_bytes_ += kMemoryPerValue + key.size() + count * sizeof(uint64_t);
    std::vector<uint64_t> lowest(std::min<size_t>(kAnchors, count));
    std::ranges::partial_sort_copy(print.parts, lowest);
    const auto added = prints_.emplace(key, std::move(print)).first;
    for (const uint64_t part : lowest) anchors_.emplace(part, added);
  }
}

std::optional<Bytes> ValuePrints::make_patch(Bytes key, Bytes value, std::string& patch) const {
  if (prints_.empty()) return std::nullopt;
  std::map<unsigned, std::vector<uint64_t>> cuts;
  const auto parts_at = [&](unsigned grain) -> const std::vector<uint64_t>& {
    return cuts.contains(grain) ? cuts[grain] : cuts[grain] = cut(value, grain);
  };
  std::set<Bytes> tried;
  Bytes best;
  uint64_t most_covered = 0;
  std::vector<ByteCopy> best_copies;
  const auto try_out = [&](Prints::const_iterator held) {
    if (tried.size() == kMostCandidates || !tried.insert(held->first).second) return;
    std::vector<ByteCopy> copies;
    const uint64_t covered = find_copies(held->second.parts, parts_at(held->second.grain), copies);
    if (covered <= most_covered) return;
    best = held->first;
    most_covered = covered;
    best_copies = std::move(copies);
  };

  if (const auto same_key = prints_.find(key); same_key != prints_.end()) try_out(same_key);
  // An edit may have carried its size across to another grain.
  for (const size_t size : {value.size(), value.size() * 7 / 8, value.size() * 9 / 8}) {
    if (most_covered > value.size() / 2) break;
    for (const uint64_t part : parts_at(grain_for(size, least_grain_))) {
      if (const auto anchor = anchors_.find(part); anchor != anchors_.end()) try_out(anchor->second);
    }
  }
  if (most_covered <= value.size() / 8) return std::nullopt;
  patch = byte_patch_with(best_copies, value);
  return best;
}

}  // namespace tidemark
