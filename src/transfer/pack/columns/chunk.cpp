#include "transfer/pack/columns/chunk.h"

#include "transfer/pack/columns/bins.h"
#include "transfer/pack/columns/rows.h"
#include "transfer/pack/op_model.h"

namespace tidemark::columns {
namespace {

constexpr std::array kSectionsOfNumbers{kPageCounts, kCellCounts, kNumbers, kHashTags};

// Where little is left as text, a higher level costs little: journal/columns-by-name.md.
int level_for(Effort effort, size_t text_bytes, size_t raw_bytes) {
  if (effort != Effort::kNormal) return effort == Effort::kFast ? 1 : 15;
  return text_bytes < raw_bytes / 5 ? 7 : 3;
}

struct Packed {
  std::string bytes;
  size_t text_bytes = 0;
};

std::optional<Packed> pack_with(const ChunkParts& parts, bool whole, Effort effort) {
  Writer out;
  PackedWriter text(PackedWriter::Frames::kSeveral);
  put_ops(text.numbers, parts.sections[kOps]);
  for (const Section section : kSectionsOfNumbers) {
    std::vector<uint64_t> numbers;
    for (ByteReader reader(parts.sections[section]); !reader.done();) numbers.push_back(reader.varint());
    out.put_number(numbers.size());
    put_binned(out, numbers);
  }
  text.put_sized_text(parts.sections[kBounds]);
  text.change_subject();
  const Bytes records = parts.sections[kRecords];
  out.put_number(records.size());
  if (!put_rows(out, text, records, note_rows(parts), whole)) return std::nullopt;

  Packed packed{{}, text.text_size()};
  put_header(packed.bytes, parts.header);
  packed.bytes[0] |= kPackedInColumns;
  out.finish(packed.bytes);
  text.finish(packed.bytes, level_for(effort, packed.text_bytes, records.size()));
  return packed;
}

}  // namespace

std::optional<std::string> pack_chunk(const ChunkParts& parts, Effort effort) {
  const Bytes records = parts.sections[kRecords];
  std::optional<Packed> best = pack_with(parts, false, effort);
  // Columns lose to whole values where long runs of fields repeat, or the same names seldom come twice.
  if (!best ||
      (best->text_bytes <= records.size() / 2 && best->bytes.size() > estimate_compressed(records) * 3 / 4)) {
    std::optional<Packed> whole = pack_with(parts, true, effort);
    if (whole && (!best || whole->bytes.size() < best->bytes.size())) best = std::move(whole);
  }
  return best.transform([](Packed& packed) { return std::move(packed.bytes); });
}

std::string unpack_chunk(const ChunkHeader& header, ByteReader rest) {
  Reader in(rest);
  PackedReader text(rest, kMaxChunkBytes);
  std::array<std::string, kSections> sections;
  sections[kOps] = read_ops(text.numbers, kMaxChunkItems);
  for (const Section section : kSectionsOfNumbers) {
    std::vector<uint64_t> numbers(in.number(sections[kOps].size()));
    read_binned(in, numbers);
    for (const uint64_t number : numbers) {
      put_varint(sections[section], number);
      if (sections[section].size() > kMaxChunkBytes / 4) malformed();
    }
  }
  sections[kBounds] = text.sized_text();
  ChunkParts parts{header};
  std::ranges::copy(sections, parts.sections.begin());
  // The records are most of the bytes, so they are written in place.
  static_assert(kRecords + 1 == kSections);
  std::string raw = parts.join();
  raw.pop_back();
  const size_t size = in.number(kMaxChunkBytes);
  put_varint(raw, size);
  if (raw.size() + size > kMaxChunkBytes) malformed();
  read_rows(in, text, note_rows(parts), size, raw);
  return raw;
}

}  // namespace tidemark::columns
