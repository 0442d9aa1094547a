// A body is a sequence of chunks that rebuild a tree when applied in order.
//   Encoder -> raw chunk -> pack -> (link, spool, log or file) -> unpack -> raw chunk -> Rebuilder
// pack and unpack are pure and thread-safe, and most of the work: run them on several chunks at once.
#pragma once

#include <memory>
#include <string>

#include "page/geometry.h"
#include "page/ref.h"

namespace tidemark {

// No chunk, raw or packed, is larger. Only one that holds a very large value comes near it.
constexpr size_t kMaxChunkBytes = kMaxValueBytes + (size_t{8} << 20);

// A raw chunk that has patched leaves ends with the primary's signature, or with as many zeros.
constexpr size_t kChunkSignatureBytes = 64;

struct ChunkInfo {
  // The pages that it makes, those of large values included. The Rebuilder holds it to this number, so a
  // receiver can decide from it whether a body fits in memory.
  uint64_t pages = 0;
  bool last = false;
  uint32_t permille = 1000;  // an estimate of the part of the body that is done after it
  bool borrows = false;      // it has Op::kBorrow
  uint64_t patched = 0;      // of its pages, the leaves that go as patches, which the primary must sign
  bool has_stored_leaves = false;
};

struct Chunk : ChunkInfo {
  std::string raw;
  std::string leaf_patches{};  // if its encoder makes them
  std::string leaf_changes{};  // likewise: a part of a ChangeBlock
  uint64_t value_bytes = 0;    // about those of the large values that it makes
};

// Throws Error(kCorrupt).
ChunkInfo describe_chunk(Bytes raw);

// By the first bytes of a chunk, raw or packed.
bool has_stored_leaves(Bytes start);

// A raw chunk without its cells, which still tells what held pages it needs. Null for a malformed one.
using Outline = std::shared_ptr<const std::string>;
Outline outline_of(Bytes raw);

enum class Effort : uint8_t {
  kFast,    // for a local disk or a link of several hundred Mbit/s
  kNormal,  // for live steps, and links of tens of Mbit/s
  kBest,    // for slower links, and files to be carried
};

enum class Packing : uint8_t {
  kTables,   // every release unpacks it
  kColumns,  // smaller, above all for irregular records, but 0.5.0 cannot unpack it
};

std::string pack(Bytes raw, Effort effort = Effort::kNormal, Packing packing = Packing::kTables);
// From its first byte alone.
bool is_in_columns(Bytes packed);
// Throws Error(kCorrupt) for bad bytes, and Error(kInvalid) for an unknown format.
std::string unpack(Bytes packed);

// A page of this node's own tree cannot be read, on the path to `key`. Pass that to DamageFinder::suspect.
class LocalDamage : public Error {
 public:
  LocalDamage(std::string key, const std::string& message)
      : Error(Code::kCorrupt, message), key_(std::move(key)) {}
  [[nodiscard]] const std::string& key() const { return key_; }

 private:
  std::string key_;
};

}  // namespace tidemark
