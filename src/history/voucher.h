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
  [[nodiscard]] bool signed_by(const PublicKey& key) const;
  void encode(std::string& out) const;
  static Heartbeat decode(ByteReader& reader);
};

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

  void sign(const PrimaryKey& key);
  [[nodiscard]] bool signed_by(const PublicKey& key) const;
  void encode(std::string& out) const;
  static Voucher decode(ByteReader& reader);
};

// What a follower tells the primary of itself, again and again.
struct FollowerProgress {
  uint64_t follower_id = 0;  // stays the same while it keeps its witness
  Point held;                // durably
  uint64_t restore_id = 0;
  bool vouched = false;  // it has had its voucher and serves, so the primary's note of it may move

  void encode(std::string& out) const;
  static FollowerProgress decode(ByteReader& reader);
};

}  // namespace tidemark
