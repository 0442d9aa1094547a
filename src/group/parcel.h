// Entries for a member whose link is so thin that it breaks before they are through. They are compressed and
// cut into small parts, and the next link goes on after the last part that arrived.
#pragma once

#include <deque>

#include "group/group_log.h"
#include "group/messages.h"

namespace tidemark::group {

// Of entries, before they are compressed.
constexpr size_t kMostParcelBytes = size_t{256} << 10;

// Each part is a heartbeat too, and takes half a second at 9.6 kbit/s.
constexpr size_t kPartBytes = 450;

std::string compressed(Bytes text);
// Throws kCorrupt, also if it is longer than that.
std::string decompressed(Bytes packed, size_t most_bytes);

// Of the entries after `previous` and up to `last`, from that byte on.
std::deque<ParcelPart> parts_to_send(const GroupLog& log, Index previous, Index last, size_t from);

// What a standby has of one parcel, from one term's primary.
class ArrivingParcel {
 public:
  [[nodiscard]] const ParcelPlace& held() const { return held_; }
  // Returns the entries once the parcel is whole.
  std::vector<EntryPtr> take(const ParcelPart& part);

 private:
  ParcelPlace held_;
  std::string bytes_;
};

}  // namespace tidemark::group
