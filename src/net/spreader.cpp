#include "net/spreader.h"

#include <cmath>

#include "fleet/context.h"

namespace tidemark {
namespace {

// On a shorter way, even a TCP that backs off recovers in no time.
constexpr Duration kLeastRoundTrip = std::chrono::milliseconds(10);
// More than a busy host or a delayed acknowledgement adds to a short way.
constexpr Duration kNewRoundTrip = std::chrono::milliseconds(60);
constexpr size_t kFirstInvitation = 15;
// Until a link has shown about 400 kbit/s it may be a metered one, and earns each side connection by carrying
// many times what its handshake takes.
constexpr Duration kLongestPacketTime = std::chrono::milliseconds(30);
constexpr uint64_t kBytesPerHandshake = 100'000;
// Less than a body keeps waiting.
constexpr size_t kBacklogBytes = 128 << 10;
// Most of a new connection's first window.
constexpr size_t kFirstPacketsThrough = 8;
constexpr size_t kLeastPackets = 2;
constexpr size_t kTlsOverhead = 22;
// A link that carries less than this in a quiet period, and not for want of speed, goes back to one
// connection.
constexpr uint64_t kQuietBytes = 256 << 10;

bool uses_bbr(const TlsConnection& connection) { return connection.congestion_control().starts_with("bbr"); }

}  // namespace

class Spreader::Side final : public TlsConnection::Owner {
 public:
  void opened(TlsConnection& side) override { side.expect_word(); }
  bool noted(TlsConnection& side, const Note& note) override {
    if (note.kind != Note::Kind::kJoin || greeted_)
      fail(Code::kCorrupt, "the peer sent a note that is out of place");
    greeted_ = true;
    {
      const std::scoped_lock lock(side.context().mutex);
      const auto found = side.context().spreaders.find(note.number);
      if (found != side.context().spreaders.end()) spreader_ = found->second.lock();
    }
    if (spreader_ && !spreader_->join(side)) spreader_.reset();
    side.wake();
    return true;
  }
  void fill(TlsConnection& side, std::string& out) override {
    if (spreader_) return spreader_->fill(side, out);
    if (greeted_ && !std::exchange(refused_, true)) Note{Note::Kind::kRetire}.append_to(out);
  }
  void closed(TlsConnection& side, const Error& reason) override {
    if (spreader_) spreader_->leave(side, reason);
  }

 private:
  std::shared_ptr<Spreader> spreader_;
  bool greeted_ = false;
  bool refused_ = false;
};

// The kernel's least round trip remembers an earlier route for five minutes.
bool Spreader::may_help(const TlsConnection& main, const TcpReading& reading, bool lost) {
  // Before 4.19, Linux does not count all that a LinkWindow needs.
  if (reading.bytes_sent == 0) return false;
  if (!uses_bbr(main)) return (lost ? reading.round_trip : reading.least_round_trip) >= kLeastRoundTrip;
  // When a route lengthens, BBR keeps the window that suited the old one for up to 10 s.
  const bool outgrown =
      reading.round_trip >= std::max(kNewRoundTrip, 8 * reading.least_round_trip) &&
      (reading.round_trip >= kLongRoundTrip || (reading.bytes_unsent > 0 && reading.packets_allowed == 0));
  // BBR takes many round trips to start, and idles for one in every 10 s. On a long way that costs a fifth.
  // On a narrow one it keeps a queue.
  const bool narrow = reading.round_trip >= kLongRoundTrip &&
                      static_cast<double>(reading.packets_in_flight * reading.packet_bytes) <
                          kWideRate * to_seconds(reading.round_trip);
  return outgrown || narrow || reading.least_round_trip >= kLongRoundTrip;
}

void Spreader::greet(TlsConnection& side) { side.set_owner(std::make_shared<Side>()); }

Spreader::Spreader(TlsConnection& main, std::shared_ptr<Mailbox> mailbox, std::shared_ptr<LinkMeter> meter)
    : context_(main.context()),
      mailbox_(std::move(mailbox)),
      meter_(std::move(meter)),
      id_(system_environment().random.next()),
      members_{{&main, main.weak_from_this(), SendMeter(main.socket())}},
      window_(members_.front().sending.reading().round_trip, std::chrono::steady_clock::now()),
      pace_(window_.round_trip(), members_.front().sending.reading().least_round_trip,
            members_.front().sending.reading().packet_bytes, std::chrono::steady_clock::now()),
      lost_packets_(members_.front().sending.reading().packets_resent > 0) {
  main.keep_no_queue();
  report_pace();
}

Spreader::~Spreader() {
  const std::scoped_lock lock(context_.mutex);
  context_.spreaders.erase(id_);
}

void Spreader::add(Message message) {
  const std::scoped_lock lock(mutex_);
  const bool was_empty = writer_.empty();
  writer_.add(std::move(message));
  if (was_empty) pass_on();
}

void Spreader::finish() {
  const std::scoped_lock lock(mutex_);
  end_is_due_ = finished_ = true;
  pass_on();
}

void Spreader::close(const Error& reason) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(closed_, true)) return;
  writer_ = {};
  for (const Member& member : members_) {
    if (const auto connection = member.connection.lock()) connection->abort(reason);
  }
}

bool Spreader::join(TlsConnection& side) {
  const std::scoped_lock lock(mutex_);
  if (closed_ || invited_ == 0) return false;
  --invited_;
  members_.push_back({&side, side.weak_from_this(), SendMeter(side.socket())});
  meter_->set_connections(members_.size());
  side.set_meter(meter_);
  // BBR starves other connections, and so holds up all of them. Every host allows Reno.
  const auto leave_bbr = [](TlsConnection& connection) {
    if (uses_bbr(connection)) connection.choose_congestion_control("reno");
  };
  leave_bbr(side);
  if (const auto main = members_.front().connection.lock()) main->post(leave_bbr);
  side.keep_no_queue();
  side.heard_word();
  return true;
}

// One that was not retired may have taken segments with it.
void Spreader::leave(TlsConnection& side, const Error& reason) {
  {
    const std::scoped_lock lock(mutex_);
    const auto member = find(side);
    const bool retired = member->retired;
    members_.erase(member);
    meter_->set_connections(members_.size());
    if (retired) return pass_on();
  }
  close(reason);
}

bool Spreader::Member::can_send() const {
  return !retired && sending.room() >= (sending.busy() ? kLeastPackets : 1);
}

std::list<Spreader::Member>::iterator Spreader::find(const TlsConnection& connection) {
  return std::ranges::find(members_, &connection, &Member::key);
}

void Spreader::wake(Member& member) {
  if (std::exchange(member.due, true)) return;
  if (const auto connection = member.connection.lock()) connection->wake();
}

void Spreader::fill(TlsConnection& connection, std::string& out) {
  const std::scoped_lock lock(mutex_);
  Member& member = *find(connection);
  if (closed_ || member.retired) return;
  const Instant now = std::chrono::steady_clock::now();
  if (now >= next_reading_) read_all(now);
  read(member, now);
  judge_period(now);
  if (quiet_ && &member != &members_.front()) {
    member.retired = true;
    Note{Note::Kind::kRetire}.append_to(out);
  } else if (data_waits() && next_sender() == &member) {
    write_segment(member, out);
  } else if (owes_filler(member, now)) {
    member.filler_due.reset();
    Note{Note::Kind::kFiller}.append_to(out);
    member.sending.wrote(out.size() + kTlsOverhead);
    pace_.sent(out.size() + kTlsOverhead, now);
  }
  if (const auto rate = pace_.bytes_per_second(); std::exchange(member.rate, rate) != rate)
    limit_rate(connection.socket(), rate);
  // BBR idles for a round trip in every 10 s. Reno suffers only where packets overflow, which a queue
  // prevents.
  if (pace_.has_a_queue() && uses_bbr(connection)) connection.choose_congestion_control("reno");
  member.due = !out.empty();
  pass_on();
}

void Spreader::read(Member& member, Instant now) {
  const uint32_t resent = progress_.resent;
  member.sending.read(now, progress_);
  lost_packets_ |= progress_.resent != resent;
  if (!member.sending.busy()) member.filler_due.reset();
}

void Spreader::read_all(Instant now) {
  next_reading_ = now + window_.interval();
  for (Member& member : members_) {
    if (member.sending.busy()) read(member, now);
  }
  pace_.take(progress_, packets_in_flight(), now);
  window_.take(std::exchange(progress_, {}), now);
  report_pace();
}

// A short, wide way may end at a proxy, with a narrow one behind it.
void Spreader::report_pace() {
  const std::optional<double> narrow = pace_.bytes_per_second();
  mailbox_->set_own_pace(!narrow && window_.round_trip() >= kLongRoundTrip ? INFINITY : narrow);
}

size_t Spreader::packets_in_flight() const {
  size_t packets = 0;
  for (const Member& member : members_) packets += member.sending.packets_in_flight();
  return packets;
}

size_t Spreader::room_on_link() const { return window_.room(packets_in_flight()); }

// If not, the main connection goes by its own window, as any other does.
bool Spreader::is_spread() const { return members_.size() > 1 && window_.round_trip() >= kLeastRoundTrip; }

// The first that can send at once, since whatever waits in one connection holds up all that follows. So no
// more are used than the link needs, and each has packets behind a lost one, which spares it a timeout.
Spreader::Member* Spreader::next_sender() {
  if (pace_.bytes_per_second()) {
    if (!pace_.has_room(packets_in_flight(), std::chrono::steady_clock::now())) return nullptr;
    const auto next = std::ranges::find_if(
        members_, [](const Member& member) { return !member.retired && member.sending.room() > 0; });
    return next == members_.end() ? nullptr : &*next;
  }
  if (!is_spread()) return &members_.front();
  if (room_on_link() < kLeastPackets) return nullptr;
  const auto next = std::ranges::find_if(members_, &Member::can_send);
  return next == members_.end() ? nullptr : &*next;
}

void Spreader::write_segment(Member& member, std::string& out) {
  const bool narrow = pace_.bytes_per_second().has_value();
  const size_t packets = narrow        ? 1
                         : is_spread() ? std::min(member.sending.room(), room_on_link())
                                       : std::max(member.sending.room(), kLeastPackets);
  const size_t size = std::clamp<size_t>(packets * member.sending.reading().packet_bytes, 512,
                                         affordable_to_lose(bytes_sent_, TlsConnection::kRecordBytes)) -
                      kTlsOverhead - Note::kOverhead;
  if (writer_.empty()) end_is_due_ = false;
  std::string bytes;
  mailbox_->count_sent(writer_.fill(bytes, size));
  bytes_in_period_ += bytes.size();
  bytes_sent_ += bytes.size();
  window_.sent(member.sending.wrote(bytes.size() + kTlsOverhead + Note::kOverhead));
  const Instant now = std::chrono::steady_clock::now();
  pace_.sent(bytes.size() + kTlsOverhead + Note::kOverhead, now);
  // TCP allows for so much reordering anyway.
  if (member.filler_due || (narrow && !writer_.empty()))
    member.filler_due = std::max(now + window_.round_trip() / 4, pace_.next_send());
  invite(connections_wanted(), out);
  Note{Note::Kind::kSegment, next_segment_++, bytes}.append_to(out);
}

// The last packet of a step has none behind it, so only a timeout would find that it was lost.
bool Spreader::owes_filler(const Member& member, Instant now) const {
  return member.filler_due && now >= *member.filler_due && !finished_ && writer_.empty() && !member.retired;
}

// A narrow link shows its rate by when packets arrive, which may be after the last has left.
bool Spreader::needs_watching() const {
  const TcpReading& main = members_.front().sending.reading();
  return data_waits() || (main.round_trip >= kLongRoundTrip / 2 && packets_in_flight() > 0);
}

// The kernel does not say when a connection's window opens, so it is asked again and again while data waits.
void Spreader::pass_on() {
  if (closed_ || !needs_watching()) return;
  Member* const next = data_waits() ? next_sender() : nullptr;
  if (next != nullptr) wake(*next);
  for (Member& member : members_) {
    if (owes_filler(member, std::chrono::steady_clock::now())) wake(member);
  }
  const auto main = members_.front().connection.lock();
  if (!main || std::exchange(alarm_is_set_, true)) return;
  main->post_after(window_.interval(), [weak = weak_from_this()] {
    if (const auto self = weak.lock()) self->look_again();
  });
}

void Spreader::look_again() {
  const std::scoped_lock lock(mutex_);
  alarm_is_set_ = false;
  if (closed_) return;
  if (data_waits()) {
    progress_.data_waited = true;
    waited_in_period_ += window_.interval();
  }
  read_all(std::chrono::steady_clock::now());
  pass_on();
}

// Some, if the connections' windows hold back a link that has room. Its losses are then not congestion.
size_t Spreader::connections_wanted() const {
  if (writer_.empty() || window_.full() || window_.round_trip() < kLeastRoundTrip) return 0;
  const size_t carried = window_.most_carried();
  const bool wide = carried * kLongestPacketTime >= window_.round_trip();
  if (wide && members_.size() + invited_ == 1 && window_.round_trip() >= kLongRoundTrip)
    return kFirstInvitation;
  if (packets_in_flight() + kLeastPackets > window_.packets() ||
      std::ranges::any_of(members_, &Member::can_send))
    return 0;
  // They take three round trips to join, so much data does not wait for the first loss.
  if (!lost_packets_ && (carried < kFirstPacketsThrough || !writer_.holds(kBacklogBytes))) return 0;
  // Too many handshakes at once would choke a narrow link.
  const size_t wanted = std::min(kFirstInvitation + 2 * (members_.size() - 1), carried * 3 / 2);
  return wide ? wanted : std::min<uint64_t>(wanted, (bytes_sent_ - sent_at_invitation_) / kBytesPerHandshake);
}

void Spreader::invite(size_t wanted, std::string& out) {
  const size_t sides = members_.size() - 1;
  const size_t count = std::min(wanted, kMaxSideConnections - sides - invited_);
  if (count == 0 || invited_ > sides) return;
  // Other followers must find room.
  if (context_.accepted() + count > context_.options.max_accepted_links / 2) return;
  {
    const std::scoped_lock lock(context_.mutex);
    context_.spreaders[id_] = weak_from_this();
  }
  invited_ += count;
  sent_at_invitation_ = bytes_sent_;
  lost_packets_ = quiet_ = false;
  invited_at_ = std::chrono::steady_clock::now();
  Note{Note::Kind::kInvite, id_, std::string(1, static_cast<char>(count))}.append_to(out);
}

void Spreader::judge_period(Instant now) {
  if (now - period_start_ < context_.options.quiet_period) return;
  period_start_ = now;
  quiet_ = bytes_in_period_ < kQuietBytes && waited_in_period_ < context_.options.quiet_period / 2;
  bytes_in_period_ = 0;
  waited_in_period_ = {};
  lost_packets_ = false;
  // Those that have not come by now never will.
  if (now - invited_at_ > context_.options.handshake_timeout) invited_ = 0;
  if (quiet_) std::ranges::for_each(members_, wake);
}

}  // namespace tidemark
