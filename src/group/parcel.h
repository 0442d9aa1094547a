// Entries for a member whose link is so thin that it breaks before they are through. They are compressed and
// cut into small parts, and the next link goes on after the last part that arrived.
#pragma once

#include <deque>

#include "group/group_log.h"
#include "group/messages.h"

namespace tidemark::group {

// Of entries, before they are compressed.
constexpr size_t kMostParcelBytes = size_t{256} << 10;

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
