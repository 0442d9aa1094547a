#include "history/shown_in_memory.h"

#include <sstream>

namespace tidemark {
namespace {

std::string name_for(const WitnessRecord& record) {
  return fmt::format("/tidemark-shown-{:016x}", record.node_id);
}

std::string word_for(const WitnessRecord& record) {
  return fmt::format("({} {} {})", record.restore_id, record.shown.epoch, record.shown.version);
}

}  // namespace

void remember_shown(Disk& disk, const WitnessRecord& record, const WitnessRecord& or_else) {
  disk.remember(name_for(record), word_for(or_else) + word_for(record));
  // Under its former id, the note would go on vouching for a state that the node has left.
  if (or_else.node_id != record.node_id) disk.remember(name_for(or_else), "renamed");
}

bool remembers_shown(Disk& disk, const WitnessRecord& record) {
  // One that this user cannot replace may have stayed behind.
  return disk.recall(name_for(record)).contains(word_for(record)) &&
         disk.remember(name_for(record), word_for(record));
}

std::pair<uint64_t, Point> recall_shown(Disk& disk, const WitnessRecord& record) {
  std::istringstream words(disk.recall(name_for(record)));
  uint64_t restore_id = 0;
  Point shown;
  words.ignore() >> restore_id >> shown.epoch >> shown.version;
  return {restore_id, shown};
}

}  // namespace tidemark
