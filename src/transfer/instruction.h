// The raw form of a chunk: instructions in key order, with like fields kept together in sections.
// docs/internals/transfer.md says what each instruction does.
#pragma once

#include <array>
#include <vector>

#include "transfer/base_range.h"
#include "transfer/chunk.h"

namespace tidemark {

constexpr uint8_t kBodyFormat = 3;
constexpr uint8_t kBorrowingFormat = 4;   // the same, with Op::kBorrow
constexpr uint8_t kBlindFormat = 5;       // the same, with Op::kPatchLeaf
constexpr uint8_t kStoredFormat = 6;      // the same, with Op::kStoredLeaf
constexpr uint8_t kPackedInColumns = 16;  // added to the format of a chunk in Packing::kColumns
constexpr uint64_t kMaxChunkPages = uint64_t{1} << 16;
// No chunk has more instructions, nor more fields in its records.
constexpr size_t kMaxChunkItems = size_t{1} << 22;

enum class Op : uint8_t {
  kBegin,       // number: the root's level; record: its low bound as the key, its high bound as the value
  kOpen,        // bound: the page's high bound
  kOpenLast,    // the page ends where its parent does
  kOpenAsHeld,  // the page ends where the held page at the cursor does
  kClose,       // the page's birth is its newest stamp, or its newest child's birth
  kCloseAged,   // number: how long before the target the page was born
  kCopyPages,   // number: how many
  kCopyCells,   // number: how many
  kCopyRest,    // the entries up to the end of the held page at the cursor
  kWritten,     // number: how long before its stamp the next cell's value was written
  kLiteral,     // record
  // These take the place of a held cell: that with the record's key or, if it is empty, the next.
  kRestamp,      // record without a value
  kReplace,      // record
  kPatchFields,  // record, whose value is a patch
  kPatchBytes,   // likewise
  kOpenBefore,   // number: hash_tag() of the held page at whose low bound the page ends
  kKeyPrefix,    // number: how many bytes of the cursor go in front of the next record's key
  kBorrow,       // record, whose value is a sized key of the base (empty for its own) and a byte patch
  kPatchLeaf,    // record: a PatchRecord, which makes and closes the leaf that has just been opened
  kStoredLeaf,   // number: as for kCloseAged. It gives all the cells of the open leaf, as its record's value.
  kCount,
};

inline bool opens_page(Op op) {
  return op == Op::kOpen || op == Op::kOpenLast || op == Op::kOpenAsHeld || op == Op::kOpenBefore;
}
inline bool closes_page(Op op) {
  return op == Op::kClose || op == Op::kCloseAged || op == Op::kPatchLeaf || op == Op::kStoredLeaf;
}
inline bool uses_held(Op op) {
  return (op >= Op::kCopyPages && op <= Op::kCopyRest) || (op >= Op::kRestamp && op <= Op::kPatchBytes);
}

// Tells a held page that has a key from those few that precede it and have since been merged away.
inline uint64_t hash_tag(const Ref& ref) { return load_fixed<uint64_t>(bytes_of(hash_of(ref)).data()) >> 8; }

// A key as the bytes that it shares with the cursor, and the rest.
struct Bound {
  uint64_t shared = 0;
  Bytes rest;

  static Bound of(Bytes key, Bytes cursor);
  [[nodiscard]] std::string from(Bytes cursor) const;
};

struct Record {
  Version stamp = 0;
  Bytes key;
  Bytes value;
};

void put_record(std::string& out, const Record& record);
Record read_record(ByteReader& reader);

struct Instruction {
  Op op = Op::kCount;
  uint64_t number = 0;
  Bound bound;
  Record record;
};

struct ChunkHeader : ChunkInfo {
  uint64_t index = 0;
  Version target = 0;
  bool exact_base = false;  // whether it was encoded against the base itself
  uint32_t check = 0;       // of the finished pages whose parents are still open; not in the last chunk
  BaseRange bases{};        // if it has patched leaves
};

void put_header(std::string& out, const ChunkHeader& header);
// Throws as unpack does.
ChunkHeader read_header(ByteReader& reader);

enum Section : uint8_t { kOps, kPageCounts, kCellCounts, kNumbers, kHashTags, kBounds, kRecords, kSections };

struct Operands {
  Section number = kSections;  // kSections if there is none
  bool bound = false;
  bool record = false;
};

// `op` is below Op::kCount.
const Operands& operands_for(Op op);

// Views of a raw chunk's parts.
struct ChunkParts {
  ChunkHeader header;
  std::array<Bytes, kSections> sections;
  Bytes signature{};  // if it has patched leaves
  // If it has stored leaves: see transfer/stored_leaves.h.
  Bytes dictionaries{};
  Bytes stored_leaves{};

  static ChunkParts split(Bytes raw);
  [[nodiscard]] std::string join() const;
};

class InstructionWriter {
 public:
  void add(const Instruction& instruction);
  [[nodiscard]] size_t bytes() const;
  // Returns the raw chunk, and starts another.
  std::string take(const ChunkHeader& header, Bytes dictionaries = {});
  void shrink() {
    for (std::string& section : sections_) section.shrink_to_fit();
    stored_leaves_.shrink_to_fit();
  }

 private:
  std::array<std::string, kSections> sections_;
  std::string stored_leaves_;
  bool borrows_ = false;
  uint64_t patched_ = 0;
};

// Throws Error(kCorrupt).
class InstructionReader {
 public:
  explicit InstructionReader(const ChunkParts& parts);
  [[nodiscard]] size_t left() const { return sections_[kOps].rest().size(); }
  [[nodiscard]] bool done() const { return left() == 0; }
  Instruction next();
  [[nodiscard]] bool comes_next(Op op) const {
    return sections_[kOps].rest().starts_with(static_cast<char>(op));
  }
  // Likewise, but leaves out the record of a cell, and next() must not follow.
  Instruction skim();
  // Just after an opening: whether that page, or one below it, takes anything from a held page.
  [[nodiscard]] bool page_uses_held() const;
  // A reader of only the next `count` instructions.
  [[nodiscard]] InstructionReader first(size_t count) const;

 private:
  Instruction read(bool cell_records);

  std::array<ByteReader, kSections> sections_;
  ByteReader stored_leaves_;
};

// What a large value counts for in ChunkInfo::pages.
inline uint64_t pages_of_value(size_t size, Geometry geometry) { return size / geometry.page_size + 1; }

}  // namespace tidemark
