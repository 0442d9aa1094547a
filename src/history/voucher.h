// What the primary signs besides headers. Each decode throws as SignedHeader::decode does.
#pragma once

#include <string>

#include "history/signed_header.h"

namespace tidemark {

// "This was my newest durable version at this moment." Relays forward it as it is.
struct Heartbeat {
  Point newest;
  uint64_t run = 0;        // random for each start of a primary
  uint64_t uptime_ms = 0;  // orders the heartbeats of one run, whatever the wall clock does
  uint64_t unix_ms = 0;
  Signature signature{};

  void sign(const PrimaryKey& key);
  [[nodiscard]] bool signed_by(const KeyRing& keys) const;
  void encode(std::string& out) const;
  static Heartbeat decode(ByteReader& reader);
};

// What a challenge asks for. It is part of the nonce, which every release passes on and the voucher signs.
enum class Asks : uint16_t {
  kTaggedNote = 0xa71e,
  kUptime = 0xa71f,
};
constexpr uint64_t nonce_that(Asks asks, uint64_t random) { return uint64_t(asks) << 48 | random >> 16; }
constexpr bool nonce_asks(uint64_t nonce, Asks asks) { return nonce >> 48 == uint64_t(asks); }

// A follower's question to the primary, after each start: what is current, and how far had I got?
struct Challenge {
  uint64_t nonce = 0;
  uint64_t follower_id = 0;
  std::string name;

  void encode(std::string& out) const;
  static Challenge decode(ByteReader& reader);
};

// The answer. Challenge and voucher may travel through relays.
struct Voucher {
  uint64_t nonce = 0;
  Point current;
  // The primary's note of that follower, or else of one with its name. None if it has neither.
  uint64_t noted_id = 0;
  Point noted;
  uint64_t noted_restore_id = 0;
  Signature signature{};

  // The answer to Asks::kUptime, which has the run and the uptime in place of a note.
  static Voucher of(uint64_t nonce, const Heartbeat& beat);
  // Of such an answer, unsigned. Nothing if the primary is of a release that knows no such question.
  [[nodiscard]] std::optional<Heartbeat> heartbeat() const;
  // What the answer to Asks::kTaggedNote has in place of the id, unless the note came without a tag.
  static uint64_t id_for_tag(uint32_t tag) { return nonce_that(Asks::kTaggedNote, 0) | tag; }

  void sign(const PrimaryKey& key);
  [[nodiscard]] bool signed_by(const KeyRing& keys) const;
  void encode(std::string& out) const;
  static Voucher decode(ByteReader& reader);
};

// What a follower tells the primary of itself, again and again.
struct FollowerProgress {
  uint64_t follower_id = 0;  // stays the same while it keeps its witness
  Point held;                // durably
  uint64_t restore_id = 0;
  bool vouched = false;  // it has had its voucher and serves, so the primary's note of it may move
  uint32_t tag = 0;      // by which it knows a note for its own. It is not part of the encoding.

  // That only the holder of the secret can make for these fields.
  [[nodiscard]] uint32_t tag_under(uint64_t secret) const;
  void encode(std::string& out) const;
  static FollowerProgress decode(ByteReader& reader);
};

}  // namespace tidemark
