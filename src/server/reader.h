// One attempt at a client's reads, within the limits on replies. Both protocols try on the event loop
// first, where anything cold or long throws NotCached, and then again on the pool.
#pragma once

#include "server/budget.h"
#include "store/snapshot.h"

namespace tidemark::server {

struct RangeQuery {
  KeyRange range;
  Direction direction = Direction::kForward;
  uint64_t limit = kDefaultRangeLimit;
};

class Reader {
 public:
  enum class Place : uint8_t { kLoop, kPool };

  Reader(Budget& budget, Place place) : claim_(budget), place_(place) {}

  std::optional<std::string> get(const Snapshot& snapshot, Bytes key);
  // Returns whether keys were left out.
  bool scan(const Snapshot& snapshot, const RangeQuery& query,
            const std::function<void(Bytes, Bytes)>& visit);
  // For memory that the reply takes beyond its keys and values.
  void charge(size_t bytes);

 private:
  void check_still_short() const;

  Claim claim_;
  Place place_;
  size_t bytes_ = 0;
  size_t claimed_ = 0;
  size_t lookups_ = 0;
};

}  // namespace tidemark::server
