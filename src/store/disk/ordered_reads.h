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

  OrderedReads(RecordFile& records, std::vector<Wanted> wanted, Links links = Links::kAll)
      : records_(records), links_(links), next_(std::move(wanted)) {}
  // For those of the pages' patches that are not cached.
  static OrderedReads of_patches(RecordFile& records, std::span<const uint64_t> pages);

  // Takes about a fiftieth of a second of a cheap disk, and returns whether there is more. Damage is left for
  // others to find.
  bool step();

 private:
  void ask_for_a_batch();

  RecordFile& records_;
  Links links_;
  std::vector<Wanted> round_;
  size_t read_ = 0;   // of the round
  size_t asked_ = 0;  // likewise
  std::vector<Wanted> next_;
  size_t rounds_ = 0;
};

}  // namespace tidemark
