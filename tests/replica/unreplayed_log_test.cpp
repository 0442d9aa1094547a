#include <gmock/gmock.h>

#include "replica/follower/abandoned_records.h"
#include "replica/restore_rig.h"

namespace tidemark {
namespace {

// The primary crashed with commits that `ship_a` lacks, and that was promoted.
class FormerPrimary : public Rig {
 protected:
  FormerPrimary() {
    commit(head, put("shared/1", "spoil this value, which both of them have"));
    commit(head, put("shared/2", "x"));
    join(ship_a);
    commit(head, put("own/1", "first"));
    commit(head, put("own/1", "second"));
    Commit erase;
    erase.erase("shared/2");
    commit(head, erase);
    head.kill();
    promote(ship_a);
    head.disk.remove("/m/db/primary.key");
  }

  void expect_to_follow_and_save() {
    start_follower(head);
    ASSERT_EQ(ship(ship_a, head), Verdict::kApplied);
    const std::string saved = read_file(head.disk, newest_abandoned_file(head.disk, head.options.directory));
    EXPECT_EQ(saved, R"({"key":"own/1","value":"second"}
{"key":"shared/2","deleted":true}
)");
  }

  static constexpr const char* kLog = "/m/db/log.0000000000000000";
};

TEST_F(FormerPrimary, SavesItsOwnCommitsBeyondDamageInItsLog) {
  head.disk.ruin(kLog, read_file(head.disk, kLog).find("spoil this"));
  start_follower(head);
  head.stop();
  expect_to_follow_and_save();
}

TEST_F(FormerPrimary, GivesUpNothingForAFailedRead) {
  head.disk.set_fault_hook([](const DiskOperation& operation) {
    const bool bad = operation.kind == DiskOperation::Kind::kRead && operation.path == kLog;
    return bad ? DiskFault::kError : DiskFault::kNone;
  });
  start_follower(head);
  EXPECT_EQ(ship(ship_a, head), Verdict::kFailed);
  head.stop();
  head.disk.set_fault_hook({});
  expect_to_follow_and_save();
}

}  // namespace
}  // namespace tidemark
