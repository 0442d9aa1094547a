// Brings chains of records into the cache of records. It reads in the order of the file, one link of every
// chain after another, so that neighbours share an operation of the disk.
#pragma once

#include "store/disk/record_file.h"

namespace tidemark {

class OrderedReads {
 public:
  struct Wanted {
    uint64_t where;
    Version age;  // since its page last changed
  };

  OrderedReads(RecordFile& records, std::vector<Wanted> wanted)
      : records_(records), next_(std::move(wanted)) {}

  // Reads up to that many records, and returns whether there are more. Damage is left for others to find.
  bool step(size_t count);

 private:
  RecordFile& records_;
  std::vector<Wanted> round_;
  size_t read_ = 0;   // of the round
  size_t asked_ = 0;  // likewise
  std::vector<Wanted> next_;
  size_t rounds_ = 0;
};

}  // namespace tidemark
