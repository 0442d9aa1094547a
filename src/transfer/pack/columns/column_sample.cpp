#include "transfer/pack/columns/column_sample.h"

#include "transfer/pack/columns/text_hash.h"

namespace tidemark::columns {
namespace {

constexpr size_t kFieldsSampled = 48;
constexpr size_t kKeysCounted = 512;
constexpr size_t kLeastUses = 4;  // of a part of keys, on average
constexpr size_t kLongestTail = 18;
constexpr size_t kLongestCut = 400;
constexpr size_t kMostWordsCut = 16;

std::vector<Bytes> sample_of(const Column& column, size_t most = kFieldsSampled) {
  std::vector<Bytes> sample(std::min(most, column.fields.size()));
  for (size_t i = 0; i < sample.size(); ++i)
    sample[i] = column.fields[i * column.fields.size() / sample.size()].bytes();
  return sample;
}

size_t count_distinct(std::span<const Bytes> sample, const auto& hash_of) {
  std::vector<uint64_t> hashes(sample.size());
  std::ranges::transform(sample, hashes.begin(), hash_of);
  std::ranges::sort(hashes);
  return hashes.size() - std::ranges::unique(hashes).size();
}

uint64_t hash_of_start(Bytes field) { return TextHash()(field.substr(0, kLongestCut)); }

struct Arrangements {
  size_t distinct = 0;
  size_t parts = 0;  // in all
};

Arrangements arrangements_of(std::span<const Bytes> sample, Context::Ending ending) {
  Arrangements found;
  found.distinct = count_distinct(sample, [&](Bytes field) {
    uint64_t hash = 0;
    for (const char* at = field.begin(); at != field.end();) {
      const char* const after = field_end(ending, at, field.end());
      found.parts += after != nullptr ? 1 : 0;
      hash = mix(hash, after != nullptr ? 0 : *at);
      at = after != nullptr ? after : at + 1;
    }
    return hash;
  });
  return found;
}

// Then zstd gains more from whole fields than columns would from their parts.
bool neighbours_match(const Column& column, std::span<const Bytes> sample) {
  constexpr size_t kRun = 12;
  std::string near;
  std::string far;
  for (size_t i = 0; i < sample.size(); ++i) {
    near.append(column.fields[i / kRun * kRun * column.fields.size() / sample.size() + i % kRun].bytes());
    far.append(sample[i]);
  }
  return 4 * estimate_compressed(near) * far.size() < 3 * estimate_compressed(far) * near.size();
}

}  // namespace

std::optional<PatternFinder> finder_for(const Column& column) {
  if (column.content == Column::kOpaque) return std::nullopt;
  if (column.content == Column::kVarints) return PatternFinder(Notation::kVarint);
  if (column.content == Column::kFixed) return PatternFinder(Notation::kFixed);
  const std::vector<Bytes> sample = sample_of(column);
  std::array<size_t, 3> votes{};
  for (const Bytes field : sample) {
    if (field.size() <= kLongestPatterned) ++votes[static_cast<size_t>(notation_of_text(field))];
  }
  const size_t hex = votes[1] >= votes[2] ? 1 : 2;
  PatternFinder finder(static_cast<Notation>(votes[hex] > sample.size() / 4 ? hex : 0));
  const size_t patterns = count_distinct(sample, [&](Bytes field) {
    return hash_of_start(field.size() > kLongestPatterned ? field : finder.split(field));
  });
  if (patterns > sample.size() / 2 || 3 * patterns > 2 * count_distinct(sample, hash_of_start))
    return std::nullopt;
  return finder;
}

Bytes tail_of(Bytes field) {
  size_t size = 0;
  for (size_t digits = 1; digits <= std::min(field.size(), kLongestTail); ++digits) {
    const char digit = field[field.size() - digits];
    if (digit < '0' || digit > '9') break;
    if (digit != '0') size = digits;
  }
  return field.substr(field.size() - size);
}

bool has_tails(const Column& column) {
  const size_t count =
      std::ranges::count_if(sample_of(column), [](Bytes field) { return tail_of(field).size() >= 3; });
  return count > kFieldsSampled * 7 / 8;
}

bool begin_alike(const Column& column) {
  const std::vector<Field>& fields = column.fields;
  size_t shared = 0;
  size_t all = 0;
  for (size_t i = 1; i < fields.size(); i += fields.size() / kFieldsSampled + 1) {
    if (fields[i].size > kLongestCut || fields[i - 1].bytes() == fields[i].bytes()) continue;
    shared += common_prefix(fields[i - 1].bytes(), fields[i].bytes());
    all += fields[i].size;
  }
  return fields.size() > kFieldsSampled && 3 * shared > 2 * all;
}

Bytes head_of(Bytes key) {
  const auto end = std::ranges::find_if(
      key, [](char byte) { return byte == '/' || byte == ':' || byte == '|' || byte == '#'; });
  return end == key.end() ? Bytes() : Bytes(key.begin(), end + 1);
}

// Leaving out what a key shares with the one before does nothing for the first part in which they differ.
size_t heads_of(const Column& keys) {
  const std::vector<Field>& fields = keys.fields;
  if (fields.size() < kKeysCounted) return 0;
  const auto part_of = [&](size_t row, size_t place) {
    Bytes key = fields[row].bytes();
    for (; place > 0; --place) key.remove_prefix(head_of(key).size());
    return head_of(key);
  };
  for (size_t place = kMostHeads; place-- > 0;) {
    size_t changes = 0;
    size_t lacking = 0;
    for (size_t i = 0; i < kFieldsSampled; ++i) {
      const size_t row = 1 + i * (fields.size() - 1) / kFieldsSampled;
      changes += part_of(row, place) != part_of(row - 1, place) ? 1 : 0;
      lacking += part_of(row, place).empty() ? 1 : 0;
    }
    if (changes < kFieldsSampled / 4 || lacking > kFieldsSampled / 8) continue;
    std::vector<Bytes> parts(kKeysCounted);
    for (size_t i = 0; i < parts.size(); ++i) parts[i] = part_of(i * fields.size() / parts.size(), place);
    // With fewer repeats, each part would come only a few times in the chunk.
    const size_t repeats = parts.size() - count_distinct(parts, hash_of_start);
    if (repeats * fields.size() >= kLeastUses * parts.size() * parts.size() / 2) return place + 1;
  }
  return 0;
}

bool may_be_cut(const Column& column) {
  return column.content == Column::kText && column.fields.size() >= 2 * kFieldsSampled;
}

std::optional<Context::Ending> finer_ending_for(const Column& column) {
  const std::vector<Bytes> sample = sample_of(column);
  const size_t size = sample.size();
  if (std::ranges::max(sample, {}, &Bytes::size).size() > kLongestCut ||
      count_distinct(sample, hash_of_start) <= size * 3 / 4)
    return std::nullopt;
  // Prose has no arrangement. Nor has it so many numbers.
  const auto words = arrangements_of(sample, Context::kWord);
  const auto pieces = arrangements_of(sample, Context::kPiece);
  const size_t with_digits = std::ranges::count_if(
      sample, [](Bytes field) { return field.find_first_of("0123456789") != Bytes::npos; });
  const bool by_words = words.distinct <= size / 12 && words.parts >= 4 * size &&
                        words.parts <= kMostWordsCut * size && with_digits == size;
  const bool by_pieces =
      pieces.distinct <= size / 2 && 2 * pieces.parts >= 5 * size && words.parts < 2 * pieces.parts;
  if ((!by_words && !by_pieces) || finder_for(column) || neighbours_match(column, sample))
    return std::nullopt;
  return by_words ? Context::kWord : Context::kPiece;
}

}  // namespace tidemark::columns
