#include "fleet/uplink/source_finder.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/printable.h"
#include "fleet/tree/source_choice.h"

namespace tidemark {
namespace {

constexpr size_t kMaxDials = 12;
constexpr size_t kMaxShunned = 16;
constexpr size_t kMaxLeads = 8;
constexpr size_t kMostListedInAProbe = 32;
constexpr size_t kMostRedirectsInARow = 32;

}  // namespace

SourceFinder::SourceFinder(const FleetContext& context, Client& client, std::vector<std::string> addresses,
                           bool tied, const KnownFleet& fleet)
    : context_(context),
      client_(client),
      addresses_(std::move(addresses)),
      tied_(tied),
      fleet_(fleet),
      listed_turn_(context.id) {}

void SourceFinder::search(const std::string& last, bool silent, Duration delay) {
  // Its own link may be down, and afterwards its last relay has the rest of its body.
  if (mode_ == Mode::kFallBack) stop();
  if (std::exchange(mode_, Mode::kSearch) == Mode::kSearch) return;
  fallbacks_.clear();
  patient_ = false;
  began_ = context_.now();
  failing_since_ = failing_since_.value_or(began_);
  failures_ = redirects_ = 0;
  const auto configured = std::ranges::find(addresses_, last);
  last_ = configured == addresses_.end() ? last : "";
  turn_ = primary_.value_or(turn_);
  if (configured != addresses_.end()) turn_ = configured - addresses_.begin() + (silent ? 1 : 0);
  if (remembers() && !silent) leads_.push_back({last_, Approach::kRemembered});
  for (const CallPtr& spare : spares_) {
    if (spare->open) leads_.push_back({spare->address, Approach::kConfigured});
  }
  if (!greeting_) dial_after(delay);
}

void SourceFinder::dial_ahead(const std::string& current) {
  if (mode_ != Mode::kIdle || tied_ || std::exchange(dialled_ahead_, true)) return;
  for (size_t turn = 0; turn < addresses_.size(); ++turn) {
    const std::string& address = addresses_[(primary_.value_or(0) + turn) % addresses_.size()];
    if (address != current) spares_.push_back(Call::dial(context_, address, Approach::kConfigured, *this));
  }
}

void SourceFinder::fall_back() {
  if (mode_ != Mode::kIdle) return;
  spdlog::info("its source is silent, so it tries {}",
               plain_text(fmt::to_string(fmt::join(fallbacks_, " and "))));
  mode_ = Mode::kFallBack;
  patient_ = false;
  for (std::string& address : std::exchange(fallbacks_, {})) {
    if (!shuns(address)) leads_.push_back({std::move(address), Approach::kConfigured, true});
  }
  dial_after({});
}

bool SourceFinder::puts_primary_first() const {
  return searching() && primary_ && !tied_ && !thrift_.paced() && redirects_ == 0 &&
         !is_young_search(context_.now() - began_, context_.tuning);
}

bool SourceFinder::shuns(const std::string& address) const {
  return std::ranges::any_of(
      shunned_, [&](const Shunned& each) { return each.address == address && each.until >= context_.now(); });
}

void SourceFinder::probe(const std::string& current, bool patient) {
  if (mode_ != Mode::kIdle || tied_) return;
  mode_ = Mode::kOnce;
  patient_ = patient;
  for (const std::string& address : addresses_) {
    if (address != current) leads_.push_back({address, Approach::kConfigured});
  }
  // A borrowed relay that is late may have a pace, and so stay late.
  if (!patient || (next_look_home_ && !current.empty())) {
    failing_since_ = failing_since_.value_or(context_.now());
    if (patient) failing_since_ = context_.now() - context_.tuning.absent_after;
    add_listed(patient ? 1 : kMostListedInAProbe, current);
  }
  dial_after({});
}

void SourceFinder::content(bool catching_it_up) {
  failing_since_.reset();
  if (mode_ == Mode::kIdle && dialled_ahead_) reset();
  if (context_.now() - greeted_ > context_.tuning.absent_after) thrift_.forgive();
  if (catching_it_up || !next_look_home_ || context_.now() < *next_look_home_) return;
  next_look_home_ = context_.now() + context_.jittered(thrift_.stretch(context_.tuning.drop_limit));
  probe({}, true);
}

void SourceFinder::add_listed(size_t most, const std::string& except) {
  const Instant now = context_.now();
  if (tied_ || !failing_since_ || now - *failing_since_ < context_.tuning.absent_after || now < next_listed_)
    return;
  const Duration saved_up = now - std::max(next_listed_, *failing_since_ + context_.tuning.absent_after);
  next_listed_ = now + context_.jittered(context_.tuning.report_interval);
  std::vector<const std::string*> relays;
  std::set<std::string> configured = met_relays_;
  for (const auto& [id, follower] : fleet_.list.followers) {
    if (std::ranges::find(addresses_, follower.address) != addresses_.end()) {
      configured.insert(follower.address);
    } else if (id != context_.id && !follower.address.empty()) {
      relays.push_back(&follower.address);
    }
  }
  // One that was given only relays, as on a ship, is meant to stay below them.
  const bool only_relays =
      configured.size() >= addresses_.size() || fleet_.addresses_lead == AddressesLead::kOnlyToRelays;
  if (relays.empty() || (only_relays && !met_primary_)) return;
  const auto due = static_cast<size_t>(1 + saved_up / context_.tuning.report_interval);
  for (size_t left = std::min({due, most, relays.size()}); left > 0; --left) {
    const std::string& address = *relays[listed_turn_++ % relays.size()];
    if (address == except) continue;
    listed_.insert(address);
    leads_.push_back({address, Approach::kConfigured});
  }
}

// A promotion or restore answers with the primary's identity too, and may yet be refused. It sends none of
// these.
void SourceFinder::note_frame(const Call& call, const Frame& frame) {
  if (met_primary_ || !call.link->peer().is_primary) return;
  const auto* pulse = std::get_if<Pulse>(&frame);
  const auto* refusal = std::get_if<Refusal>(&frame);
  met_primary_ = std::holds_alternative<Redirect>(frame) || (pulse != nullptr && pulse->heartbeat) ||
                 (refusal != nullptr && refusal->code != Code::kLoading);
}

AddressesLead SourceFinder::addresses_lead() const {
  if (met_primary_) return AddressesLead::kToAPrimary;
  return !tied_ && met_relays_.size() == addresses_.size() ? AddressesLead::kOnlyToRelays
                                                           : AddressesLead::kUnknown;
}

void SourceFinder::follow(const Redirect& advice, bool patient) {
  if (advice.addresses.empty()) return probe({}, true);
  if (mode_ != Mode::kIdle || tied_) return;
  mode_ = Mode::kOnce;
  patient_ = patient;
  add_leads(advice);
  std::erase_if(leads_, [&](const Lead& lead) { return shuns(lead.address); });
  dial_after({});
}

void SourceFinder::stop() {
  if (!greeting_ && mode_ >= Mode::kFallBack) reset();
}

void SourceFinder::reset() {
  mode_ = Mode::kIdle;
  leads_.clear();
  dials_.clear();
  spares_.clear();
  dialled_ahead_ = false;
  redirected_by_.clear();
  last_.clear();
  std::erase_if(shunned_, [](const Shunned& each) { return each.only_unready; });
  ++timer_;
}

void SourceFinder::shun(const std::string& address, bool only_unready) {
  if (only_unready && shuns(address)) return;
  std::erase_if(shunned_, [&](const Shunned& each) { return each.address == address; });
  if (shunned_.size() == kMaxShunned) shunned_.pop_front();
  shunned_.push_back({address, context_.now() + context_.tuning.drop_limit, only_unready});
}

void SourceFinder::dial_after(Duration delay) {
  context_.loop.post_after(delay, [this, timer = ++timer_] {
    if (timer == timer_) dial();
  });
}

std::optional<SourceFinder::Lead> SourceFinder::next_lead() {
  const std::optional<size_t> primary = puts_primary_first() ? primary_ : std::nullopt;
  // Where dials are over a second apart, a listed relay is always due. Its own addresses must get their turn.
  if (leads_.empty() && mode_ == Mode::kSearch && std::exchange(listed_after_, turn_) != turn_) {
    add_listed(1);
    if (primary && !leads_.empty())
      leads_.push_front({.address = addresses_[*primary], .with_the_next = true});
  }
  if (!leads_.empty()) {
    Lead lead = std::move(leads_.front());
    leads_.pop_front();
    return lead;
  }
  if (mode_ != Mode::kSearch) return std::nullopt;
  const NextDial next = choose_dial({.addresses = addresses_.size(),
                                     .tied = tied_,
                                     .had_relay = remembers(),
                                     .searched = context_.now() - began_,
                                     .turn = turn_++,
                                     .redirects = redirects_,
                                     .primary = primary},
                                    context_.tuning);
  return Lead{next.address ? addresses_[*next.address] : last_, next.approach, next.with_the_next};
}

void SourceFinder::dial() {
  const Instant now = context_.now();
  std::erase_if(shunned_, [&](const Shunned& each) { return each.until < now; });
  auto lead = next_lead();
  if (!lead) {
    if (dials_.empty()) reset();
    return;
  }
  std::erase_if(resting_, [&](const auto& each) { return each.second <= now; });
  const bool rests = lead->approach != Approach::kRedirected && thrift_.rests(kind_of(lead->address));
  if (mute_ || rests || resting_.contains(lead->address)) return dial_after(context_.tuning.redial);
  for (const CallPtr& spare : std::vector(spares_)) {
    if (spare->address != lead->address) continue;
    std::erase(spares_, dials_.emplace_back(spare));
    spare->approach = lead->approach;
    if (spare->open) return choose(*spare);
  }
  // The oldest dial is kept, in case the link is just very slow.
  if (dials_.size() >= kMaxDials) dials_.erase(dials_.begin() + 1);
  dials_.push_back(Call::dial(context_, std::move(lead->address), lead->approach, *this));

  const Duration redial = context_.tuning.redial;
  if (lead->approach == Approach::kRemembered) return dial_after(redial / 4);
  if (lead->with_the_next) return dial_after({});
  if (puts_primary_first() && remembers()) {
    // The last one may be about to open.
    std::erase_if(spares_,
                  [&](const CallPtr& spare) { return !spare->open && now - spare->dialled > 2 * redial; });
    const auto is_ready = [&](const CallPtr& spare) { return spare->open && spare->address == last_; };
    if (std::ranges::none_of(spares_, is_ready) && dials_.back()->address != last_)
      spares_.push_back(Call::dial(context_, last_, Approach::kConfigured, *this));
  }
  const Duration handshake = lead->approach == Approach::kRedirected ? 3 * round_trip_ : round_trip_;
  const Duration usual = std::max(redial * (puts_primary_first() ? 1 : 2),
                                  std::min(handshake, 2 * context_.tuning.silence_limit));
  dial_after(std::max(context_.jittered(usual), least_pause_after(*dials_.back(), false)));
}

Duration SourceFinder::least_pause_after(const Call& call, bool failed) const {
  if (!searching() || kind_of(call.address).empty()) return {};
  return thrift_.between_dials(context_.now() - began_, failed) / std::ssize(addresses_) -
         (context_.now() - call.dialled);
}

void SourceFinder::opened(Call& call) {
  if (is_spare(call)) return;
  if (!puts_primary_first() || call.address == addresses_[*primary_]) return choose(call);
  // The primary was dialled at the same moment, and may only have lost a packet.
  call.link->pause_reading();
  const std::weak_ptr<Call> held = *std::ranges::find(dials_, &call, &CallPtr::get);
  context_.loop.post_after(context_.tuning.redial, [this, held] {
    if (const CallPtr open = held.lock(); open && std::ranges::count(dials_, open) != 0) choose(*open);
  });
}

void SourceFinder::choose(Call& call) {
  call.link->resume_reading();
  if (!client_.trusts(call.link->peer())) {
    return closed(call, Error(Code::kNoAuth, "its token has been revoked"));
  }
  if (const SliceId its = call.link->peer().slice;
      its != kWholeDatabase && its != context_.replica.options().slice)
    return closed(call,
                  Error(Code::kInvalid, "it holds only a slice, and this follower's token is not for that"));
  if (!call.link->peer().is_primary && std::ranges::find(addresses_, call.address) != addresses_.end())
    met_relays_.insert(call.address);
  for (CallPtr& other : dials_) {
    if (other.get() == &call) {
      greeting_ = other;
    } else if (other->approach == Approach::kRedirected && other->dialled < call.dialled &&
               other->address != call.address) {
      shun(other->address, true);
    } else if (other->address == last_ && call.address != last_) {
      spares_.push_back(other);
    }
  }
  dials_.clear();
  // Or one that has become useless would always answer first.
  if (primary_ && call.address == addresses_[*primary_]) primary_.reset();
  round_trip_ = call.round_trip;
  client_.prepare_hello([this, timer = ++timer_](Hello hello) {
    if (timer == timer_) greet(std::move(hello));
  });
}

void SourceFinder::greet(Hello hello) {
  hello.approach = greeting_->approach;
  // Relays that are in step get the first turn.
  const bool listed = greeting_->approach == Approach::kConfigured && listed_.contains(greeting_->address);
  const bool choosy =
      listed && failing_since_ && context_.now() - *failing_since_ < 2 * context_.tuning.absent_after;
  hello.patient = patient_ || choosy;
  // So that a relay which is cut off too takes it only to give it a newer version.
  if (listed && hello.follower.row.source.empty()) hello.follower.row.source = greeting_->address;
  hello.follower.round_trip_ms = to_millis(round_trip_);
  for (const Shunned& each : shunned_) hello.avoid.push_back(each.address);
  // The primary may not know yet that the last source is dead. It is still wanted if it has half of a body.
  const bool just_lost = is_young_search(context_.now() - began_, context_.tuning);
  if (!last_.empty() && just_lost && !hello.ask.resumed()) hello.avoid.push_back(last_);
  const Message frame = encode_frame(hello);
  greeting_->parcels.emplace(scraps_, "");
  parcel_ = Parcel::of(frame);
  if (parcel_) parcel_->keep_in(scraps_, "");
  if (!std::exchange(sends_parcel_, parcel_ && !sends_parcel_)) parcel_.reset();
  greeting_->link->send(parcel_ ? parcel_->manifest() : frame);
  hello_ = std::move(hello);
  greeted_ = context_.now();
  // A dial that has waited for the link to come back makes the round trip look far longer than it is.
  const Duration likely = std::min(round_trip_, std::exchange(answered_in_, Duration::max()));
  const bool has_choice = greeting_->approach == Approach::kRedirected && !leads_.empty() && !thrift_.paced();
  await_answer(context_.tuning.silence_limit / (has_choice ? 3 : 1) + (has_choice ? 4 : 6) * likely);
}

void SourceFinder::await_answer(Duration limit) {
  context_.loop.post_after(limit,
                           [this, limit, timer = timer_, bytes = greeting_->link->wire_bytes().received] {
                             if (timer != timer_) return;
                             if (greeting_->link->wire_bytes().received != bytes) return await_answer(limit);
                             closed(*CallPtr(greeting_), Error(Code::kTimeout, "it did not answer in time"));
                           });
}

void SourceFinder::received(Call& call, Frame& frame, const Message& /*message*/) {
  if (is_spare(call)) return closed(call, Error(Code::kIo, "it spoke before it was asked"));
  if (const auto* revoked = std::get_if<Revoked>(&frame)) return context_.take_revocations(revoked->list);
  note_frame(call, frame);
  if (const auto* refusal = std::get_if<Refusal>(&frame)) {
    sends_parcel_ = false;
    client_.refused(call, *refusal);
    shun(call.address);
    return end_greeting(
        leads_.empty() ? context_.tuning.report_interval / std::ssize(addresses_) : Duration(),
        refusal->code == Code::kNoAuth);
  }
  if (!hello_) fail(Code::kCorrupt, "it spoke before it was asked");
  if (std::holds_alternative<Waiting>(frame)) return;
  if (const auto* lacking = std::get_if<Lacking>(&frame); lacking != nullptr && parcel_ && !sends_parcel_) {
    sends_parcel_ = true;
    return call.link->send_together(parcel_->scraps_for(*lacking));
  }
  if (!parcel_) sends_parcel_ = false;
  if (const auto* voucher = std::get_if<Voucher>(&frame)) return client_.vouched(*voucher);
  if (const auto* redirect = std::get_if<Redirect>(&frame)) return redirected(*redirect);
  const auto* welcome = std::get_if<Welcome>(&frame);
  if (welcome == nullptr) fail(Code::kCorrupt, "it did not answer the hello");

  note_answer();
  const Hello hello = *std::exchange(hello_, std::nullopt);
  next_look_home_.reset();
  if (call.approach == Approach::kConfigured && listed_.contains(call.address))
    next_look_home_ = context_.now() + context_.jittered(thrift_.stretch(context_.tuning.drop_limit));
  listed_.clear();
  if (std::erase(fallbacks_, call.address) == 0) fallbacks_.clear();
  failing_since_.reset();
  reset();
  client_.joined(std::exchange(greeting_, nullptr), hello, *welcome);
}

void SourceFinder::note_answer() {
  // The dial's own figure may include a wait for the link to come back.
  round_trip_ = greeting_->round_trip = std::min(greeting_->round_trip, context_.now() - greeted_);
  answered_in_ = std::max(round_trip_, context_.tuning.silence_limit / 2);
  const auto configured = std::ranges::find(addresses_, greeting_->address);
  if (configured != addresses_.end() && greeting_->link->peer().is_primary)
    primary_ = configured - addresses_.begin();
}

void SourceFinder::redirected(Redirect redirect) {
  if (!redirect.addresses.empty() || patient_) note_answer();
  // The primary knows best whether any relay would be quicker.
  if (mode_ == Mode::kOnce && !patient_ && greeting_->link->peer().is_primary &&
      hello_->follower.row.state != NodeState::kOffline) {
    failing_since_.reset();
    leads_.clear();
  }
  // A relay's address may lead to some other node, and so back here.
  if (greeting_->approach != Approach::kRedirected) redirected_by_.clear();
  redirected_by_.push_back(greeting_->address);
  std::erase_if(redirect.addresses, [&](const std::string& address) {
    const bool circle = std::ranges::find(redirected_by_, address) != redirected_by_.end();
    if (circle) shun(address, true);
    return circle || redirected_by_.size() > kMostRedirectsInARow;
  });
  const bool configured = greeting_->approach == Approach::kConfigured;
  if (configured && !redirect.addresses.empty()) ++redirects_;
  if (greeting_->approach == Approach::kRedirected && redirect.addresses.empty())
    shun(greeting_->address, true);
  const bool promising =
      greeting_->approach == Approach::kRemembered || !leads_.empty() || !redirect.addresses.empty();
  if (!tied_) add_leads(redirect);
  end_greeting(promising ? Duration() : context_.jittered(context_.tuning.redial));
}

void SourceFinder::add_leads(const Redirect& redirect) {
  for (size_t i = std::min(redirect.addresses.size(), kMaxLeads); i-- > 0;) {
    leads_.push_front({redirect.addresses[i], Approach::kRedirected});
  }
  if (redirect.addresses.empty()) return;
  leads_.resize(std::min(leads_.size(), kMaxLeads));
  fallbacks_ = redirect.addresses;
  fallbacks_.resize(std::min(fallbacks_.size(), kMaxLeads));
}

void SourceFinder::end_greeting(Duration delay, bool denied) {
  thrift_.rebuffed(kind_of(greeting_->address), denied);
  greeting_.reset();
  hello_.reset();
  client_.carry_on();
  dial_after(delay);
}

void SourceFinder::closed(Call& call, const Error& error) {
  std::erase_if(spares_, [&](const CallPtr& each) { return each.get() == &call; });
  const bool greeting = greeting_.get() == &call;
  if (!greeting && std::erase_if(dials_, [&](const auto& each) { return each.get() == &call; }) == 0) return;
  if (error.code() == Code::kInvalid) resting_[call.address] = context_.now() + context_.tuning.absent_after;
  if (std::ranges::find(addresses_, call.address) != addresses_.end()) {
    client_.unreachable(call.address, error, ++failures_ >= addresses_.size());
  } else if (greeting || call.approach == Approach::kRedirected) {
    shun(call.address);
  }
  const Duration pause =
      error.code() == Code::kNoAuth ? context_.tuning.report_interval : context_.tuning.redial;
  const bool first_round = call.approach == Approach::kRemembered || failures_ < addresses_.size();
  const Duration delay =
      !leads_.empty() || (first_round && !greeting) ? Duration() : context_.jittered(pause);
  // A listed address may be another database's by now, which says nothing of the rest.
  const bool denied = error.code() == Code::kNoAuth && !kind_of(call.address).empty();
  if (greeting) return end_greeting(delay, denied);
  if (error.code() != Code::kIo && error.code() != Code::kTimeout)
    thrift_.rebuffed(kind_of(call.address), denied);
  if (dials_.empty()) dial_after(std::max(delay, least_pause_after(call, error.code() != Code::kTimeout)));
}

}  // namespace tidemark
