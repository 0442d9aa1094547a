#include "replica/logged_step.h"

#include "history/format.h"
#include "replica/stored_history.h"
#include "transfer/instruction.h"
#include "transfer/rebuilder.h"

namespace tidemark {
namespace {

constexpr uint8_t kOldStepFormat = 1;  // one body, never packed
constexpr uint8_t kStepFormat = 2;

}  // namespace

std::string encode_step(const PublicKey& key, const Position& target, bool new_lineage, uint64_t restore_id,
                        const LoggedChunks& bodies) {
  std::string out;
  put_fixed(out, kStepFormat);
  put_varint(out, restore_id);
  target.header.encode(out);
  put_fixed(out, new_lineage);
  if (new_lineage) {
    put_fixed(out, key.bytes);
    target.lineage->encode(out);
    if (target.slice) target.slice->encode(out);
  }
  put_fixed(out, bodies.packed);
  for (const Bytes chunk : bodies.chunks) put_sized(out, chunk);
  return out;
}

Target build_step(Draft& draft, Bytes step, const std::optional<StepHashing>& hashing) {
  ByteReader reader(step);
  const bool old = step.starts_with(static_cast<char>(kOldStepFormat));
  expect_format(reader, old ? kOldStepFormat : kStepFormat, "a step in the log");
  const uint64_t restore_id = reader.varint();
  const SignedHeader header = SignedHeader::decode(reader);
  StoredHistory history;
  if (reader.fixed<uint8_t>() != 0) {
    history.key.bytes = reader.fixed<decltype(history.key.bytes)>();
    history.lineage = std::make_shared<const Lineage>(Lineage::decode(reader));
    if (header.slice_hash) history.slice = Slice::decode(reader);
  } else if (auto of_base = StoredHistory::of(draft.base().label())) {
    history = std::move(*of_base);
  } else {
    fail(Code::kCorrupt, "a step in the log has no base");
  }
  const bool packed = !old && reader.fixed<uint8_t>() != 0;
  auto rebuilder = std::make_unique<Rebuilder>(draft);
  while (!reader.done()) {
    if (rebuilder->done()) rebuilder = std::make_unique<Rebuilder>(draft, rebuilder->root());
    const Bytes chunk = reader.sized();
    ByteReader fields(chunk);
    const ChunkHeader about = read_header(fields);
    const bool hashed = hashing && about.target == header.point.version;
    if (hashed) draft.expect_hashing();
    rebuilder->check_only_the_root();
    rebuilder->apply(packed ? Bytes(unpack(chunk)) : chunk,
                     hashed && about.pages >= hashing->shared_pages ? hashing->threads : SpareThreads());
  }
  if (!rebuilder->done()) fail(Code::kCorrupt, "a body ends before its root");
  return {rebuilder->root(),
          label_for(history.key, {header, history.lineage, history.slice}, restore_id, draft.base().label())};
}

void require_signed_root(const Ref& root, const SignedHeader& header) {
  if (hash_of(root) != header.root_hash) {
    fail(Code::kCorrupt, "the pages do not have the root hash that was signed for version {}",
         header.point.version);
  }
  // No hash covers the root's own birth, and a page born after its version would be freed under its readers.
  if (root.birth > header.point.version) fail(Code::kCorrupt, "the root is newer than its version");
}

StoreOptions with_step_replay(StoreOptions options) {
  options.replay_step = [](Draft& draft, Bytes step) { return build_step(draft, step); };
  return options;
}

Ref rebuild_whole(Draft& draft, std::span<const Bytes> chunks) {
  Rebuilder rebuilder(draft);
  for (const Bytes chunk : chunks) rebuilder.apply(chunk);
  if (!rebuilder.done()) fail(Code::kCorrupt, "a body ends before its root");
  return rebuilder.root();
}

}  // namespace tidemark
