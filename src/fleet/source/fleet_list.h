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
  // The frame with what that list lacks, or null. A source that is `cut_off` cannot tell if its edition is
  // the later.
  Message changes_since(const ListRevision& held, bool cut_off);
  // For pulses, so that whoever is promoted knows how recent each follower's last report was.
  [[nodiscard]] const std::optional<ListNews>& news() const { return news_; }
  void tick();
  void note_listening(std::string address);

  // On a primary.
  void lead();
  // Before lead(), for one that it knows of though its file was damaged.
  void recall(uint64_t id, std::string name);
  void enrol(const FollowerReport& report);
  // After enrol(): the token and the follower of the link on which the report came.
  void note_reporter(uint64_t id, std::string_view token, uint64_t link);
  void forget(uint64_t id);
  void note_issued(const std::vector<IssuedToken>& tokens);
  // Ends once known() as it is now is on disk, or could not be written.
  void when_saved(Done<void> done);

  // On a group's member that is not its primary, until lead(). It is given the list by take().
  void stand_by();

  // On a follower.
  void follow(std::vector<std::string> primaries);
  void note(AddressesLead lead);
  // Throws Error(kIo) if they do not fit the list that is held.
  void take(ListChanges changes);
  void take(const ListNews& news);
  void note_contact(bool hears_primary);
  // Whether the list of a primary that has long been heard from shows that this follower is not missing.
  [[nodiscard]] bool accounts_for(uint64_t id) const;

 private:
  struct Present {
    Instant heard;       // plus its quiet time
    bool paced = false;  // by so much that it counts as behind
  };

  void stamp(KnownFollower& follower);
  void drop(uint64_t id);
  void take_reports(const FollowerList& list);
  void begin_edition();
  void review_list();
  void gather_news();
  void save_if_due();
  [[nodiscard]] uint64_t unix_ms() const { return context_.environment.clock.unix_micros() / 1000; }

  const FleetContext& context_;
  const std::function<void()> changed_;
  KnownFleet known_;
  // The last that was made in this tick, since most followers need the same.
  struct {
    ListRevision since;
    ListRevision until;
    Message frame;
  } changes_;
  std::optional<ListNews> news_;  // the latest made or taken
  bool unsaved_ = false;
  bool reports_unsaved_ = false;  // which can wait longer
  bool saving_ = false;
  bool save_failed_ = false;
  Instant next_save_;
  std::vector<Done<void>> awaiting_save_;  // for the next to begin
  std::optional<Instant> hears_primary_since_;

  bool leads_ = false;
  std::map<uint64_t, Present> present_;  // the followers that are not away
  ListRoom room_;
  Instant next_review_;
  Instant next_reports_save_;
};

}  // namespace tidemark
