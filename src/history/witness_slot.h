// One write of a witness, as it is stored. docs/internals/history.md has the layout.
#pragma once

#include "history/canary.h"
#include "history/witness_record.h"

namespace tidemark {

struct WitnessSlot {
  static constexpr size_t kBytes = 512;  // one sector

  uint64_t sequence = 0;
  WitnessRecord record;
  // The rest tells a copy of the file.
  Canary canary;
  Canary tally_file;             // of a NamedTally. It counts only along with a canary.
  uint64_t copies = 0;           // that have been run in its place
  bool count_owed = false;       // no place beside the directories has taken that count yet
  bool tallied = false;          // the file had a tally before this was written
  bool closed = false;           // nothing is written after it under this canary
  bool before_canaries = false;  // it was read in a format that had none

  // The file's tally names a slot, and says by how many versions and bytes of log the node has passed it.
  // Nothing if more than that sets the record apart. A header that comes with a later version is not told.
  [[nodiscard]] std::optional<FileTally> tally_for(const WitnessRecord& later) const;
  // The reverse. A tally that names another slot adds nothing.
  [[nodiscard]] WitnessRecord record_at(const FileTally& tally) const;

  [[nodiscard]] std::string encode() const;
  // Nothing if it is damaged. Throws kInvalid for an unknown format.
  static std::optional<WitnessSlot> decode(Bytes bytes, const Path& file);
};

}  // namespace tidemark
