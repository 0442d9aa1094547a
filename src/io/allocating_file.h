// A File that can take room before it is written to, as a real one can.
#pragma once

#include "io/disk.h"

namespace tidemark {

class AllocatingFile : public File {
 public:
  // Takes as much of the room for its first `bytes` as the disk has, and changes neither its size nor its
  // content. Any truncate() gives back what lies beyond the end. False if the file system cannot do that.
  virtual bool allocate(uint64_t bytes) = 0;
};

}  // namespace tidemark
