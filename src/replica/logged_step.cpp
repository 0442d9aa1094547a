#include "replica/logged_step.h"

#include "base/attempt.h"
#include "history/format.h"
#include "replica/stored_history.h"
#include "transfer/instruction.h"
#include "transfer/leaf_patches.h"
#include "transfer/rebuilder.h"

namespace tidemark {
namespace {

constexpr uint8_t kOldStepFormat = 1;  // one body, never packed
constexpr uint8_t kStepFormat = 2;
constexpr uint8_t kPatchedStepFormat = 3;  // each chunk is followed by its leaf patches

// One chunk of a step.
struct Part {
  Bytes raw;
  ChunkHeader header;
  std::optional<Bytes> patches;  // packed
  Version last_version = 0;      // of the step

  [[nodiscard]] std::string raw_patches() const { return patches ? unpack_leaf_patches(*patches, raw) : ""; }
};

// What comes before a step's chunks.
struct StepHead {
  uint8_t format = kStepFormat;
  uint64_t restore_id = 0;
  SignedHeader header;
  std::optional<StoredHistory> history;  // unless its base has the same

  static StepHead decode(ByteReader& reader) {
    StepHead head;
    for (const uint8_t other : {kOldStepFormat, kPatchedStepFormat}) {
      if (reader.rest().starts_with(static_cast<char>(other))) head.format = other;
    }
    expect_format(reader, head.format, "a step in the log");
    head.restore_id = reader.varint();
    head.header = SignedHeader::decode(reader);
    if (reader.fixed<uint8_t>() == 0) return head;
    StoredHistory& history = head.history.emplace();
    history.key.bytes = reader.fixed<decltype(history.key.bytes)>();
    history.lineage = std::make_shared<const Lineage>(Lineage::decode(reader));
    if (head.header.slice_hash) history.slice = Slice::decode(reader);
    return head;
  }
};

Target build(Draft& draft, Bytes step, const std::function<void(Rebuilder&, const Part&)>& apply) {
  ByteReader reader(step);
  const auto [format, restore_id, header, own_history] = StepHead::decode(reader);
  const auto found = own_history ? own_history : StoredHistory::of(draft.base().label());
  if (!found) fail(Code::kCorrupt, "a step in the log has no base");
  const StoredHistory& history = *found;
  const bool patched = format == kPatchedStepFormat;
  const bool packed = format != kOldStepFormat && reader.fixed<uint8_t>() != 0;
  auto rebuilder = std::make_unique<Rebuilder>(draft);
  while (!reader.done()) {
    if (rebuilder->done()) rebuilder = std::make_unique<Rebuilder>(draft, rebuilder->root());
    const Bytes chunk = reader.sized();
    const std::optional<Bytes> patches = patched ? std::optional(reader.sized()) : std::nullopt;
    ByteReader fields(chunk);
    rebuilder->check_only_the_root();
    apply(*rebuilder,
          {packed ? Bytes(unpack(chunk)) : chunk, read_header(fields), patches, header.point.version});
  }
  if (!rebuilder->done()) fail(Code::kCorrupt, "a body ends before its root");
  return {rebuilder->root(),
          label_for(history.key, {header, history.lineage, history.slice}, restore_id, draft.base().label())};
}

}  // namespace

std::string encode_step(const PublicKey& key, const Position& target, bool new_lineage, uint64_t restore_id,
                        const LoggedChunks& bodies) {
  std::string out;
  put_fixed(out, bodies.patches.empty() ? kStepFormat : kPatchedStepFormat);
  put_varint(out, restore_id);
  target.header.encode(out);
  put_fixed(out, new_lineage);
  if (new_lineage) {
    put_fixed(out, key.bytes);
    target.lineage->encode(out);
    if (target.slice) target.slice->encode(out);
  }
  put_fixed(out, bodies.packed);
  for (size_t i = 0; i < bodies.chunks.size(); ++i) {
    put_sized(out, bodies.chunks[i]);
    if (!bodies.patches.empty()) put_sized(out, bodies.patches.at(i));
  }
  return out;
}

Target build_step(Draft& draft, Bytes step, const StepHashing& hashing, std::vector<std::string>& made) {
  std::vector<std::string> patches;
  Target target = build(draft, step, [&](Rebuilder& rebuilder, const Part& part) {
    const bool hashed = part.header.target == part.last_version;
    if (hashed) draft.expect_hashing();
    rebuilder.trust_patches();
    const bool shared = hashed && !part.patches && part.header.pages >= hashing.shared_pages;
    patches.push_back(
        rebuilder.apply_patched(part.raw, part.raw_patches(), shared ? hashing.threads : SpareThreads()));
  });
  if (!std::ranges::all_of(patches, &std::string::empty)) made = std::move(patches);
  return target;
}

std::optional<Position> end_of_steps(const LogPreview& log, uint64_t least_bytes) try {
  const auto saved = StoredHistory::of(log.saved);
  if (!saved || !saved->header) return std::nullopt;
  Position end = saved->position();
  uint64_t bytes = 0;
  const bool only_steps = log.read_steps([&](Bytes step) {
    ByteReader reader(step);
    const StepHead head = StepHead::decode(reader);
    end.header = head.header;
    if (head.history) end = {head.header, head.history->lineage, head.history->slice};
    bytes += step.size();
  });
  return only_steps && bytes >= least_bytes ? std::optional(end) : std::nullopt;
} catch (const Error&) {
  return std::nullopt;  // The replay meets the same fault, and reports it.
}

void require_signed_root(const Ref& root, const SignedHeader& header) {
  if (hash_of(root) != header.root_hash) {
    fail(Code::kCorrupt, "the pages do not have the root hash that was signed for version {}",
         header.point.version);
  }
  // No hash covers the root's own birth, and a page born after its version would be freed under its readers.
  if (root.birth > header.point.version) fail(Code::kCorrupt, "the root is newer than its version");
}

StoreOptions with_step_replay(StoreOptions options, bool blind) {
  options.lists_steps = blind;
  options.replay_step = [blind](Draft& draft, Bytes step) {
    return build(draft, step, [&](Rebuilder& rebuilder, const Part& part) {
      if (blind) rebuilder.trust_patches();
      if (!blind || !part.patches) return rebuilder.apply(part.raw);
      // Those that the follower made itself can be more than a source may send. They only save reads.
      const auto patches = attempt([&] { return part.raw_patches(); });
      if (!patches) return rebuilder.apply(part.raw);
      rebuilder.apply_patched(part.raw, *patches);
    });
  };
  return options;
}

Ref rebuild_whole(Draft& draft, std::span<const Bytes> chunks) {
  Rebuilder rebuilder(draft);
  for (const Bytes chunk : chunks) rebuilder.apply(chunk);
  if (!rebuilder.done()) fail(Code::kCorrupt, "a body ends before its root");
  return rebuilder.root();
}

}  // namespace tidemark
