// Some keys are in no slice. Neither they nor their values may be in any frame that a slice's follower is
// sent.
#pragma once

#include <unordered_set>

#include "sim/cluster/cluster.h"

namespace tidemark::sim {

class LeakCheck {
 public:
  explicit LeakCheck(Cluster& cluster);
  ~LeakCheck() { cluster_.network.set_tamper({}); }

  SliceRanges draw_ranges();
  // Throws Violation.
  void expect_no_leak() const { expect(leak_.empty(), "{}", leak_); }

 private:
  void note_new_values();
  void look_at(const std::string& link, Bytes frame);
  void search(const std::string& link, Bytes bytes);

  Cluster& cluster_;
  std::vector<bool> secret_;            // for each key
  std::unordered_set<uint64_t> marks_;  // eight bytes of each secret that is long and random enough
  StateId noted_ = 0;
  std::map<std::string, std::string> chunks_;  // that are on their way, by link
  std::map<std::string, std::string> parts_;   // likewise, of a frame
  std::string leak_;
};

}  // namespace tidemark::sim
