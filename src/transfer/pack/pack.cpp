#include "transfer/instruction.h"
#include "transfer/pack/blind_chunk.h"
#include "transfer/pack/columns/chunk.h"
#include "transfer/pack/op_model.h"
#include "transfer/pack/records.h"
#include "transfer/pack/series.h"
#include "transfer/pack/stored_chunk.h"

namespace tidemark {
namespace {

static_assert(static_cast<size_t>(Op::kCount) <= kOpSymbols);

constexpr size_t kShortChunkBytes = 200 << 10;
constexpr std::array kNumberSections{kPageCounts, kCellCounts, kNumbers, kHashTags};

int zstd_level(Effort effort) { return effort == Effort::kFast ? 1 : effort == Effort::kNormal ? 3 : 15; }

void put_varints(RangeEncoder& out, Bytes section) {
  Numbers numbers;
  for (ByteReader reader(section); !reader.done();) numbers.push_back(reader.varint());
  out.put_number(numbers.size());
  put_by_histogram(out, numbers);
}

std::string read_varints(RangeDecoder& in) {
  std::string section;
  for (const uint64_t number : read_by_histogram(in, in.number(kMaxChunkItems / 2)))
    put_varint(section, number);
  return section;
}

struct Attempt {
  std::string packed;
  size_t text_bytes = 0;
};

Attempt pack_parts(const ChunkParts& parts, Split split, Effort effort) {
  PackedWriter out;
  put_ops(out.numbers, parts.sections[kOps]);
  for (const Section section : kNumberSections) put_varints(out.numbers, parts.sections[section]);
  out.put_sized_text(parts.sections[kBounds]);
  out.change_subject();
  put_records(out, parts.sections[kRecords], split);

  Attempt attempt{{}, out.text_size()};
  put_header(attempt.packed, parts.header);
  out.finish(attempt.packed, zstd_level(effort));
  return attempt;
}

std::string pack_in_tables(const ChunkParts& parts, Bytes raw, Effort effort) {
  Attempt columns = pack_parts(parts, Split::kIntoFields, effort);
  // Columns lose to whole values where fields repeat together, as a customer's name and address do.
  const bool sure =
      columns.text_bytes > raw.size() / 2 || columns.packed.size() < estimate_compressed(raw) * 2 / 3;
  if (sure) return std::move(columns.packed);
  Attempt whole = pack_parts(parts, Split::kKeysOnly, effort);
  return std::move(whole.packed.size() < columns.packed.size() ? whole.packed : columns.packed);
}

}  // namespace

std::string pack(Bytes raw, Effort effort, Packing packing) {
  const ChunkParts parts = ChunkParts::split(raw);
  if (parts.header.patched != 0) return pack_blind_chunk(parts, effort);
  if (parts.header.has_stored_leaves) return pack_stored_chunk(parts, effort);

  if (packing == Packing::kTables) return pack_in_tables(parts, raw, effort);

  // Columns take some milliseconds to choose and some bytes to describe, which a short chunk may not repay.
  const bool is_short = raw.size() < kShortChunkBytes;
  std::optional<std::string> packed;
  if (!is_short || effort == Effort::kBest) packed = columns::pack_chunk(parts, effort);
  if (packed && !is_short) return std::move(*packed);
  std::string tables = pack_in_tables(parts, raw, effort);
  return std::move(packed && packed->size() < tables.size() ? *packed : tables);
}

bool is_in_columns(Bytes packed) { return !packed.empty() && (packed.front() & kPackedInColumns) != 0; }

std::string unpack(Bytes packed) {
  ByteReader reader(packed);
  ChunkParts parts{read_header(reader)};
  if (parts.header.patched != 0) return unpack_blind_chunk(parts.header, reader);
  if (parts.header.has_stored_leaves) return unpack_stored_chunk(parts.header, reader);
  if (is_in_columns(packed)) return columns::unpack_chunk(parts.header, reader);
  PackedReader in(reader, kMaxChunkBytes);
  std::array<std::string, kSections> sections;
  sections[kOps] = read_ops(in.numbers, kMaxChunkItems);
  for (const Section section : kNumberSections) sections[section] = read_varints(in.numbers);
  sections[kBounds] = in.sized_text();
  std::ranges::copy(sections, parts.sections.begin());
  // The records are most of the bytes, so they are written in place, after room for their usual length.
  static_assert(kRecords + 1 == kSections);
  constexpr size_t kLengthBytes = 3;
  std::string raw = parts.join();
  const size_t length_at = raw.size() - 1;
  raw.resize(length_at + kLengthBytes);
  read_records(in, raw);
  std::string length;
  put_varint(length, raw.size() - length_at - kLengthBytes);
  raw.replace(length_at, kLengthBytes, length);
  if (raw.size() > kMaxChunkBytes) RangeDecoder::malformed();
  return raw;
}

}  // namespace tidemark
