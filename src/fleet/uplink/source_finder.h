// Finds a follower a source: it dials, says hello, and follows redirects until one welcomes it.
// Dials overlap, so that a link that comes back is used at once however long the last dial hangs.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "fleet/uplink/call.h"
#include "fleet/uplink/thrift.h"

namespace tidemark {

class SourceFinder final : private Call::Owner {
 public:
  class Client {
   public:
    virtual ~Client() = default;
    // Stops taking data, so that what the hello asks for stays true until joined() or carry_on().
    virtual void prepare_hello(std::move_only_function<void(Hello)> done) = 0;
    virtual void carry_on() = 0;
    virtual void joined(CallPtr call, const Hello& hello, const Welcome& welcome) = 0;
    virtual void vouched(const Voucher& voucher) = 0;
    virtual void refused(const Call& call, const Refusal& refusal) = 0;
    // A configured address did not work. `all` is set once each has been tried.
    virtual void unreachable(const std::string& address, const Error& error, bool all) = 0;
    [[nodiscard]] virtual bool trusts(const Identity& peer) const = 0;
  };

  // A `tied` finder has one address and is sent nowhere else. Any other turns to the relays of `fleet` when
  // its own addresses have long been of no use.
  SourceFinder(const FleetContext& context, Client& client, std::vector<std::string> addresses, bool tied,
               const KnownFleet& fleet);

  // Goes on until it has a source, or stop(). `last` is the address of the one that was lost, which is
  // tried first unless it has gone `silent`.
  void search(const std::string& last, bool silent, Duration delay = {});
  // One try for a source other than `current`. A patient one takes only a source that is in step.
  void probe(const std::string& current, bool patient);
  // Its source may be dead. Opens links to its own addresses, which a search will use first.
  void dial_ahead(const std::string& current);
  // One try at the other relays that it was offered with its source, all at once.
  void fall_back();
  void forget_fallbacks() { fallbacks_.clear(); }
  // One try at these relays, or without any at the primary.
  void follow(const Redirect& advice, bool patient);
  // Call it while the source is of use. One from the list was nobody's choice, and is left when that can be.
  // A move throws away what is in flight, so it waits while a source that is in step is `catching_it_up`.
  void content(bool catching_it_up);
  // Its source has spoken. Ends what the silence began, unless a hello is on its way.
  void stop();
  // Keeps away from that relay for a while.
  void shun(const std::string& address, bool only_unready = false);
  // A source that had welcomed it has been of no use after all.
  void rebuffed(const std::string& address) { thrift_.rebuffed(kind_of(address)); }
  // While it is `mute`, it dials nobody.
  void restrain(Duration pace, bool mute) {
    thrift_.set_pace(pace);
    mute_ = mute;
  }
  // Pass it each frame of the source that it has found.
  void note_frame(const Call& call, const Frame& frame);

  [[nodiscard]] bool searching() const { return mode_ == Mode::kSearch; }
  [[nodiscard]] bool has_fallbacks() const { return !fallbacks_.empty() || mode_ == Mode::kFallBack; }
  // Whether the addresses that it was given lead only to relays, as far as it has seen.
  [[nodiscard]] bool anchored() const { return tied_ || !met_primary_; }
  // As far as this run has seen.
  [[nodiscard]] AddressesLead addresses_lead() const;

 private:
  enum class Mode : uint8_t { kIdle, kOnce, kFallBack, kSearch };
  struct Lead {
    std::string address;
    Approach approach = Approach::kConfigured;
    bool with_the_next = false;
  };
  struct Shunned {
    std::string address;
    Instant until;
    bool only_unready = false;  // it did no wrong, so it is shunned for this search alone
  };

  void opened(Call& call) override;
  void received(Call& call, Frame& frame, const Message& message) override;
  void closed(Call& call, const Error& error) override;

  void dial_after(Duration delay);
  void dial();
  std::optional<Lead> next_lead();
  // Each in turn, and one for each second since the last, up to `most`.
  void add_listed(size_t most, const std::string& except = {});
  // Makes it the one that is greeted.
  void choose(Call& call);
  void greet(Hello hello);
  // Gives the call up, unless bytes of it come within each `limit`. The first is longer by `extra`.
  void await_answer(Duration limit);
  // The call that is being greeted has given a useful answer.
  void note_answer();
  void redirected(Redirect redirect);
  void end_greeting(Duration delay, bool denied = false);
  void add_leads(const Redirect& redirect);
  void reset();
  // The addresses that it was not given are too many to rest one by one.
  [[nodiscard]] std::string kind_of(const std::string& address) const {
    return std::ranges::find(addresses_, address) != addresses_.end() ? address : "";
  }
  [[nodiscard]] Duration least_pause_after(const Call& call, bool failed) const;
  [[nodiscard]] bool shuns(const std::string& address) const;
  [[nodiscard]] bool is_spare(const Call& call) const {
    return std::ranges::find(spares_, &call, &CallPtr::get) != spares_.end();
  }
  // Its link has long been down, or the primary has.
  [[nodiscard]] bool puts_primary_first() const;
  [[nodiscard]] bool remembers() const { return !last_.empty() && !shuns(last_); }

  const FleetContext& context_;
  Client& client_;
  const std::vector<std::string> addresses_;
  const bool tied_;
  const KnownFleet& fleet_;

  Thrift thrift_{context_};
  ScrapStore scraps_{size_t{4} << 20};
  bool mute_ = false;
  Mode mode_ = Mode::kIdle;
  bool patient_ = false;
  bool dialled_ahead_ = false;
  bool met_primary_ = false;
  Instant began_;
  std::string last_;
  std::deque<Lead> leads_;
  std::vector<std::string> fallbacks_;
  std::map<std::string, Instant> resting_;  // until then, addresses of a release that it cannot speak with
  std::optional<size_t> primary_;           // the configured address at which one last answered
  size_t turn_ = 0;
  size_t failures_ = 0;
  unsigned redirects_ = 0;                  // by configured addresses, in this search
  std::vector<std::string> redirected_by_;  // since the last dial that was not redirected
  std::optional<Instant> failing_since_;    // the configured addresses have given it no source since then
  Instant next_listed_;
  size_t listed_turn_;
  std::optional<size_t> listed_after_;     // that turn of its own addresses
  std::set<std::string> listed_;           // taken from the list since it last found a source
  std::optional<Instant> next_look_home_;  // set while its source is such a one
  std::set<std::string> met_relays_;       // the configured addresses at which a relay has answered
  std::deque<Shunned> shunned_;
  std::vector<CallPtr> dials_;
  // Dials that wait to be needed, which saves two round trips: to its last relay, where the primary is likely
  // to send it, or by dial_ahead().
  std::vector<CallPtr> spares_;
  CallPtr greeting_;
  std::optional<Hello> hello_;    // as sent on greeting_
  std::optional<Parcel> parcel_;  // if it was sent so
  // A long hello goes as a parcel after one that was cut short. A source that is mending its log, or a member
  // that turns followers away, takes no parcel and gets the next one whole.
  bool sends_parcel_ = false;
  Instant greeted_;
  Duration round_trip_{};
  Duration answered_in_ = Duration::max();  // the last greeting, if it was
  uint64_t timer_ = 0;                      // only the newest timer counts
};

}  // namespace tidemark
