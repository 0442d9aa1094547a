#include "replica/follower/slice_directory.h"

#include <spdlog/spdlog.h>

#include "replica/follower/abandoned_records.h"
#include "replica/follower/follower_store.h"
#include "replica/known_fleet.h"
#include "replica/node_files.h"
#include "replica/primary/follower_notes.h"
#include "replica/primary/spare_header.h"
#include "replica/saved_slices.h"
#include "replica/stored_history.h"

namespace tidemark {
namespace {

// Names the slice of which alone the directory has anything. A label cannot say that of a staged snapshot.
constexpr std::string_view kMarkFile = "slice";
constexpr Envelope kMarkEnvelope{"TIDEONLY"};

void erase_side_files(Disk& disk, const ReplicaOptions& node, const PublicKey& key, const Path& witness) {
  SavedSlices(disk, node, KeyRing(key)).erase();
  SpareHeader(disk, node.directory, witness).remove();
  remove_spools(disk, node.directory);
  for (const std::string_view name :
       {kIncomingFile, kInboxFile, kKnownFleetFile, std::string_view(FollowerNotes::kFile)})
    disk.remove(node.directory / name);
  disk.sync_directory(node.directory);
}

void mark(Disk& disk, const ReplicaOptions& node) try {
  replace_file(disk, node.directory / kMarkFile, kMarkEnvelope.wrap(bytes_of(node.slice)));
} catch (const Error& error) {
  if (error.code() != Code::kNoSpace) throw;
}

// So that the next version tells which ranges were gained, even in an empty store.
void set_label(Store& store, const Label& label) {
  store.relabel(label);
  store.sync();
}

}  // namespace

std::unique_ptr<Store> open_store_for_token(Environment environment, const ReplicaOptions& node,
                                            const StoreOptions& options, const PublicKey& key,
                                            Witness& witness) {
  Disk& disk = environment.disk;
  const Path& directory = node.directory;
  auto store = open_follower_store(environment, directory, options, key, witness);
  const Label label =
      label_before(node.slice, store->current()->label(), key, witness.standing().whole_from());
  if (*label.history != *store->current()->label().history) set_label(*store, label);
  const SlicePtr held = slice_in(label);
  const std::optional<std::string> named = read_wrapped(disk, directory / kMarkFile, kMarkEnvelope);
  const bool marked = named.value_or(std::string(bytes_of(kWholeDatabase))) == bytes_of(node.slice);
  const bool foreign = label.version != 0 && slice_id_of(held) != node.slice;
  if (marked && !foreign) return store;

  const std::string mismatch = fmt::format("{} holds {}, and the token is not for that", directory.string(),
                                           held ? "the slice " + held->name() : "the whole database");
  if (foreign && !witness.standing().was_follower()) {
    fail(Code::kInvalid,
         "{}. It is not known to be a follower's copy, so it is not erased: check --state-dir, or empty it",
         mismatch);
  }
  if (foreign && !node.converts) {
    fail(Code::kInvalid,
         "{}. Check --token-file. To erase this copy and start again, give --convert-to with the name of the "
         "token's slice, or 'everything' if it has none",
         mismatch);
  }
  // Only a slice's directory has a mark, so damage to it is no sign of another token.
  const bool mends_mark =
      node.slice != kWholeDatabase && !foreign && !named && disk.exists(directory / kMarkFile);
  if (const Path file = newest_abandoned_file(disk, directory);
      node.slice != kWholeDatabase && !mends_mark && !file.empty()) {
    fail(
        Code::kInvalid,
        "{} may have the only copy of records from outside the token's slice; move it off this machine first",
        file.parent_path().string());
  }
  if (foreign) spdlog::warn("{}; erasing it, and starting again from a snapshot", mismatch);
  if (!mends_mark) disk.remove(directory / kMarkFile);
  erase_side_files(disk, node, key, witness.file().path());
  if (foreign || label.version == 0) {
    store.reset();
    store = make_empty_store(environment, directory, options, {});
    if (!label.history->empty()) set_label(*store, {.history = label.history});
  }
  if (node.slice != kWholeDatabase) mark(disk, node);
  return store;
}

}  // namespace tidemark
