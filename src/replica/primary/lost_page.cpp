#include "replica/primary/lost_page.h"

#include "base/printable.h"
#include "transfer/range_proof.h"

namespace tidemark {
namespace {

std::string bound_in_words(Bytes key, std::string_view if_open) {
  constexpr size_t kShownBytes = 48;
  if (key.empty()) return std::string(if_open);
  return printable(key.substr(0, kShownBytes)) + (key.size() > kShownBytes ? "..." : "");
}

void apply(const Operation& operation, const KeyRange& within, Records& records) {
  const auto& [kind, key, value] = operation;
  if (kind == Operation::Kind::kPut && within.contains(key)) records[std::string(key)] = value;
  if (kind == Operation::Kind::kAppend && within.contains(key)) records[std::string(key)] += value;
  if (kind == Operation::Kind::kErase && within.contains(key)) records.erase(std::string(key));
  if (kind != Operation::Kind::kEraseRange && kind != Operation::Kind::kClearPage) return;
  const KeyRange erased = operation.range();
  auto record = records.lower_bound(erased.low);
  while (record != records.end() && erased.contains(record->first)) record = records.erase(record);
}

}  // namespace

std::string page_name(const Damage& page) {
  return to_hex(bytes_of(sha256({bytes_of(page.hash), bytes_of(page.birth), page.range.low})).substr(0, 6));
}

std::string describe_lost_pages(Replica& primary) {
  const std::vector<Damage> pages = unreadable_parts(primary.damage());
  if (pages.empty()) return {};
  const Damage& page = *std::ranges::min_element(pages, {}, &Damage::birth);
  const std::string low = bound_in_words(page.range.low, "the first");
  const std::string holders = primary.other_holders(page);
  const std::string remedy =
      holders.empty() ? fmt::format(
                            "its followers for them. If none can help, `tidemark give-up PRIMARY {}` deletes "
                            "just those keys",
                            page_name(page))
                      : fmt::format("these members for them, so start any that is down: {}", holders);
  return fmt::format(
      "the primary's page {0}{1} is damaged on disk: {2} CORRUPT, and a follower before version {3} cannot "
      "move on. The primary is asking {4}",
      page_name(page), pages.size() > 1 ? fmt::format(" (one of {})", pages.size()) : "",
      page.is_value
          ? fmt::format("its key {} answers", low)
          : fmt::format("its keys from {} up to {} answer", low, bound_in_words(page.range.high, "the end")),
      page.birth, remedy);
}

void keep_unshipped_log(Store& store, Version shipped, const ReplicaTuning& tuning, bool stopping) {
  const bool needless = shipped == 0 || (stopping && shipped >= store.current()->version());
  const StoreStats stats = store.stats();
  const auto share =
      static_cast<uint64_t>(tuning.unshipped_log_share * static_cast<double>(stats.used_bytes));
  const uint64_t room = needless || stats.out_of_space ? 0 : store.space().room_bytes();
  store.repairs().keep_old_log(shipped,
                               std::min({tuning.unshipped_log_bytes, share, old_log_allowance(room)}));
}

std::string prove_older_records(const Snapshot& snapshot, const Position& position, const Damage& page,
                                size_t most_bytes) {
  std::string proof;
  position.header.encode(proof);
  prove_range(snapshot, page.range, most_bytes, proof);
  return proof;
}

// A page is reborn whenever one of its keys changes, so the commits up to its birth are all that count.
Commit rebuild_lost_page(Store& store, const PublicKey& key, const Lineage& lineage, const Damage& page,
                         Bytes proof) {
  ByteReader reader(proof);
  const SignedHeader older = SignedHeader::decode(reader);
  // A slice's root would prove that no key lies outside it.
  if (older.slice_hash || !older.signed_by(key) || !lineage.contains(older.point) ||
      older.point.version >= page.birth)
    fail(Code::kCorrupt, "version {} is not an earlier one of this history", older.point.version);
  Records records = read_proven_range(reader.rest(), page.range, older.root_hash, store.geometry());
  if (!store.repairs().read_old_commits(
          older.point.version, page.birth,
          [&](const Operation& operation) { apply(operation, page.range, records); },
          std::bind_front(&Lineage::past_skips, &lineage))) {
    fail(Code::kExpired, "the log no longer has every commit since version {}", older.point.version);
  }
  Commit commit;
  commit.clear_page(page.range, page.birth);
  for (const auto& [record_key, value] : records) commit.put(record_key, value);
  return commit;
}

}  // namespace tidemark
