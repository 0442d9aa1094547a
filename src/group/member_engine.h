// The engine of a group's member, primary or standby. Its store takes only committed entries, so a change of
// role undoes nothing and opens nothing.
#pragma once

#include "group/applier.h"
#include "group/member_files.h"
#include "group/page_holders.h"
#include "replica/primary/primary.h"

namespace tidemark::group {

class MemberEngine final : public Primary {
 public:
  struct Listener {
    std::function<void(EntryPtr)> propose;
    std::function<void(Index)> published;
  };

  // Creates the directory if it is missing. Throws if it cannot be used.
  MemberEngine(Environment environment, Scheduler& scheduler, ReplicaOptions options, const PrimaryKey& key);
  ~MemberEngine() override { halt(); }

  // Before the applier is given any work. Its calls come on any thread.
  void set_listener(Listener listener) { listener_ = std::move(listener); }
  [[nodiscard]] Applier& applier() { return *applier_; }
  [[nodiscard]] MemberFiles& files() { return *files_; }
  [[nodiscard]] Executor& files_writer() { return *files_writer_; }
  [[nodiscard]] Executor& trial_runner() { return *trial_runner_; }
  [[nodiscard]] PageHolders& page_holders() { return page_holders_; }
  // Not during a refill, which a repair would discard.
  void take_repairs(bool takes) { takes_repairs_ = takes; }
  void note_full(bool full) { full_ = full; }
  using Replica::ask_for_room;
  using Replica::showing;
  using Replica::store;

  // Why it cannot go on as the member that it was, or nothing.
  [[nodiscard]] const std::string& doubt() const { return doubt_; }
  // The last restore or promotion in its history, or 0.
  [[nodiscard]] Version latest_jump();
  // As Lineage::next_id().
  [[nodiscard]] uint64_t next_epoch();

  // These are for the fleet's loop. A primary answers reads and feeds followers until its lease ends.
  void serve_as_primary(Instant lease);
  // No other member can take over before then.
  void be_sure_until(Instant time) { sure_until_ = time; }
  // Returns false if it has no data, or lacks a version that it has shown.
  bool serve_as_standby();
  // The same for one that cannot catch up. It may first need a moment, to take a new restore id.
  bool serve_what_it_has();
  // It takes a new restore id, above that one too, and begins to serve only after that.
  void report_forgotten_life(uint64_t had = 0);
  [[nodiscard]] uint64_t restore_id() { return witness().standing().record().restore_id; }
  void serve_nothing(const std::string& why);

  // These are for the fleet's loop too, and in member_engine_fence.cpp.
  // Why it must serve nothing and never be the primary, or nothing.
  void retire(const std::string& why) override;
  [[nodiscard]] std::string fence();
  [[nodiscard]] std::optional<SignedHeader> fencing_header();
  // As confront() on a primary, for a header that one has judged already.
  bool fence_by(const SignedHeader& header);
  // At each tick.
  void review_fence();
  // Of the signed versions that it has been shown and lacks, or 0.
  [[nodiscard]] Version highest_unjudged() const {
    return unjudged_.empty() ? 0 : unjudged_.front().point.version;
  }

  // These are for the applier's writer. The first returns the group's first version, or throws kFenced.
  Version found_group();
  void adopt_page_size(uint32_t page_size);
  [[nodiscard]] std::optional<Position> held();
  [[nodiscard]] Point last_shown() { return witness().standing().record().shown; }
  // For one that goes on with its own pages, and so may never have finished a refill.
  void join_group();
  // Makes a refill's staged tree the store's, and saves the records that this abandons.
  void finish_refill(const Ref& root, const Position& target, uint64_t primary_restore_id, bool first,
                     bool keeps_ids);
  void count_refill(bool whole) { ++(whole ? snapshots_applied_ : deltas_applied_); }

  void submit(CommitCall call) override;
  bool confront(const SignedHeader& header) override;
  bool stands_by() override { return !leads_ || !showing(); }
  bool may_be_replaced() override { return !stands_by() && environment().clock.now() >= sure_until_.load(); }
  void stop_asking() override { asking_ = false; }
  Commit rebuild(const Damage& page, Bytes proof) override;
  std::string other_holders(const Damage& page) override { return page_holders_.of(page); }
  void repair(Damage damage, std::vector<std::string> chunks, Done<void> done) override;

 private:
  // In member_engine_start.cpp.
  void open_store(bool replaceable);
  void start_store_over(const Error& damage);
  void judge_files();
  [[nodiscard]] bool judge_founder();
  [[nodiscard]] StartDecision decide_as_primary();
  void become_member();
  void recall_shown();
  void account_for_shown(bool sure);
  void take_owed_restore_id(uint64_t had);

  [[nodiscard]] StartDecision decide_as_member();
  // Judges what followers have shown it. For a member that leads, and has applied all that was committed.
  [[nodiscard]] bool may_serve(Instant lease);
  bool admit_if_clear();

  [[nodiscard]] StoreOptions store_options();

  // A standby seals too, so that it has no pages left to hash when it takes over.
  bool may_seal() override { return true; }
  void halt_role() override;
  void prepare_to_stop() override {}
  void save_notes() override { follower_notes().save(); }
  void add_role_status(NodeStatus& status) override;

  PageHolders page_holders_;
  std::unique_ptr<Executor> files_writer_;
  std::unique_ptr<Executor> trial_runner_;
  std::optional<MemberFiles> files_;
  bool store_lost_ = false;  // an empty one could not be made again; for the applier's writer alone
  bool opened_without_ids_ = false;
  std::string doubt_;
  Listener listener_;
  std::unique_ptr<Applier> applier_;

  std::atomic<uint64_t> snapshots_applied_ = 0;
  std::atomic<uint64_t> deltas_applied_ = 0;
  std::atomic<bool> leads_ = false;
  std::atomic<Instant> sure_until_;
  std::atomic<bool> in_group_ = false;  // until then the witness's header is of its earlier role
  std::atomic<bool> asking_ = true;     // the roll call is under way
  std::vector<SignedHeader> unjudged_;
  std::atomic<bool> takes_repairs_ = false;
  std::atomic<bool> full_ = false;
  std::atomic<bool> owes_restore_id_ = false;
  std::atomic<bool> accounted_ = false;  // account_for_shown() has done its work, or is at it
};

}  // namespace tidemark::group
