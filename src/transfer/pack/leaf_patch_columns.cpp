// Leaf patches in columns. Their new bytes mostly repeat the chunk's records, and then travel as places in
// those: journal/blind-steps.md.
#include "transfer/instruction.h"
#include "transfer/leaf_patches.h"
#include "transfer/pack/streams.h"

namespace tidemark {
namespace {

constexpr size_t kLeavesAhead = 4;
constexpr size_t kBytesAhead = 120;
constexpr size_t kShortestMatch = 5;
// Longer new bytes are mostly a sibling's cells, which only look like the records.
constexpr size_t kLongPiece = 200;
constexpr size_t kShortestMatchInLongPiece = 24;
// Short copies repeat from leaf to leaf, and long ones are random.
constexpr uint64_t kLongCopy = 127;

// The records of each leaf that has some, laid out much as in its cells.
class LeafTexts {
 public:
  struct Text {
    Bytes bytes;
    uint64_t age = 0;  // of its newest record
  };

  explicit LeafTexts(Bytes raw) {
    if (raw.empty()) return;
    const ChunkParts parts = ChunkParts::split(raw);
    Version newest = 0;
    for (InstructionReader reader(parts); !reader.done();) {
      const auto& [op, number, bound, record] = reader.next();
      if (closes_page(op) && newest != 0)
        ends_.emplace_back(text_.size(), parts.header.target - std::exchange(newest, 0));
      if (record.stamp == 0) continue;
      newest = std::max(newest, record.stamp);
      put_fixed(text_, record.stamp);
      text_.append(record.key).append(record.value.substr(0, Geometry::kLargestPage / 2));
    }
  }

  // How far on the next leaf of that age is, from 1; or 0.
  [[nodiscard]] uint64_t distance_to(uint64_t age) const {
    for (size_t i = next_; i < std::min(next_ + kLeavesAhead, ends_.size()); ++i) {
      if (ends_[i].second == age) return i - next_ + 1;
    }
    return 0;
  }
  Text advance(uint64_t distance) {
    if (distance > ends_.size() - next_) fail(Code::kCorrupt, "leaf patches do not fit their chunk");
    next_ += distance;
    const size_t start = next_ > 1 ? ends_[next_ - 2].first : 0;
    return {Bytes(text_).substr(start, ends_[next_ - 1].first - start), ends_[next_ - 1].second};
  }

 private:
  std::string text_;
  std::vector<std::pair<size_t, uint64_t>> ends_;  // each with its age
  size_t next_ = 0;
};

template <class Column>
struct Columns {
  Column leaves;
  Column pieces;
  Column long_copies_high;
  Column long_copies_low;
  Column literals;

  void for_each(const auto& visit) {
    for (Column* each : {&leaves, &pieces, &long_copies_high, &long_copies_low, &literals}) visit(*each);
  }
};

// Where the most of `bytes` comes soon in the text, and how much that is.
std::pair<size_t, size_t> longest_match(Bytes text, Bytes bytes) {
  std::pair<size_t, size_t> best;
  const Bytes near = text.substr(0, kBytesAhead);
  for (size_t at = near.find(bytes[0]); at != Bytes::npos; at = near.find(bytes[0], at + 1)) {
    if (const size_t size = common_prefix(text.substr(at), bytes); size > best.second) best = {at, size};
  }
  return best;
}

// Runs of literals, all but the last followed by a match. A match passes that part of the text.
void put_fresh(Columns<std::string>& out, Bytes fresh, Bytes& text) {
  const size_t shortest = fresh.size() > kLongPiece ? kShortestMatchInLongPiece
                                                    : std::clamp<size_t>(fresh.size(), 2, kShortestMatch);
  for (size_t at = 0; at + shortest <= fresh.size() && text.size() >= shortest;) {
    const auto [skipped, size] = longest_match(text, fresh.substr(at));
    if (size < shortest) {
      // A match in a long piece is found a little late, and far sooner.
      at += fresh.size() > kLongPiece ? kShortestMatchInLongPiece / 2 : 1;
      continue;
    }
    for (const size_t number : {2 * at + 1, skipped, size}) put_varint(out.pieces, number);
    out.literals.append(fresh.substr(0, at));
    fresh.remove_prefix(std::exchange(at, 0) + size);
    text.remove_prefix(skipped + size);
  }
  put_varint(out.pieces, 2 * fresh.size());
  out.literals.append(fresh);
}

void read_fresh(Columns<ByteReader>& in, ByteReader& text, std::string& fresh) {
  for (fresh.clear();;) {
    const uint64_t run = in.pieces.varint();
    fresh.append(in.literals.take(run / 2));
    if (run % 2 == 0) return;
    text.take(in.pieces.varint());
    fresh.append(text.take(in.pieces.varint()));
  }
}

void put_patch(Columns<std::string>& out, Bytes patch, Bytes text) {
  for (ByteReader pieces(patch);;) {
    put_fresh(out, pieces.sized(), text);
    if (pieces.done()) return put_varint(out.pieces, 0);
    const uint64_t size = pieces.varint() + 1;
    put_varint(out.pieces, std::min(size, kLongCopy));
    if (size >= kLongCopy) {
      put_varint(out.long_copies_high, size >> 8);
      put_fixed(out.long_copies_low, static_cast<uint8_t>(size));
    }
    put_varint(out.pieces, pieces.varint());
  }
}

void read_patch(Columns<ByteReader>& in, ByteReader text, std::string& fresh, std::string& patch) {
  for (patch.clear();;) {
    read_fresh(in, text, fresh);
    put_sized(patch, fresh);
    uint64_t size = in.pieces.varint();
    if (size == 0) return;
    if (size == kLongCopy) size = in.long_copies_high.varint() << 8 | in.long_copies_low.fixed<uint8_t>();
    put_varint(patch, size - 1);
    put_varint(patch, in.pieces.varint());
  }
}

}  // namespace

// Ages are all that the columns hold, so any target will do.
std::string pack_leaf_patches(Bytes patches, Bytes raw_chunk) {
  LeafTexts texts(raw_chunk);
  std::string hashes;
  Columns<std::string> columns;
  for (LeafPatchReader reader(patches, kVersionLimit); !reader.done();) {
    const std::optional<LeafPatch> patch = reader.next();
    put_varint(columns.leaves, patch ? patch->source + 1 : 0);
    if (!patch) continue;
    const uint64_t age = kVersionLimit - patch->birth;
    const uint64_t distance = texts.distance_to(age);
    put_varint(columns.leaves, distance);
    if (distance == 0) put_varint(columns.leaves, age);
    put_fixed(hashes, patch->hash);
    put_patch(columns, patch->bytes, distance != 0 ? texts.advance(distance).bytes : Bytes());
  }
  std::string packed;
  put_sized(packed, hashes);
  PackedWriter out;
  columns.for_each([&](const std::string& column) {
    out.put_sized_text(column);
    out.change_subject();
  });
  out.finish(packed, 1);
  return packed;
}

uint64_t count_leaf_patches(Bytes packed) { return ByteReader(packed).sized().size() / sizeof(Digest); }

std::string unpack_leaf_patches(Bytes packed, Bytes raw_chunk) {
  ByteReader reader(packed);
  ByteReader hashes(reader.sized());
  PackedReader in(reader, kMaxChunkBytes);
  const ByteReader none({});
  Columns<ByteReader> columns{none, none, none, none, none};
  columns.for_each([&](ByteReader& column) { column = ByteReader(in.sized_text()); });
  std::optional<LeafTexts> texts;
  LeafPatchWriter out(kVersionLimit);
  for (std::string fresh, patch; !columns.leaves.done();) {
    const uint64_t source = columns.leaves.varint();
    if (source == 0) {
      out.add(std::nullopt);
      continue;
    }
    const uint64_t distance = columns.leaves.varint();
    if (distance != 0 && !texts) texts.emplace(raw_chunk);
    const auto [text, age] =
        distance != 0 ? texts->advance(distance) : LeafTexts::Text{{}, columns.leaves.varint()};
    read_patch(columns, ByteReader(text), fresh, patch);
    out.add(LeafPatch{source - 1, kVersionLimit - age, hashes.fixed<Digest>(), patch});
  }
  return out.take();
}

}  // namespace tidemark
