// A third copy of a primary's header, beside its witness. Without a header nothing in the data can be found,
// and only a primary has commits that no other node may have. The copy follows each checkpoint within
// moments. If it is older, the pages and the log that have changed since fail their checksums, and are mended
// as damage.
#pragma once

#include "io/disk.h"

namespace tidemark {

class SpareHeader {
 public:
  SpareHeader(Disk& disk, Path directory, const Path& witness)
      : disk_(disk), directory_(std::move(directory)), path_(Path(witness) += kEnding) {}

  // Before the store is opened. Does nothing unless both its headers are damaged and the copy is sound.
  void put_back_if_needed();
  // For one thread at a time, with the store's count of checkpoints.
  void keep_up(uint64_t checkpoints);
  // Durably, with any that a witness has left behind in a move. Returns whether there was one.
  bool remove();

 private:
  static constexpr std::string_view kEnding = ".header";

  Disk& disk_;
  const Path directory_;
  const Path path_;
  std::optional<uint64_t> copied_;
};

}  // namespace tidemark
