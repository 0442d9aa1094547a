#include "replica/repair_body.h"

#include "replica/logged_step.h"
#include "store/disk/file_layout.h"
#include "transfer/held_tree.h"
#include "transfer/range_proof.h"

namespace tidemark {
namespace {

// A body's chunk begins with its format, which is a small number.
constexpr Bytes kValueMark = "\xffV";
constexpr Bytes kOutlineMark = "\xffO";

// The damaged page itself, if a cache still has it.
PageHandle cached_page(const Snapshot& snapshot, const Damage& damage) try {
  const auto found = find_subtree(snapshot, damage.range, damage.hash);
  return found ? snapshot.pages().load(found->ref, Access::kKeep) : PageHandle();
} catch (const Error&) {
  return {};
}

Ref build_outline(Draft& draft, const Damage& damage, Bytes outline) {
  const PageHandle cached = cached_page(draft.base(), damage);
  const PageHandle page = cached ? cached : read_proven_page(outline, damage.hash, draft.pages().geometry());
  if (page->level() == Page::kValueLevel) fail(Code::kCorrupt, "the page offered is not the damaged one");
  Cells cells;
  page->append_cells(cells);
  if (!cached) {
    auto number = load_fixed<uint32_t>(bytes_of(damage.hash).data());
    for (Cell& cell : cells) cell.ref.where = FileLayout::lost(number++);
  }
  return draft.add_page(page->level(), cells, damage.birth);
}

}  // namespace

std::string value_chunk(Bytes value) { return std::string(kValueMark).append(value); }

std::optional<std::string> encode_value(const Snapshot& snapshot, const Damage& value) {
  HeldTree tree(snapshot.pages(), {whole_tree(snapshot)});
  const auto cell = tree.cell(value.range.low);
  if (!cell || !cell->large() || hash_of(cell->ref) != value.hash) return std::nullopt;
  std::string buffer;
  return value_chunk(value_on_path(snapshot.pages(), *cell, buffer));
}

std::optional<std::string> encode_outline(const Snapshot& snapshot, const Damage& page) {
  const auto found = find_subtree(snapshot, page.range, page.hash);
  if (!found) return std::nullopt;
  std::string chunk(kOutlineMark);
  prove_page(snapshot.pages(), found->ref, chunk);
  return chunk;
}

bool is_outline(Bytes chunk) { return chunk.starts_with(kOutlineMark); }

bool stands_alone(Bytes chunk) { return chunk.starts_with(kValueMark) || is_outline(chunk); }

SnapshotPtr graft_repair(Store& store, const Damage& damage, const std::vector<std::string>& chunks) {
  const Bytes first = chunks.empty() ? Bytes() : chunks.front();
  if (damage.is_value != first.starts_with(kValueMark) || (!damage.values.empty() && stands_alone(first)))
    fail(Code::kCorrupt, "what was offered is not the damaged part");
  if (!stands_alone(first)) {
    const std::vector<Bytes> body(chunks.begin(), chunks.end());
    return store.repairs().graft(damage, [&](Draft& draft) { return rebuild_whole(draft, body); });
  }
  const Bytes content = first.substr(kValueMark.size());
  SnapshotPtr mended = store.repairs().graft_unlogged(damage, [&](Draft& draft) {
    return damage.is_value ? draft.add_value(content, damage.birth) : build_outline(draft, damage, content);
  });
  // The replay of a later commit may need it, as an append does its value.
  store.checkpoint();
  return mended;
}

}  // namespace tidemark
