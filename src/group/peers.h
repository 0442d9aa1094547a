// Carries messages between members. Each sends on links that it dials, and hears on those that it accepts.
#pragma once

#include <list>
#include <map>

#include "group/codec.h"
#include "group/context.h"
#include "group/messages.h"

namespace tidemark::group {

// Each has a link of its own, so that a long message on one holds up nothing on the other.
enum class Route : uint8_t { kMain, kSide };

class Peers {
 public:
  // Whether a link that begins so is a member's, and not a follower's.
  static bool is_greeting(const Message& message);

  Peers(const GroupContext& context, std::function<void(GroupMessage&)> received)
      : context_(context), received_(std::move(received)) {}

  // Drops it if that member cannot be reached, or does not read.
  void send(const std::string& address, GroupMessage message, Route route);
  // Takes a link that has sent a greeting, and has not been started.
  void accept(std::unique_ptr<Link> link, const Message& greeting);
  // Standbys first call each other in a takeover, which must not wait for a name server. Nor must it be the
  // first to find them cut apart, so one that hears a `primary` tries the others.
  void keep_in_reach(const Config& config, MemberId self, const Contact* primary);
  // The names of those that it then failed to reach.
  [[nodiscard]] const std::vector<std::string>& out_of_reach() const { return out_of_reach_; }
  void tick();
  [[nodiscard]] bool is_open(const std::string& address) const;
  // Whether the member there knows the messages that 0.6.0 added. False until the link to it is open.
  [[nodiscard]] bool speaks_0_6(const std::string& address) const;
  // Whether the link to that address has failed at or after that time.
  [[nodiscard]] bool lost_since(const std::string& address, Instant time) const;
  // Whether a member that speaks another protocol has been met lately.
  [[nodiscard]] bool hears_another_release() const { return context_.now() < other_release_until_; }

 private:
  // It is cut into pieces only as the link takes them, so all links share the one copy of a large commit.
  struct Unsent {
    explicit Unsent(GroupMessage given);

    const GroupMessage message;
    const EncodedParts bytes;
    size_t taken = 0;
  };
  struct Outgoing {
    std::unique_ptr<Link> link;  // null after a failure, until the next dial is due
    Instant dialled;
    Instant used;
    std::optional<Instant> unanswered_since;
    std::optional<Instant> heard;  // that member, since the dial
    // It was dialled while that member was silent, and has not opened, so it may have gone into a partition.
    bool blind = false;
    bool open = false;
    uint64_t handshake_bytes = 0;  // received so far
    bool after_part = false;       // of a parcel, which is the last message so far
    std::list<Unsent> queue;
    size_t queued_bytes = 0;
  };
  struct Incoming {
    std::unique_ptr<Link> link;
    Instant heard;
    std::vector<Message> pieces;
    size_t bytes = 0;
    bool understood = false;
    std::optional<GroupMessage> last_part;  // the last message that had one
  };

  void dial(const std::string& address, Outgoing& out);
  void ignore_other_release(const Link& link);
  void pump(Outgoing& out) const;
  void take(uint64_t serial, const Message& piece);
  void take_bare_part(Incoming& in, Bytes bytes);
  void deliver(GroupMessage& message);

  const GroupContext& context_;
  const std::function<void(GroupMessage&)> received_;
  std::map<std::pair<std::string, Route>, Outgoing> outgoing_;
  std::map<uint64_t, Incoming> incoming_;
  Instant next_look_up_;
  std::vector<std::string> out_of_reach_;
  uint64_t next_serial_ = 0;
  Instant other_release_until_;
};

}  // namespace tidemark::group
