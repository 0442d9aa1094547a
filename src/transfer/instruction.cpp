#include "transfer/instruction.h"

namespace tidemark {
namespace {

constexpr Operands operands_of(Op op) {
  switch (op) {
    case Op::kBegin:
      return {.number = kNumbers, .record = true};
    case Op::kOpen:
      return {.bound = true};
    case Op::kCloseAged:
    case Op::kWritten:
    case Op::kKeyPrefix:
    case Op::kStoredLeaf:
      return {.number = kNumbers};
    case Op::kOpenBefore:
      return {.number = kHashTags};
    case Op::kCopyPages:
      return {.number = kPageCounts};
    case Op::kCopyCells:
      return {.number = kCellCounts};
    case Op::kLiteral:
    case Op::kRestamp:
    case Op::kReplace:
    case Op::kPatchFields:
    case Op::kPatchBytes:
    case Op::kBorrow:
    case Op::kPatchLeaf:
      return {.record = true};
    default:
      return {};
  }
}

constexpr auto kOperands = [] {
  std::array<Operands, static_cast<size_t>(Op::kCount)> table;
  for (size_t op = 0; op < table.size(); ++op) table[op] = operands_of(static_cast<Op>(op));
  return table;
}();

uint8_t format_of(const ChunkHeader& header) {
  if (header.patched != 0) return kBlindFormat;
  if (header.has_stored_leaves) return kStoredFormat;
  return header.borrows ? kBorrowingFormat : kBodyFormat;
}

}  // namespace

const Operands& operands_for(Op op) { return kOperands[static_cast<size_t>(op)]; }

void put_header(std::string& out, const ChunkHeader& header) {
  put_fixed(out, format_of(header));
  put_varint(out, header.index << 2 | (header.exact_base ? 2 : 0) | (header.last ? 1 : 0));
  put_varint(out, header.pages);
  put_varint(out, header.target);
  if (header.patched != 0) {
    for (const uint64_t number : {header.patched, header.bases.first, header.bases.last})
      put_varint(out, number);
  }
  if (header.last) return;
  put_fixed(out, header.check);
  put_varint(out, header.permille);
}

ChunkHeader read_header(ByteReader& reader) {
  const uint8_t format = reader.fixed<uint8_t>() & ~kPackedInColumns;
  if (format < kBodyFormat || format > kStoredFormat) {
    fail(Code::kInvalid, "a chunk has format {}, and this release reads formats {} to {}", format,
         kBodyFormat, kStoredFormat);
  }
  ChunkHeader header;
  header.borrows = format == kBorrowingFormat;
  header.has_stored_leaves = format == kStoredFormat;
  const uint64_t position = reader.varint();
  header.index = position >> 2;
  header.exact_base = (position & 2) != 0;
  header.last = (position & 1) != 0;
  header.pages = reader.varint();
  header.target = reader.varint();
  if (format == kBlindFormat) {
    header.patched = reader.varint();
    header.bases = {reader.varint(), reader.varint()};
    if (header.patched == 0 || header.patched > header.pages)
      fail(Code::kCorrupt, "a chunk claims {} patched leaves", header.patched);
  }
  if (header.pages > kMaxChunkPages) fail(Code::kCorrupt, "a chunk claims {} pages", header.pages);
  if (header.target >= kVersionLimit) fail(Code::kCorrupt, "a chunk's target is not a version");
  if (header.last) return header;
  header.check = reader.fixed<uint32_t>();
  header.permille = std::min<uint64_t>(reader.varint(), 1000);
  return header;
}

Bound Bound::of(Bytes key, Bytes cursor) {
  const size_t shared = common_prefix(key, cursor);
  return {shared, key.substr(shared)};
}

std::string Bound::from(Bytes cursor) const {
  if (shared > cursor.size() || shared + rest.size() > kMaxKeyBytes + 1) {
    fail(Code::kCorrupt, "a chunk has a malformed bound");
  }
  return std::string(cursor.substr(0, shared)).append(rest);
}

void put_record(std::string& out, const Record& record) {
  put_varint(out, record.stamp);
  put_sized(out, record.key);
  put_sized(out, record.value);
}

Record read_record(ByteReader& reader) { return {reader.varint(), reader.sized(), reader.sized()}; }

ChunkInfo describe_chunk(Bytes raw) {
  ByteReader reader(raw);
  return read_header(reader);
}

bool has_stored_leaves(Bytes start) { return start.starts_with(static_cast<char>(kStoredFormat)); }

ChunkParts ChunkParts::split(Bytes raw) {
  ByteReader reader(raw);
  ChunkParts parts{read_header(reader)};
  for (Bytes& section : parts.sections) section = reader.sized();
  if (parts.header.patched != 0) parts.signature = reader.take(kChunkSignatureBytes);
  if (parts.header.has_stored_leaves) {
    parts.dictionaries = reader.sized();
    parts.stored_leaves = reader.sized();
  }
  if (!reader.done()) fail(Code::kCorrupt, "a chunk has bytes past its end");
  return parts;
}

std::string ChunkParts::join() const {
  std::string raw;
  size_t size = dictionaries.size() + stored_leaves.size();
  for (const Bytes section : sections) size += section.size();
  raw.reserve(size + 64 + kChunkSignatureBytes);
  put_header(raw, header);
  for (const Bytes section : sections) put_sized(raw, section);
  if (header.patched != 0) raw.append(signature).append(kChunkSignatureBytes - signature.size(), '\0');
  if (format_of(header) == kStoredFormat) {
    put_sized(raw, dictionaries);
    put_sized(raw, stored_leaves);
  }
  return raw;
}

void InstructionWriter::add(const Instruction& instruction) {
  const Operands operands = operands_of(instruction.op);
  borrows_ |= instruction.op == Op::kBorrow;
  patched_ += instruction.op == Op::kPatchLeaf ? 1 : 0;
  sections_[kOps].push_back(static_cast<char>(instruction.op));
  if (operands.number != kSections) put_varint(sections_[operands.number], instruction.number);
  if (operands.bound) {
    put_varint(sections_[kBounds], instruction.bound.shared);
    put_sized(sections_[kBounds], instruction.bound.rest);
  }
  if (operands.record) put_record(sections_[kRecords], instruction.record);
  if (instruction.op == Op::kStoredLeaf) put_sized(stored_leaves_, instruction.record.value);
}

size_t InstructionWriter::bytes() const {
  size_t total = stored_leaves_.size();
  for (const std::string& section : sections_) total += section.size();
  return total;
}

std::string InstructionWriter::take(const ChunkHeader& header, Bytes dictionaries) {
  ChunkParts parts{.header = header, .dictionaries = dictionaries, .stored_leaves = stored_leaves_};
  parts.header.has_stored_leaves = !stored_leaves_.empty();
  parts.header.borrows = std::exchange(borrows_, false);
  parts.header.patched = std::exchange(patched_, 0);
  std::ranges::copy(sections_, parts.sections.begin());
  std::string raw = parts.join();
  for (std::string& section : sections_) section.clear();
  stored_leaves_.clear();
  return raw;
}

InstructionReader::InstructionReader(const ChunkParts& parts)
    : sections_(
          std::apply([](auto... section) { return std::array{ByteReader(section)...}; }, parts.sections)),
      stored_leaves_(parts.stored_leaves) {}

InstructionReader InstructionReader::first(size_t count) const {
  InstructionReader part = *this;
  part.sections_[kOps] = ByteReader(part.sections_[kOps].take(count));
  return part;
}

bool InstructionReader::page_uses_held() const {
  size_t depth = 1;
  for (const char byte : sections_[kOps].rest()) {
    const auto op = static_cast<Op>(byte);
    if (uses_held(op) || op == Op::kPatchLeaf) return true;
    if (opens_page(op)) ++depth;
    if (closes_page(op) && --depth == 0) break;
  }
  return false;
}

inline Instruction InstructionReader::read(bool cell_records) {
  Instruction instruction{static_cast<Op>(sections_[kOps].fixed<uint8_t>())};
  if (instruction.op >= Op::kCount) fail(Code::kCorrupt, "a chunk has an unknown instruction");
  const Operands& operands = kOperands[static_cast<size_t>(instruction.op)];
  if (operands.number != kSections) instruction.number = sections_[operands.number].varint();
  if (operands.bound) instruction.bound = {sections_[kBounds].varint(), sections_[kBounds].sized()};
  if (cell_records ? operands.record : instruction.op == Op::kBegin)
    instruction.record = read_record(sections_[kRecords]);
  if (cell_records && instruction.op == Op::kStoredLeaf) instruction.record.value = stored_leaves_.sized();
  return instruction;
}

[[gnu::flatten]] Instruction InstructionReader::next() { return read(true); }
Instruction InstructionReader::skim() { return read(false); }

}  // namespace tidemark
