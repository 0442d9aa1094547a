#include "replica/logged_step.h"

#include "history/format.h"
#include "replica/annex.h"
#include "transfer/rebuilder.h"

namespace tidemark {
namespace {

constexpr uint8_t kStepFormat = 1;

std::pair<uint64_t, SignedHeader> read_restore_id_and_header(ByteReader& reader) {
  expect_format(reader, kStepFormat, "a step in the log");
  return {reader.varint(), SignedHeader::decode(reader)};
}

}  // namespace

std::string encode_step(const PublicKey& key, const Position& target, bool new_lineage, uint64_t restore_id,
                        std::span<const std::string> chunks) {
  std::string out;
  put_fixed(out, kStepFormat);
  put_varint(out, restore_id);
  target.header.encode(out);
  put_fixed(out, new_lineage);
  if (new_lineage) {
    put_fixed(out, key.bytes);
    target.lineage->encode(out);
  }
  for (const std::string& chunk : chunks) put_sized(out, chunk);
  return out;
}

Target build_step(Draft& draft, Bytes step, SpareThreads threads) {
  ByteReader reader(step);
  const auto [restore_id, header] = read_restore_id_and_header(reader);
  Annex annex;
  if (reader.fixed<uint8_t>() != 0) {
    annex.key.bytes = reader.fixed<decltype(annex.key.bytes)>();
    annex.lineage = std::make_shared<const Lineage>(Lineage::decode(reader));
  } else if (auto of_base = Annex::of(draft.base().label())) {
    annex = std::move(*of_base);
  } else {
    fail(Code::kCorrupt, "a step in the log has no base");
  }
  std::vector<Bytes> chunks;
  while (!reader.done()) chunks.push_back(reader.sized());
  const Ref root = rebuild_whole(draft, chunks, threads);
  return {root, label_for(annex.key, {header, annex.lineage}, restore_id)};
}

void require_signed_root(const Ref& root, const SignedHeader& header) {
  if (hash_of(root) != header.root_hash) {
    fail(Code::kCorrupt, "the pages do not have the root hash that was signed for version {}",
         header.point.version);
  }
  // No hash covers the root's own birth, and a page born after its version would be freed under its readers.
  if (root.birth > header.point.version) fail(Code::kCorrupt, "the root is newer than its version");
}

SignedHeader header_of_step(Bytes step) {
  ByteReader reader(step);
  return read_restore_id_and_header(reader).second;
}

StoreOptions with_step_replay(StoreOptions options) {
  options.replay_step = [threads = options.spare_threads](Draft& draft, Bytes step) {
    return build_step(draft, step, threads);
  };
  return options;
}

Ref rebuild_whole(Draft& draft, std::span<const Bytes> chunks, SpareThreads threads) {
  Rebuilder rebuilder(draft);
  for (const Bytes chunk : chunks) rebuilder.apply(chunk, threads);
  if (!rebuilder.done()) fail(Code::kCorrupt, "a body ends before its root");
  return rebuilder.root();
}

}  // namespace tidemark
