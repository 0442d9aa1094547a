// An inbox's file as a ring: it stops growing, and gives back only the latest lap.
#include "fleet/uplink/inbox_file.h"

#include "fleet/fleet_rig.h"

namespace tidemark::fleet_test {
namespace {

class InboxRing : public Fleet {
 protected:
  static constexpr uint64_t kRingBytes = 40'000;

  InboxRing() {
    tamper<BodyStart>(
        [this](const auto& /*from*/, const auto& /*to*/, BodyStart& start) { offer = start.offer; });
    write();
    join(add("ship"));
    network.set_tamper({});
  }

  // All of one size, which divides the ring, so that those of an earlier lap lie where the next one would.
  static InboxFile::Part part(uint64_t chunk) {
    return {.chunk = chunk,
            .ends_chunk = true,
            .bytes = std::string(1024 - InboxFile::kPartOverhead, static_cast<char>(chunk))};
  }

  // Keeps the last `kept` of those.
  void write_parts(uint64_t count, uint64_t kept) {
    InboxFile file(first.disk, path, offer);
    file.become_ring(kRingBytes);
    std::deque<InboxFile::Extent> extents;
    for (uint64_t chunk = 0; chunk < count; ++chunk) {
      ASSERT_GE(file.room(extents.empty() ? 0 : extents.front().begin), 1024);
      extents.push_back(file.append(part(chunk)));
      if (extents.size() > kept) extents.pop_front();
      if (file.is_in_ring(extents.front().begin)) file.pass(extents.front().begin);
    }
  }

  Offer offer;
  const Path path = first.options.directory / "ring";
};

TEST_F(InboxRing, GivesBackWhatWasNeededAfterAnyNumberOfLaps) {
  for (uint64_t count = 30; count < 200; count += 7) {
    write_parts(count, 20);
    EXPECT_LT(first.disk.open(path, Open::kExisting)->size(), kRingBytes + 3 * 4096);
    InboxFile::Found found;
    InboxFile file(first.disk, path, found);
    ASSERT_EQ(found.chunks.size(), 20) << count;
    for (uint64_t next = count - 20; const auto& [found_part, extent] : found.chunks) {
      EXPECT_EQ(found_part.chunk, next);
      EXPECT_EQ(file.read(extent), part(next++).bytes);
    }
  }
}

TEST_F(InboxRing, HasRoomOnlyUpToWhatIsStillNeeded) {
  write_parts(100, 20);
  InboxFile::Found found;
  InboxFile file(first.disk, path, found);
  const InboxFile::Extent oldest = found.chunks.front().second;
  uint64_t chunk = 100;
  while (file.room(oldest.begin) >= 1024) file.append(part(chunk++));
  EXPECT_EQ(chunk, 120);
  EXPECT_EQ(file.read(oldest), part(80).bytes);
}

}  // namespace
}  // namespace tidemark::fleet_test
