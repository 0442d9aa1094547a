#include "replica/annex.h"

#include "history/format.h"

namespace tidemark {
namespace {

constexpr uint8_t kAnnexFormat = 1;

}  // namespace

std::shared_ptr<const std::string> Annex::encode() const {
  std::string out;
  put_fixed(out, kAnnexFormat);
  put_fixed(out, key.bytes);
  lineage->encode(out);
  if (header) header->encode(out);
  return std::make_shared<const std::string>(std::move(out));
}

std::optional<Annex> Annex::of(const Label& label) {
  if (label.version == 0) return std::nullopt;
  if (label.annex->empty()) {
    fail(Code::kInvalid, "this store was made by the library, and has no history to replicate");
  }
  ByteReader reader(*label.annex);
  expect_format(reader, kAnnexFormat, "the store's history");
  Annex annex;
  annex.key.bytes = reader.fixed<decltype(annex.key.bytes)>();
  annex.lineage = std::make_shared<const Lineage>(Lineage::decode(reader));
  if (!reader.done()) {
    const SignedHeader header = SignedHeader::decode(reader);
    if (header.point.version == label.version) annex.header = header;
  }
  return annex;
}

void require_on_history(const Label& label, Version version) {
  const auto annex = Annex::of(label);
  if (version == 0 || (annex && !annex->lineage->point_at(version).none())) return;
  fail(Code::kAbandoned,
       "version {} was dropped from history, as by a restore or promotion; start again from 0", version);
}

Label label_for(const PublicKey& key, const Position& position, uint64_t restore_id) {
  return {.version = position.version(),
          .commit_time_ms = position.header.commit_time_ms,
          .restore_id = restore_id,
          .annex = Annex{key, position.lineage, position.header}.encode()};
}

Position position_of(const Snapshot& snapshot, const PublicKey& key, const Lineage& lineage) {
  auto own = std::make_shared<const Lineage>(lineage.up_to(snapshot.version()));
  const SignedHeader header{.database = database_id_of(key),
                            .point = own->point_at(snapshot.version()),
                            .commit_time_ms = snapshot.label().commit_time_ms,
                            .page_size = snapshot.pages().geometry().page_size,
                            .most_pages = snapshot.most_pages(),
                            .root_hash = snapshot.root_hash(),
                            .lineage_hash = own->hash()};
  return {header, std::move(own)};
}

}  // namespace tidemark
