#include "history/shown_in_memory.h"

#include <sstream>

namespace tidemark {
namespace {

// A group's founder has the node id 0.
uint64_t id_of(const WitnessRecord& record) {
  return record.entries_end.files_id != 0 ? record.entries_end.files_id : record.node_id;
}

std::string name_for(uint64_t id) { return fmt::format("/tidemark-shown-{:016x}", id); }

std::string name_for(const WitnessRecord& record) { return name_for(id_of(record)); }

std::string word_for(const WitnessRecord& record) {
  return fmt::format("({} {} {})", record.restore_id, record.shown.epoch, record.shown.version);
}

}  // namespace

void remember_shown(Disk& disk, const WitnessRecord& record, const WitnessRecord& or_else) {
  disk.remember(name_for(record), word_for(or_else) + word_for(record));
  // Under its former id, the note would go on vouching for a state that the node has left.
  if (name_for(or_else) != name_for(record)) disk.remember(name_for(or_else), "renamed");
}

void forget_shown(Disk& disk, const WitnessRecord& record, const WitnessRecord& next) {
  // A lone primary and the library have no note, and come here for each commit.
  if (id_of(record) == 0 || (record.primary && record.entries_end.files_id == 0)) return;
  const bool moves_on = id_of(next) != id_of(record) || word_for(next) != word_for(record);
  if (moves_on && disk.recall(name_for(record)).contains(word_for(record)))
    disk.remember(name_for(record), "left");
}

void forget_predecessor(Disk& disk, const Path& witness, const WitnessRecord& record) {
  const Digest place = sha256({bytes_of(record.database), witness.string()});
  const std::string name = "/tidemark-last-at-" + to_hex(bytes_of(place).substr(0, 16));
  uint64_t last = 0;
  std::istringstream(disk.recall(name)) >> last;
  if (last != 0 && last != id_of(record)) disk.remember(name_for(last), "left");
  disk.remember(name, std::to_string(id_of(record)));
}

bool remembers_shown(Disk& disk, const WitnessRecord& record) {
  // One that this user cannot replace may have stayed behind.
  return disk.recall(name_for(record)).contains(word_for(record)) &&
         disk.remember(name_for(record), word_for(record));
}

uint64_t recall_restore_id(Disk& disk, const WitnessRecord& record) {
  std::istringstream words(disk.recall(name_for(record)));
  uint64_t restore_id = 0;
  words.ignore() >> restore_id;
  return restore_id;
}

}  // namespace tidemark
