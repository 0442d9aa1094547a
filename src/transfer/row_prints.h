// What a receiver says of its rows in some key ranges, so that a source without its base can tell which of
// them it already has. docs/internals/transfer.md has the layout.
#pragma once

#include "transfer/held_tree.h"
#include "transfer/target_tree.h"

namespace tidemark {

// A row's hash covers its value if that is small, its key, and the key before it in the range. So where two
// trees share a hash, the row is the next one after that key in both.
struct HashedRows {
  // Nothing if the range has too many. Throws LocalDamage.
  static std::optional<HashedRows> of(const TargetTree& tree, const KeyRange& range);

  std::vector<uint64_t> hashes;
  std::vector<uint32_t> key_checksums;
  uint64_t read_bytes = 0;
};

struct RowQuestion {
  void encode(std::string& out) const;
  // Throws Error(kCorrupt).
  static RowQuestion decode(ByteReader& reader);

  KeyRange range;
  uint64_t samples = 0;
  uint64_t first_sum = 0;
  uint64_t end_sum = 0;
};

struct RowPrint {
  static RowPrint of(std::span<const uint64_t> hashes, const RowQuestion& question);
  static uint32_t sample_of(uint64_t hash) { return static_cast<uint32_t>(hash >> 32); }
  // Removes it from the front of `bytes`, if it is all there. Throws Error(kCorrupt).
  static std::optional<RowPrint> take(Bytes& bytes, const RowQuestion& question);
  void encode(std::string& out) const;

  uint32_t rows = 0;              // with none, or too many, it is 0 and the rest is empty
  std::vector<uint32_t> samples;  // of evenly spaced rows
  std::vector<uint64_t> sums;     // see row_sketch.h
};

// Answers a series of questions.
class RowPrinter {
 public:
  RowPrinter(TargetTree tree, std::string questions)
      : tree_(std::move(tree)), questions_(std::move(questions)) {}
  RowPrinter(const RowPrinter&) = delete;

  // That many more bytes of the prints, or fewer after some megabytes of reading. Throws LocalDamage, or
  // Error(kCorrupt) for a malformed question.
  std::string next(size_t bytes);
  [[nodiscard]] bool done() const { return reader_.done() && unsent_.empty(); }

 private:
  const TargetTree tree_;
  const std::string questions_;
  ByteReader reader_{questions_};
  std::string unsent_;
};

}  // namespace tidemark
