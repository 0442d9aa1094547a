// Makes a relay short of one thing for as long as this object lives.
#pragma once

#include <thread>

#include "bench/node.h"

namespace tidemark::bench {

struct Shortage {
  enum class Of : uint8_t { kLink, kProcessor, kDisk };
  // link:MBIT, processor:SHARE, processor:SHARE/SECONDS or disk:OPERATIONS. Throws kInvalid.
  static Shortage parse(const std::string& text);

  Of of = Of::kLink;
  double amount = 0;
  double period_seconds = 0.1;  // of which it runs for its share
};

class Slowdown {
 public:
  // It needs a link in front of the relay, or a computer, for a shortage of those.
  Slowdown(const NodeUnderTest& relay, const Shortage& shortage);
  Slowdown(const Slowdown&) = delete;
  ~Slowdown();

 private:
  const NodeUnderTest& relay_;
  std::jthread pauses_;
};

}  // namespace tidemark::bench
