#include "history/shown_in_memory.h"

#include "base/hash.h"

namespace tidemark {
namespace {

std::string name_for(const WitnessRecord& record) {
  return fmt::format("/tidemark-shown-{:016x}", record.node_id);
}

std::string word_for(const WitnessRecord& record) {
  const Digest digest = sha256({bytes_of(record.restore_id), bytes_of(record.shown)});
  return to_hex(bytes_of(digest).substr(0, 12)) + ".";
}

}  // namespace

void remember_shown(Disk& disk, const WitnessRecord& record, const WitnessRecord& or_else) {
  disk.remember(name_for(record), word_for(record) + word_for(or_else));
  // Under its former id, the note would go on vouching for a state that the node has left.
  if (or_else.node_id != record.node_id) disk.remember(name_for(or_else), "renamed");
}

bool remembers_shown(Disk& disk, const WitnessRecord& record) {
  // One that this user cannot replace may have stayed behind.
  return disk.recall(name_for(record)).contains(word_for(record)) &&
         disk.remember(name_for(record), word_for(record));
}

}  // namespace tidemark
