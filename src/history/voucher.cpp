#include "history/voucher.h"

#include "base/hash.h"
#include "history/format.h"

namespace tidemark {
namespace {

constexpr uint8_t kMessageFormat = 1;
constexpr std::string_view kHeartbeatPurpose = "heartbeat";
constexpr std::string_view kVoucherPurpose = "voucher";

template <Plain... Fields>
std::string message_of(const Fields&... fields) {
  std::string out;
  put_fixed(out, kMessageFormat);
  (put_fixed(out, fields), ...);
  return out;
}

std::string signed_bytes(const Heartbeat& beat) {
  return message_of(beat.newest, beat.run, beat.uptime_ms, beat.unix_ms);
}

std::string signed_bytes(const Voucher& voucher) {
  return message_of(voucher.nonce, voucher.current, voucher.noted_id, voucher.noted,
                    voucher.noted_restore_id);
}

}  // namespace

void Heartbeat::sign(const PrimaryKey& key) { signature = key.sign(kHeartbeatPurpose, signed_bytes(*this)); }

bool Heartbeat::signed_by(const KeyRing& keys) const {
  return keys.verify(kHeartbeatPurpose, signed_bytes(*this), signature);
}

void Heartbeat::encode(std::string& out) const {
  out.append(signed_bytes(*this)).append(bytes_of(signature));
}

Heartbeat Heartbeat::decode(ByteReader& reader) {
  expect_format(reader, kMessageFormat, "a heartbeat");
  return {.newest = reader.fixed<Point>(),
          .run = reader.fixed<uint64_t>(),
          .uptime_ms = reader.fixed<uint64_t>(),
          .unix_ms = reader.fixed<uint64_t>(),
          .signature = reader.fixed<Signature>()};
}

void Challenge::encode(std::string& out) const {
  out += message_of(nonce, follower_id);
  put_sized(out, name);
}

Challenge Challenge::decode(ByteReader& reader) {
  expect_format(reader, kMessageFormat, "a challenge");
  return {.nonce = reader.fixed<uint64_t>(),
          .follower_id = reader.fixed<uint64_t>(),
          .name = std::string(reader.sized())};
}

Voucher Voucher::of(uint64_t nonce, const Heartbeat& beat) {
  return {.nonce = nonce, .current = beat.newest, .noted_id = beat.run, .noted_restore_id = beat.uptime_ms};
}

std::optional<Heartbeat> Voucher::heartbeat() const {
  if (!noted.none() || noted_id == 0) return std::nullopt;
  return Heartbeat{.newest = current, .run = noted_id, .uptime_ms = noted_restore_id};
}

void Voucher::sign(const PrimaryKey& key) { signature = key.sign(kVoucherPurpose, signed_bytes(*this)); }

bool Voucher::signed_by(const KeyRing& keys) const {
  return keys.verify(kVoucherPurpose, signed_bytes(*this), signature);
}

void Voucher::encode(std::string& out) const { out.append(signed_bytes(*this)).append(bytes_of(signature)); }

Voucher Voucher::decode(ByteReader& reader) {
  expect_format(reader, kMessageFormat, "a voucher");
  return {.nonce = reader.fixed<uint64_t>(),
          .current = reader.fixed<Point>(),
          .noted_id = reader.fixed<uint64_t>(),
          .noted = reader.fixed<Point>(),
          .noted_restore_id = reader.fixed<uint64_t>(),
          .signature = reader.fixed<Signature>()};
}

uint32_t FollowerProgress::tag_under(uint64_t secret) const {
  const Digest digest = sha256({message_of(secret, follower_id, held, restore_id, vouched)});
  return ByteReader(bytes_of(digest)).fixed<uint32_t>();
}

void FollowerProgress::encode(std::string& out) const {
  const std::string message = message_of(follower_id, held, restore_id, vouched);
  out.append(message).append(bytes_of(crc32c(message)));
}

FollowerProgress FollowerProgress::decode(ByteReader& reader) {
  const Bytes start = reader.rest();
  expect_format(reader, kMessageFormat, "a follower's progress");
  const FollowerProgress progress{.follower_id = reader.fixed<uint64_t>(),
                                  .held = reader.fixed<Point>(),
                                  .restore_id = reader.fixed<uint64_t>(),
                                  .vouched = reader.fixed<uint8_t>() != 0};
  // It is not signed, and a relay's bad memory must not poison the primary's note.
  const uint32_t checksum = crc32c(start.substr(0, start.size() - reader.rest().size()));
  if (reader.fixed<uint32_t>() != checksum) fail(Code::kCorrupt, "a follower's progress is garbled");
  return progress;
}

}  // namespace tidemark
