// A node's Standing, kept durable in its WitnessFile. Thread-safe, and no reader waits for the disk.
#pragma once

#include "history/standing.h"
#include "history/witness_file.h"

namespace tidemark {

class Witness {
 public:
  // The file must outlive it, and have no other writer meanwhile.
  Witness(WitnessFile& file, const DatabaseId& database) : file_(file), standing_(database, file.read()) {}

  [[nodiscard]] Standing standing() const;
  // Durably. If it throws, standing() is as before, and the disk may have either.
  Standing apply(const event::Any& event);
  // For a fence, which must hold at once and whatever the disk does. It stays if this throws, and
  // look_after() saves it later.
  void apply_regardless(const event::Any& event);
  // As in WitnessFile.
  void look_after(WitnessFile::Sync sync = WitnessFile::Sync::kNow);

  [[nodiscard]] WitnessFile& file() const { return file_; }

 private:
  // These need `changing_`.
  void save(const Standing& standing);
  void adopt(const Standing& standing);

  WitnessFile& file_;
  std::mutex changing_;
  mutable std::mutex mutex_;  // to change the standing takes both
  Standing standing_;
};

}  // namespace tidemark
