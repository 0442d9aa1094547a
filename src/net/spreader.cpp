#include "net/spreader.h"

namespace tidemark {
namespace {

// On a shorter way, even a TCP that backs off recovers in no time.
constexpr Duration kLeastRoundTrip = std::chrono::milliseconds(10);
// BBR takes many round trips to start, and idles for one in every 10 s. From here on that costs a fifth.
constexpr Duration kLongRoundTrip = std::chrono::milliseconds(400);
constexpr size_t kFirstInvitation = 15;
constexpr size_t kLeastPackets = 2;
constexpr size_t kPacketsForAll = 4 * (kMaxSideConnections + 1);
constexpr size_t kTlsOverhead = 22;
// A link that carries less than this in a quiet period goes back to one connection.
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

Duration Spreader::needed_from(TlsConnection& main) {
  return uses_bbr(main) ? kLongRoundTrip : kLeastRoundTrip;
}

void Spreader::greet(TlsConnection& side) { side.set_owner(std::make_shared<Side>()); }

Spreader::Spreader(TlsConnection& main, std::shared_ptr<Mailbox> mailbox, std::shared_ptr<LinkMeter> meter)
    : context_(main.context()),
      main_(&main),
      mailbox_(std::move(mailbox)),
      meter_(std::move(meter)),
      id_(system_environment().random.next()),
      members_{{&main, {main.weak_from_this()}}},
      least_round_trip_(main.read_tcp().least_round_trip) {
  main.keep_no_queue();
}

Spreader::~Spreader() {
  const std::scoped_lock lock(context_.mutex);
  context_.spreaders.erase(id_);
}

void Spreader::add(Message message) {
  const std::scoped_lock lock(mutex_);
  const bool was_empty = writer_.empty();
  writer_.add(std::move(message));
  if (was_empty) wake_one();
}

void Spreader::take_route(Duration round_trip) {
  const std::scoped_lock lock(mutex_);
  least_round_trip_ = round_trip;
  has_room_ = true;
  congested_until_ = {};
}

bool Spreader::doubts_its_route() {
  const std::scoped_lock lock(mutex_);
  return members_.size() + invited_ == 1 && std::chrono::steady_clock::now() < congested_until_;
}

void Spreader::finish() {
  const std::scoped_lock lock(mutex_);
  end_is_due_ = true;
  wake_one();
}

void Spreader::close(const Error& reason) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(closed_, true)) return;
  writer_ = {};
  for (const auto& [key, member] : members_) {
    if (const auto connection = member.connection.lock()) connection->abort(reason);
  }
}

bool Spreader::join(TlsConnection& side) {
  const std::scoped_lock lock(mutex_);
  if (closed_ || invited_ == 0) return false;
  --invited_;
  members_[&side] = {side.weak_from_this()};
  meter_->set_connections(members_.size());
  side.set_meter(meter_);
  // BBR starves other connections, and so holds up all of them. Every host allows Reno.
  const auto leave_bbr = [](TlsConnection& connection) {
    if (uses_bbr(connection)) connection.choose_congestion_control("reno");
  };
  leave_bbr(side);
  if (const auto main = members_.at(main_).connection.lock()) main->post(leave_bbr);
  side.keep_no_queue();
  side.heard_word();
  return true;
}

// One that was not retired may have taken segments with it.
void Spreader::leave(TlsConnection& side, const Error& reason) {
  {
    const std::scoped_lock lock(mutex_);
    std::erase(idle_, &side);
    const bool retired = members_.extract(&side).mapped().retired;
    meter_->set_connections(members_.size());
    if (retired) return;
  }
  close(reason);
}

// In turn, so that each has had the longest time to empty its window.
void Spreader::wake_one() {
  if (idle_.empty()) return;
  Member& member = members_.at(idle_.front());
  idle_.pop_front();
  member.idle = false;
  if (const auto connection = member.connection.lock()) connection->wake();
}

void Spreader::fill(TlsConnection& connection, std::string& out) {
  const TcpReading reading = connection.read_tcp();
  const std::scoped_lock lock(mutex_);
  Member& member = members_.at(&connection);
  if (closed_ || member.retired) return;
  // The main connection's least may be that of an earlier route.
  least_round_trip_ =
      std::min(least_round_trip_, &connection == main_ ? reading.round_trip : reading.least_round_trip);
  lost_packets_ |= std::exchange(member.packets_resent, reading.packets_resent) != reading.packets_resent;
  member.packets_in_flight = reading.packets_in_flight;
  if (members_.size() > 1 || !has_room_) discount_congestion(reading);
  judge_period();
  if (writer_.empty()) {
    if (std::exchange(end_is_due_, false)) return Note{Note::Kind::kSegment, next_segment_++}.append_to(out);
    if (quiet_ && &connection != main_) {
      member.retired = true;
      std::erase(idle_, &connection);
      return Note{Note::Kind::kRetire}.append_to(out);
    }
    if (!std::exchange(member.idle, true)) idle_.push_back(&connection);
    return;
  }

  // Little more than it can send at once, since whatever waits in one connection holds up all that follows.
  const size_t fitting = std::max(reading.packets_allowed, kLeastPackets) * reading.packet_bytes;
  const size_t size =
      std::clamp<size_t>(fitting, 512, TlsConnection::kRecordBytes) - kTlsOverhead - Note::kOverhead;
  std::string bytes;
  mailbox_->count_sent(writer_.fill(bytes, size));
  bytes_in_period_ += bytes.size();
  if (!writer_.empty() && idle_.empty()) invite_if_held_back(reading, out);
  Note{Note::Kind::kSegment, next_segment_++, bytes}.append_to(out);
  if (!writer_.empty()) wake_one();
}

bool Spreader::is_queued(const TcpReading& reading) const {
  return reading.round_trip > least_round_trip_ * 5 / 4;
}

// A link that a small window fills has no room for more connections: their least windows would overflow it,
// and each timeout holds up all. Its losses show only after the queue that caused them has gone.
void Spreader::discount_congestion(const TcpReading& reading) {
  const Instant now = std::chrono::steady_clock::now();
  size_t packets = 0;
  for (const auto& [key, member] : members_) packets += member.packets_in_flight;
  most_packets_ = std::max(most_packets_, packets);
  if (is_queued(reading)) congested_until_ = now + 20 * reading.round_trip;
  if (most_packets_ >= kPacketsForAll) congested_until_ = {};
  if (now < congested_until_) lost_packets_ = false;
}

// Losses with no queue on the way are not congestion. With a queue, the link is full already.
void Spreader::invite_if_held_back(const TcpReading& reading, std::string& out) {
  const Instant now = std::chrono::steady_clock::now();
  const size_t sides = members_.size() - 1;
  const bool wanted = lost_packets_ || (sides + invited_ == 0 && least_round_trip_ >= kLongRoundTrip);
  if (!wanted || is_queued(reading) || now < next_invitation_ || sides + invited_ == kMaxSideConnections)
    return;
  const size_t count = std::min(kMaxSideConnections - sides - invited_, kFirstInvitation + 2 * sides);
  // Other followers must find room.
  if (context_.accepted() + count > context_.options.max_accepted_links / 2) return;
  {
    const std::scoped_lock lock(context_.mutex);
    context_.spreaders[id_] = weak_from_this();
  }
  invited_ += count;
  lost_packets_ = quiet_ = false;
  // Three round trips for them to join, and as many to show what they can do.
  next_invitation_ = now + 6 * least_round_trip_;
  Note{Note::Kind::kInvite, id_, std::string(1, static_cast<char>(count))}.append_to(out);
}

void Spreader::judge_period() {
  const Instant now = std::chrono::steady_clock::now();
  if (now - period_start_ < context_.options.quiet_period) return;
  period_start_ = now;
  quiet_ = std::exchange(bytes_in_period_, 0) < kQuietBytes;
  lost_packets_ = has_room_ = false;
  most_packets_ = 0;
  // Those that have not come by now never will.
  if (now - next_invitation_ > context_.options.handshake_timeout) invited_ = 0;
  for (size_t left = quiet_ ? idle_.size() : 0; left > 0; --left) wake_one();
}

}  // namespace tidemark
