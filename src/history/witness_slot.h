// One write of a witness, as it is stored. docs/history.md has the layout.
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
  uint64_t copies = 0;           // that have been run in its place
  bool count_owed = false;       // no place beside the directories has taken that count yet
  bool tallied = false;          // the file had a tally before this was written
  bool closed = false;           // nothing is written after it under this canary
  bool before_canaries = false;  // it was read in a format that had none

  [[nodiscard]] std::string encode() const;
  // Nothing if it is damaged. Throws kInvalid for an unknown format.
  static std::optional<WitnessSlot> decode(Bytes bytes, const Path& file);
};

}  // namespace tidemark
