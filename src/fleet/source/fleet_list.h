// A running node's KnownFleet. The primary makes the list from its followers' reports, every source passes
// the changes on, and each node keeps its file a moment behind.
#pragma once

#include "fleet/context.h"
#include "fleet/frames.h"
#include "fleet/source/list_room.h"

namespace tidemark {

class FleetList {
 public:
  // `changed` is called when the list has a change that should not wait for the next tick.
  FleetList(const FleetContext& context, std::function<void()> changed);
  FleetList(const FleetList&) = delete;
  // Saves what has changed. The node's executors have stopped by then.
  ~FleetList();

  [[nodiscard]] const KnownFleet& known() const { return known_; }
  // Of the list on disk, which alone a promotion can rely on.
  [[nodiscard]] ListMark saved_mark() const { return saved_mark_; }
  // Grows with each change of known().
  [[nodiscard]] uint64_t revision() const { return revision_; }
  // What a follower with that list lacks. A source that is `cut_off` cannot tell if its edition is the later.
  [[nodiscard]] std::optional<ListChanges> changes_since(const ListMark& held, bool cut_off) const;
  void tick();

  void note_listening(std::string address);

  // On a primary.
  void lead(bool synchronous);
  // In place of lead(), for one that will admit no follower in this run.
  void leave_as_found() { left_as_found_ = true; }
  // Before lead(), for one that it knows of though its file was damaged.
  void recall(uint64_t id, std::string name);
  // Returns whether its id is new.
  bool enrol(const FollowerRow& row, Duration quiet, bool vouched);
  // After enrol(): the token and the follower of the link on which the report came.
  void note_reporter(uint64_t id, std::string_view token, uint64_t link);
  // Takes in how much of the list that follower has, and so which newcomers it has heard of.
  void introduce_to(const FollowerReport& follower);
  // Whether every promotion that is not forced must get word of this follower.
  [[nodiscard]] bool established(uint64_t id) const;
  // Whether that follower is sure to have held that version under an id that it still had when the last new
  // one was listed. Otherwise the new id may be its own.
  [[nodiscard]] bool distinct(const FollowerProgress& progress) const;
  // For pulses, so that whoever is promoted knows how recent each follower's last report was.
  [[nodiscard]] const std::optional<ListNews>& news() const { return news_; }
  void forget(uint64_t id);
  // As the primary stops. If any follower is there to hear, a promotion can then do without those that are
  // away.
  void close(bool heard, Task done);
  // Ends once known() as it is now is on disk, or could not be written.
  void when_saved(Done<void> done);

  // On a group's member that is not its primary, until lead(). It is given the list by take().
  void stand_by() {
    leads_ = false;
    news_.reset();
    heard_.clear();
    presumed_.clear();
    newcomers_.clear();
    left_.clear();
    away_since_.clear();
    unsaved_.clear();
    room_ = {};
  }

  // On a follower.
  void follow(std::vector<std::string> primaries);
  void note(AddressesLead lead);
  // A list that is older than the `witnessed` one counts as none. `testify` is called off the loop, with each
  // synchronous list that has been saved.
  void heed_witness(const ListMark& witnessed, std::function<void(const ListMark&)> testify);
  // It is called when a change of a synchronous list has reached the disk.
  void on_saved(std::function<void()> saved) { saved_ = std::move(saved); }
  // Throws Error(kIo) if they do not fit the list that is held.
  void take(ListChanges changes);
  void take(const ListNews& news);
  void note_contact(bool hears_primary);
  // Whether the list of a primary that has long been heard from shows that this follower is not missing.
  [[nodiscard]] bool accounts_for(uint64_t id) const;

 private:
  using Departure = std::tuple<std::string, std::string, Version, uint64_t>;  // name, address, version, id

  [[nodiscard]] bool still_holds(const Departure& departure) const;
  // Call it again after each change of that newcomer's serial.
  void await_introduction(uint64_t id);
  void stamp(KnownFollower& follower);
  void recall_membership();
  void make_room();
  void stop_tracking(uint64_t id);
  void take_reports(const FollowerList& list);
  void note_new_id();
  bool keeps_old_name(const FollowerRow& row);
  [[nodiscard]] bool is_here(uint64_t id) const;
  void replace(uint64_t id);
  void make_newcomer(uint64_t id);
  void replace_those_left(const FollowerRow& row);
  void note_saved(uint64_t revision, ListMark mark);
  void establish_newcomers(uint64_t up_to_serial);
  void begin_edition();
  void review_list();
  void gather_news();
  void save_if_due();
  [[nodiscard]] uint64_t unix_ms() const { return context_.environment.clock.unix_micros() / 1000; }

  const FleetContext& context_;
  const std::function<void()> changed_;
  std::function<void()> saved_;
  std::function<void(const ListMark&)> testify_;
  KnownFleet known_;
  uint64_t revision_ = 1;
  uint64_t saved_revision_ = 1;
  ListMark saved_mark_ = known_.list.mark;
  std::optional<Membership> saved_membership_;
  bool saving_ = false;
  bool save_failed_ = false;
  Instant next_save_;
  std::vector<std::pair<uint64_t, Done<void>>> awaiting_save_;  // each with its revision
  bool hears_primary_ = false;
  Instant contact_changed_;
  std::optional<ListNews> news_;  // the latest made or taken

  bool left_as_found_ = false;
  bool leads_ = false;
  std::map<uint64_t, Instant> heard_;  // plus its quiet time, for each follower that is not away
  std::set<uint64_t> presumed_;   // those of them that were here before this run, and have not reported in it
  std::set<uint64_t> newcomers_;  // that are here, and wait for an introduction
  std::set<uint64_t> paced_;      // by so much that they count as behind
  // The followers whose links have closed and that are not away yet, with the primary's version then.
  std::map<uint64_t, Version> left_;
  std::map<uint64_t, Version> away_since_;  // likewise, for those that are away
  // So that no report costs a pass over the fleet. Until the next review they may have outdated entries too.
  std::set<Departure> left_in_order_;
  std::set<std::pair<uint64_t, uint64_t>> newcomers_in_order_;  // serial and id
  ListRoom room_;
  // In a synchronous list, the followers that a crash would still erase, with the revision that added them.
  std::map<uint64_t, uint64_t> unsaved_;
  // When the last new id was listed, and who has since reported that list or a later one.
  ListMark new_id_mark_;
  Version new_id_version_ = 0;
  std::set<uint64_t> outlived_new_id_;
  std::map<uint64_t, Instant> renamed_;  // those that keep their old names, and when each last reported
  std::set<uint64_t> saved_away_;        // in the list that was last saved
  Instant next_review_;
  bool reports_unsaved_ = false;
  Instant next_reports_save_;
};

}  // namespace tidemark
