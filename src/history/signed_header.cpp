#include "history/signed_header.h"

#include "history/format.h"

namespace tidemark {
namespace {

constexpr uint8_t kHeaderFormat = 1;
constexpr uint8_t kSliceHeaderFormat = 2;

std::string_view purpose_of(const SignedHeader& header) {
  return header.slice_hash ? "slice header" : "header";
}

std::string signed_bytes(const SignedHeader& header) {
  std::string out;
  put_fixed(out, header.slice_hash ? kSliceHeaderFormat : kHeaderFormat);
  put_fixed(out, header.database);
  put_fixed(out, header.point);
  put_fixed(out, header.commit_time_ms);
  put_fixed(out, header.page_size);
  put_fixed(out, header.most_pages);
  put_fixed(out, header.root_hash);
  put_fixed(out, header.lineage_hash);
  if (header.slice_hash) put_fixed(out, *header.slice_hash);
  return out;
}

}  // namespace

DatabaseId database_id_of(const PublicKey& key) {
  return load_fixed<DatabaseId>(bytes_of(sha256({bytes_of(key.bytes)})).data());
}

void SignedHeader::sign(const PrimaryKey& key) {
  signature = key.sign(purpose_of(*this), signed_bytes(*this));
}

bool SignedHeader::signed_by(const KeyRing& keys) const {
  return keys.verify(purpose_of(*this), signed_bytes(*this), signature);
}

void SignedHeader::encode(std::string& out) const {
  out += signed_bytes(*this);
  put_fixed(out, signature);
}

SignedHeader SignedHeader::decode(ByteReader& reader) {
  const bool sliced = reader.rest().starts_with(static_cast<char>(kSliceHeaderFormat));
  expect_format(reader, sliced ? kSliceHeaderFormat : kHeaderFormat, "a signed header");
  return {.database = reader.fixed<DatabaseId>(),
          .point = reader.fixed<Point>(),
          .commit_time_ms = reader.fixed<uint64_t>(),
          .page_size = reader.fixed<uint32_t>(),
          .most_pages = reader.fixed<uint64_t>(),
          .root_hash = reader.fixed<Digest>(),
          .lineage_hash = reader.fixed<Digest>(),
          .slice_hash = sliced ? std::optional(reader.fixed<Digest>()) : std::nullopt,
          .signature = reader.fixed<Signature>()};
}

}  // namespace tidemark
