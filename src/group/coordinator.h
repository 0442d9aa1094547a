// One value that a group's members change by compare-and-swap: a key in etcd. Only a rollback of a member
// needs it, so it may be down, lose the value or bring back an old one.
#pragma once

#include <string>

#include "replica/replica.h"

namespace tidemark {

// Calls are thread-safe and return promptly. `done` runs once, on any thread, within a second or so, and must
// not block. It gets an Error, in words, if there was no answer. It may run after the node has been
// destroyed.
class Coordinator {
 public:
  struct Value {
    std::string bytes;
    uint64_t revision = 0;  // 0 if there is no value
  };

  virtual ~Coordinator() = default;
  virtual void read(Done<Value> done) = 0;
  // Ends with whether the value still had that revision, and so was replaced. After an Error it may have
  // been.
  virtual void swap(uint64_t revision, std::string bytes, Done<bool> done) = 0;
};

}  // namespace tidemark
