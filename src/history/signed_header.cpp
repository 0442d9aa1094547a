#include "history/signed_header.h"

#include "history/format.h"

namespace tidemark {
namespace {

constexpr uint8_t kHeaderFormat = 1;
constexpr std::string_view kPurpose = "header";

std::string signed_bytes(const SignedHeader& header) {
  std::string out;
  put_fixed(out, kHeaderFormat);
  put_fixed(out, header.database);
  put_fixed(out, header.point);
  put_fixed(out, header.commit_time_ms);
  put_fixed(out, header.page_size);
  put_fixed(out, header.most_pages);
  put_fixed(out, header.root_hash);
  put_fixed(out, header.lineage_hash);
  return out;
}

}  // namespace

DatabaseId database_id_of(const PublicKey& key) {
  return load_fixed<DatabaseId>(bytes_of(sha256({bytes_of(key.bytes)})).data());
}

void SignedHeader::sign(const PrimaryKey& key) { signature = key.sign(kPurpose, signed_bytes(*this)); }

bool SignedHeader::signed_by(const PublicKey& key) const {
  return key.verify(kPurpose, signed_bytes(*this), signature);
}

void SignedHeader::encode(std::string& out) const {
  out += signed_bytes(*this);
  put_fixed(out, signature);
}

SignedHeader SignedHeader::decode(ByteReader& reader) {
  expect_format(reader, kHeaderFormat, "a signed header");
  return {.database = reader.fixed<DatabaseId>(),
          .point = reader.fixed<Point>(),
          .commit_time_ms = reader.fixed<uint64_t>(),
          .page_size = reader.fixed<uint32_t>(),
          .most_pages = reader.fixed<uint64_t>(),
          .root_hash = reader.fixed<Digest>(),
          .lineage_hash = reader.fixed<Digest>(),
          .signature = reader.fixed<Signature>()};
}

}  // namespace tidemark
