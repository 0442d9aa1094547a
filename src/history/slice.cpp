#include "history/slice.h"

namespace tidemark {
namespace {

// Keeps the hash apart from those of pages and lineages.
constexpr Bytes kHashDomain = "tidemark slice 1";

}  // namespace

Slice::Slice(SliceId id, uint64_t number, std::string name, SliceRanges ranges)
    : id_(id), number_(number), name_(std::move(name)), ranges_(std::move(ranges)) {
  std::string encoded;
  encode(encoded);
  hash_ = sha256({kHashDomain, encoded});
}

void Slice::encode(std::string& out) const {
  put_fixed(out, id_);
  put_varint(out, number_);
  put_sized(out, name_);
  ranges_.encode(out);
}

SlicePtr Slice::decode(ByteReader& reader) {
  const auto id = reader.fixed<SliceId>();
  const uint64_t number = reader.varint();
  const Bytes name = reader.sized();
  if (id == kWholeDatabase || name.size() > kLongestSliceName)
    fail(Code::kCorrupt, "a slice has no id, or a name of more than {} bytes", kLongestSliceName);
  return std::make_shared<const Slice>(id, number, std::string(name), SliceRanges::decode(reader));
}

}  // namespace tidemark
