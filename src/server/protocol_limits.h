// The fixed limits of the client protocols. docs/protocol.md states those that a client can meet.
#pragma once

#include <chrono>
#include <cstddef>

namespace tidemark::server {

constexpr size_t kKiB = 1024;
constexpr size_t kMiB = 1024 * kKiB;

// On the wire. It leaves room for the framing or the base64 of the largest commit.
constexpr size_t kMaxRequestBytes = 128 * kMiB;
constexpr size_t kMaxArguments = 4 * kMiB;
constexpr size_t kMaxReplyBytes = 128 * kMiB;
// All other commits wait while the writer goes through these.
constexpr size_t kMaxWatchedKeys = 100'000;
constexpr size_t kMaxOperations = 250'000;
// A range stops once it has this many bytes of keys and values.
constexpr size_t kMaxRangeBytes = 8 * kMiB;
constexpr size_t kDefaultRangeLimit = 1000;
constexpr std::chrono::milliseconds kDefaultPin = std::chrono::seconds(60);
// For a node that is behind, without BLOCK. Stock clients often give up after 5 s.
constexpr std::chrono::milliseconds kDefaultChangesWait = std::chrono::seconds(2);
constexpr std::chrono::milliseconds kLongestWait = std::chrono::hours(24 * 7);

// Any buffer may be this large without drawing on the budget, so small requests work when it is spent.
constexpr size_t kAllowanceBytes = 8 * kKiB;

}  // namespace tidemark::server
