// The part of a node that feeds followers: it admits them or sends them further down the tree, hands each a
// Feed, and passes what they say to whatever is above. The same on a primary and on a relay.
#pragma once

#include <atomic>
#include <deque>
#include <map>

#include "fleet/source/absentees.h"
#include "fleet/source/clones.h"
#include "fleet/source/copy_feed.h"
#include "fleet/source/feed.h"
#include "fleet/source/fleet_list.h"
#include "fleet/source/outdated_callers.h"
#include "fleet/source/report_clock.h"
#include "fleet/source/reporters.h"
#include "fleet/source/roster.h"
#include "fleet/source/sign_requests.h"
#include "fleet/source/signings.h"
#include "fleet/source/slice_file.h"
#include "fleet/source/surveyor.h"
#include "fleet/source/token_gate.h"
#include "fleet/tree/placement.h"

namespace tidemark {

// The serial of an Answer that tells of a jump, and not of the source's own position. No follower asks with
// it.
constexpr uint64_t kUnasked = 0;

// What is above a source: the primary's engine, or a relay's link to its own source.
class Upstream {
 public:
  virtual ~Upstream() = default;
  // Any voucher comes back through Source::deliver.
  virtual void take(const Question& question) = 0;
  // So do the frames of a signing.
  virtual void take(const SignRequest& request) = 0;
  // An operator waits for a slice at this node's version. Whether a relay with a pace can do without for a
  // moment.
  virtual bool lift_pace() { return false; }
  // A follower has sent a ping. The answer comes through Source::prove.
  virtual void seek_proof() = 0;
  // After the roster has taken it.
  virtual void take(const FollowerReport& /*follower*/) {}
  virtual void take(RepairReply /*reply*/) {}
  // The link stays valid until follower_left().
  virtual void take(Link& from, Tunnelled frame) = 0;
  virtual void follower_left(Link& link) = 0;
  // Before take(), with what a follower has shown.
  virtual void keep_evidence(const Question& /*question*/) {}
  // In place of both, when a primary has called.
  virtual void take_from_rival(const Question& question) { take(question); }
  // An authentic position that this node's history lacks.
  virtual void hear_of(const Position& /*position*/) {}
  // The authentic position of a slice's follower.
  virtual void hear_of_slice(const Position& /*position*/) {}
  // What a survey is told of this node itself.
  virtual std::optional<FollowerReport> account() { return std::nullopt; }
  // As in a relay's Hello.
  [[nodiscard]] virtual uint64_t run() const { return 0; }
  // If set, no follower is fed.
  virtual std::optional<Refusal> refusal() { return std::nullopt; }
};

class Source {
 public:
  struct Counts {
    std::atomic<uint64_t> followers;
    std::atomic<uint64_t> bodies_encoded;
    std::atomic<uint64_t> bodies_copied;
    std::atomic<uint64_t> spool_bytes;
  };

  Source(const FleetContext& context, RevocationFile& revocations, Upstream& upstream);

  // From any thread, before anything else runs. Returns the address with its port. Throws Error if it cannot.
  std::string listen(const std::string& address);

  // While there is a `taker`, new links go to it.
  void divert(std::function<void(std::unique_ptr<Link>)> taker) { taker_ = std::move(taker); }

  // On the primary. The key outlives the source.
  void sign_with(const PrimaryKey& key) {
    chain_home_.key = &key;
    live_->keep_patches_in(spools_.make_blind_deltas(key));
  }

  void tick();
  // The node has a new version.
  void sealed();
  // For a relay's steps, as they arrive. Its followers check them for themselves.
  void forward(LiveStep step);
  void forward(const StepPatches& patches);
  // For a relay's Ack.
  [[nodiscard]] std::optional<Version> patches_lacked_from() const { return live_->patches()->lacked_from(); }
  // The same for the body that it is being sent.
  void forward(const BodyStart* start);
  void forward(const Piece& piece);
  void forget_forwarded();
  // A restore or promotion has dropped this relay's version, so it feeds nothing until it has another.
  void withhold(const Point& abandoned);
  // Tells every follower, now and as it joins, of the latest jump that this relay has heard of.
  void announce(const Position& jump);
  // Lets paced followers have the newest version now.
  void lift_paces();
  void broadcast(const Pulse& pulse);
  void deliver(const Voucher& voucher);
  void deliver(const Move& move);
  void deliver(const SigningStart& start);
  void deliver(const SliceSignatures& signatures);
  // With each version that a relay shows, since slices may be signed at it.
  void reach(const SealedPtr& version);
  [[nodiscard]] bool awaits(const Point& point) const;
  // From the authentic base of a follower, which may alone know that its slice has lost a range.
  void learn_slice_from(const Position& base);
  // Ends with that slice at this node's version or a later one. A relay without the primary ends with the
  // last that was signed for it. Any other failure is kLoading. Needs the whole database.
  void seal_slice(SliceId id, Done<SealedPtr> done);
  // The node's own version. On a primary, no follower without a pace has been sent a later one.
  [[nodiscard]] SealedPtr head() const { return listening_ ? live_->head() : context_.replica.newest(); }
  // Answers the pings that came by `asked`. The heartbeat was made at least `waited` after that.
  void prove(const Heartbeat& heartbeat, Instant asked, Duration waited);
  // Sends it to one follower, another for each `turn`. False if there is none.
  bool send_to_one(const Frame& frame, uint64_t turn);

  // The followers that it feeds and has heard from lately.
  [[nodiscard]] unsigned load() const;
  [[nodiscard]] Copier& copier() { return spools_.copier(); }
  [[nodiscard]] FleetList& fleet_list() { return fleet_list_; }
  [[nodiscard]] const FleetList& fleet_list() const { return fleet_list_; }
  [[nodiscard]] RevocationFile& revocations() { return revocations_; }
  [[nodiscard]] SliceFile& slice_file() { return slice_file_; }
  [[nodiscard]] const SliceFile& slice_file() const { return slice_file_; }
  [[nodiscard]] Absentees& absentees() { return absentees_; }
  void drop_row(uint64_t id);
  // A relay shows a follower that has left it until the primary's list says that it is elsewhere.
  void review_absentees();
  // These may be read from any thread.
  [[nodiscard]] std::vector<FollowerRow> rows() const { return absentees_.with(roster_.rows()); }
  [[nodiscard]] const TokenGate& token_gate() const { return token_gate_; }
  [[nodiscard]] Roster& roster() { return roster_; }
  [[nodiscard]] const Counts& counts() const { return counts_; }

 private:
  struct WaitingPing {
    uint64_t stamp = 0;
    Instant came;
  };
  struct Child {
    uint64_t serial = 0;
    std::unique_ptr<MeteredLink> link;
    std::optional<ParcelReceiver> parcels;
    Instant heard;
    uint64_t bytes_heard = 0;
    std::optional<Instant> next_sign_of_life;  // set while a frame from it is arriving
    bool closing = false;
    std::optional<Refusal> refusal;  // if it is welcomed only for its answer, which has its revocations
    // Once admitted.
    std::unique_ptr<Feed> feed;
    std::unique_ptr<CopyFeed> copies;
    uint64_t run = 0;
    FollowerReport follower;
    bool tied = false;
    bool promoting = false;
    ListRevision list_held;
    std::optional<RevocationExchange> revoked;
    std::optional<SliceExchange> definitions;
    Instant next_definitions;    // under a rate
    bool short_contact = false;  // as in Feed
    ReportClock clock;
    std::deque<WaitingPing> pings;
    bool pinged = false;  // since its last pulse
    // For a quiet one.
    Version dated = 0;
    uint64_t list_credit = 2048;  // in bytes
    bool list_waits = false;      // for more of that
    std::set<SliceId> slices_requested;
    Instant last_sign_request;
    bool in_signing = false;
    Point signed_at;  // of the last signing that it was told of
    bool awaits_a_relay = false;
    Surveyor::Ticket size_survey;

    [[nodiscard]] SliceId slice() const { return link->peer().slice; }
  };
  struct Route {
    uint64_t child = 0;
    Instant asked;
  };

  void accept(std::unique_ptr<Link> link);
  Child* find(uint64_t serial);
  void receive(Child& child, const Message& arrived);
  void handle(Child& child, Hello& hello);
  void handle(Child& child, Ask& ask);
  void handle(Child& child, Report& report);
  void handle(Child& child, ReportWithOutlooks& frame) { handle(child, frame.report); }
  void handle(Child& child, Ping& ping);
  void handle(Child& child, NewLimits& limits);
  void handle(Child& child, Question& question);
  static void handle(Child& child, Lacking& lacking) { child.link->take(lacking); }
  static void handle(Child& child, Receipt& receipt) { child.link->take(receipt); }
  void handle(Child& child, Tunnelled& frame) { upstream_.take(*child.link, std::move(frame)); }
  [[nodiscard]] Answer answer(const Ask& ask) const;
  // Returns false if the base is overruled, and it has no version of the current key to hold that against.
  bool take_evidence(Ask& ask, Question& question);
  void note(Child& child, FollowerReport follower, Duration age);
  // How long a message that is read now may have been waiting, because this node was not running.
  Duration time_unread();
  // If not, its sender is told to take an id of its own.
  bool believes(const FollowerReport& follower);
  void note_if_ahead(const Child& caller, FollowerReport follower);
  void close(Child& child, const std::optional<Frame>& farewell = std::nullopt);
  [[nodiscard]] Pulse full_pulse() const;
  bool awaits_the_new_key();
  std::optional<Refusal> refusal_of(const Child& child, bool base_is_judged = true);
  void hear_bytes(Child& child);
  [[nodiscard]] bool is_silent(const Child& child) const;
  void count_followers();
  void refuse_revoked();
  void pump_all();

  // In size_answer.cpp.
  void handle(Child& child, SizeRequest& request);
  void tell_if_redundant(const Child& child);

  // In pings.cpp.
  void remember(const Heartbeat& heartbeat);
  void date_data(Child& child);
  [[nodiscard]] bool awaits_proof(const Child& child) const;

  // In admission.cpp.
  [[nodiscard]] std::optional<Redirect> turn_away(const Child& child, const Hello& hello);
  // One that has the id of this relay, or of one above it, cannot be fed and so is never reported.
  [[nodiscard]] bool is_clone_in_path(const Hello& hello);
  [[nodiscard]] bool joins_where_it_did(const FollowerRow& follower);
  void admit(Child& child, Hello& hello);
  void set_pace(Child& child, Duration pace);
  void send_list(Child& child);
  void spread_list();
  std::shared_ptr<StepChain> chain_for(const Child& child, Duration pace);
  [[nodiscard]] bool counts_toward_load(const Child& child) const;
  [[nodiscard]] FleetTree subtree() const;
  Placer& placer();
  [[nodiscard]] Version version() const;
  void advise();
  void shed_children_ahead();
  void excuse_slow_work();

  // In source_slices.cpp.
  [[nodiscard]] bool clips_for(const Child& child) const;
  [[nodiscard]] std::optional<Refusal> slice_refusal(const Child& child, const Hello& hello) const;
  void handle(Child& child, SignRequest& request);
  void handle(Child& child, SliceNews& news);
  void send_definitions(Child& child);
  void spread_definitions();
  void review_slices();
  void pump_slice(SliceId id);
  void await_slice(SliceId id, Version least, Instant deadline, Done<SealedPtr> done);
  void send_slices_to_relays();
  // Every pulse must pass through this.
  [[nodiscard]] Message pulse_for(const Child& child, Message pulse) const;
  void send_own_row(Child& child);

  const FleetContext& context_;
  RevocationFile& revocations_;
  Upstream& upstream_;
  TokenGate token_gate_{context_, revocations_};
  SliceFile slice_file_{context_, revocations_};
  Roster roster_;
  Absentees absentees_{context_};
  FleetList fleet_list_;
  Clones clones_{context_};
  Reporters reporters_{context_};
  OutdatedCallers outdated_{context_};
  ScrapStore scraps_{size_t{16} << 20};  // of hellos, by token
  Spools spools_;
  ChainHome chain_home_{context_, spools_, spools_.budget()};
  std::shared_ptr<StepChain> live_;
  std::map<Duration, std::shared_ptr<StepChain>> paced_;
  SignRequests sign_requests_{context_, [this](const SignRequest& request) { upstream_.take(request); }};
  SliceChains slices_{chain_home_,
                      {.changed = [this](SliceId id) { pump_slice(id); },
                       .request = [this](const SignRequest& request) { sign_requests_.take(request); }}};
  Signings signings_{context_, slices_};
  KeyListPtr fed_under_;
  Surveyor size_surveyor_{context_};  // apart, so that no plan waits for these
  Point withheld_;
  Message announced_;
  Pulse pulse_;
  Instant pulsed_;
  std::deque<Heartbeat> heartbeats_;  // the latest first
  Instant awake_ = context_.now();
  Instant stalled_;  // the start and the end of this node's last long pause
  Instant resumed_;
  Instant next_advice_;
  Instant last_coped_ = context_.now();  // with the followers that it has
  std::optional<Placer> placer_;         // until the next pulse
  uint64_t pages_read_ = 0;
  Instant last_disk_read_;                 // when that last rose
  Instant last_fed_;                       // when this node was last not cut off
  std::map<uint64_t, Child> children_;     // by serial
  std::map<uint64_t, Route> routes_;       // by nonce
  std::map<uint64_t, Version> joined_at_;  // by follower id
  uint64_t next_serial_ = 0;
  Counts counts_{};
  bool listening_ = false;
  std::function<void(std::unique_ptr<Link>)> taker_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace tidemark
