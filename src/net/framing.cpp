#include "net/framing.h"

namespace tidemark {
namespace {

using Length = uint32_t;

// Up to this size a message is not counted, so that no link's large messages stop another's small ones.
constexpr size_t kSmallMessageBytes = size_t{32} << 10;

// Returns whether `to` has reached `size`.
bool top_up(std::string& to, size_t size, Bytes& from) {
  const Bytes part = from.substr(0, size - to.size());
  to.append(part);
  from.remove_prefix(part.size());
  return to.size() == size;
}

}  // namespace

bool FrameWriter::holds(size_t bytes) const {
  size_t sum = 0;
  for (const Message& message : queue_) {
    sum += message->size();
    if (sum >= bytes) return true;
  }
  return false;
}

size_t FrameWriter::fill(std::string& out, size_t limit) {
  size_t message_bytes = 0;
  while (!queue_.empty() && out.size() + sizeof(Length) <= limit) {
    const Bytes message = *queue_.front();
    if (offset_ == 0) {
      put_fixed(out, static_cast<Length>(message.size()));
      offset_ = sizeof(Length);
    }
    const Bytes part = message.substr(offset_ - sizeof(Length), limit - out.size());
    out.append(part);
    message_bytes += part.size();
    offset_ += part.size();
    if (offset_ < sizeof(Length) + message.size()) break;
    queue_.pop_front();
    offset_ = 0;
  }
  return message_bytes;
}

std::deque<Message> FrameWriter::take_unbegun() {
  std::deque<Message> unbegun = std::exchange(queue_, {});
  if (offset_ == 0) return unbegun;
  queue_.push_back(std::move(unbegun.front()));
  unbegun.pop_front();
  return unbegun;
}

struct FrameReader::Incoming {
  Incoming(size_t size, const HeldBytes& counter)
      : size(size), held(size > kSmallMessageBytes ? counter : nullptr) {
    if (held && held->fetch_add(size) + size > kMostHeldBytes) {
      *held -= size;
      fail(Code::kCorrupt, "the links of its token are sending over {} MiB of messages at once",
           kMostHeldBytes >> 20);
    }
    bytes.reserve(size);
  }
  Incoming(const Incoming&) = delete;
  ~Incoming() {
    if (held) *held -= size;
  }

  const size_t size;
  const HeldBytes held;
  std::string bytes;
};

Message FrameReader::take(Bytes& bytes) {
  if (!top_up(length_, sizeof(Length), bytes)) return nullptr;
  const auto length = load_fixed<Length>(length_.data());
  const Length size = length & ~kIsNote;
  took_note_ = size != length;
  // A note fits a TLS record, and each of a link's connections may have one waiting.
  if (const size_t most = took_note_ ? kSmallMessageBytes : kMaxMessageBytes; size > most) {
    fail(Code::kCorrupt, "the peer sent a message of {} bytes, past the limit of {}", size, most);
  }
  if (!incoming_) incoming_ = std::make_shared<Incoming>(size, held_);
  if (!top_up(incoming_->bytes, size, bytes)) return nullptr;
  length_.clear();
  const std::string* message = &incoming_->bytes;
  return {std::exchange(incoming_, {}), message};
}

}  // namespace tidemark
