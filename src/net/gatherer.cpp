#include "net/gatherer.h"

namespace tidemark {
namespace {

// Past this, only connections that may bring the missing segment are read.
constexpr size_t kMaxEarlyBytes = size_t{8} << 20;

size_t weight(Bytes segment) { return segment.size() + 64; }

}  // namespace

class Gatherer::Side final : public TlsConnection::Owner {
 public:
  Side(std::weak_ptr<Gatherer> gatherer, uint64_t id) : gatherer_(std::move(gatherer)), id_(id) {}

  bool noted(TlsConnection& side, const Note& note) override {
    if (note.kind == Note::Kind::kRetire) {
      retired_ = true;
      side.abort(Error(Code::kIo, "retired"));
      return true;
    }
    const auto gatherer = gatherer_.lock();
    return gatherer && gatherer->take(side, note);
  }
  void fill(TlsConnection& /*side*/, std::string& out) override {
    if (!std::exchange(joined_, true)) Note{Note::Kind::kJoin, id_}.append_to(out);
  }
  void closed(TlsConnection& side, const Error& reason) override {
    const auto gatherer = gatherer_.lock();
    if (!gatherer) return;
    gatherer->sides_.erase(side.shared_from_this());
    if (joined_ && !retired_) gatherer->end_link(reason);
  }

 private:
  const std::weak_ptr<Gatherer> gatherer_;
  const uint64_t id_;
  bool joined_ = false;
  bool retired_ = false;
};

bool Gatherer::take(TlsConnection& from, const Note& note) {
  if (note.kind == Note::Kind::kSegment) return take_segment(from, note);
  if (note.kind == Note::Kind::kFiller) return true;
  if (note.kind != Note::Kind::kInvite) fail(Code::kCorrupt, "the peer sent a note that is out of place");
  open_sides(note);
  return true;
}

void Gatherer::open_sides(const Note& invitation) {
  const auto main = main_.lock();
  if (!main || main->closed()) return;
  auto left = ByteReader(invitation.bytes).fixed<uint8_t>();
  for (; left > 0 && sides_.size() < kMaxSideConnections; --left) {
    const auto side = main->dial_beside(std::make_shared<Side>(weak_from_this(), invitation.number));
    side->set_meter(meter_);
    sides_.insert(side);
  }
}

bool Gatherer::take_segment(TlsConnection& from, const Note& segment) {
  if (segment.number < next_segment_ || early_.contains(segment.number))
    fail(Code::kCorrupt, "the peer sent a segment twice");
  if (segment.number > next_segment_) {
    if (early_.empty()) meter_->set_stalled(true);
    early_.emplace(segment.number, segment.bytes);
    early_bytes_ += weight(segment.bytes);
  } else {
    deliver(segment.bytes);
    while (const auto next = early_.extract(next_segment_)) {
      early_bytes_ -= weight(next.mapped());
      deliver(next.mapped());
    }
    meter_->set_stalled(!early_.empty());
    resume_readers();
  }
  if (!mailbox_full_ && (early_bytes_ < kMaxEarlyBytes || segment.number < next_segment_)) return true;
  paused_.emplace(segment.number, from.weak_from_this());
  return false;
}

void Gatherer::deliver(Bytes bytes) {
  ++next_segment_;
  if (bytes.empty()) return end_link(Error(Code::kIo, "the peer closed the link"));
  while (Message message = reader_.take(bytes)) mailbox_full_ = !mailbox_->receive(std::move(message));
}

void Gatherer::resume() {
  mailbox_full_ = false;
  resume_readers();
}

void Gatherer::resume_readers() {
  while (!mailbox_full_ && !paused_.empty() &&
         (early_bytes_ < kMaxEarlyBytes || paused_.begin()->first < next_segment_)) {
    if (const auto connection = paused_.extract(paused_.begin()).mapped().lock())
      connection->resume_reading();
  }
}

void Gatherer::end_link(const Error& reason) {
  if (const auto main = main_.lock()) main->abort(reason);
}

void Gatherer::close(const Error& reason) {
  for (const auto& side : std::exchange(sides_, {})) side->abort(reason);
}

}  // namespace tidemark
