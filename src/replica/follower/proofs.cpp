#include "replica/follower/proofs.h"

#include <spdlog/spdlog.h>

namespace tidemark {
namespace {

constexpr std::string_view kFile = "proofs";
constexpr Envelope kProofsEnvelope{"TIDEPROF"};

bool explains(const Position* own, const Point& point) { return own != nullptr && own->explains(point); }

bool is_news(const Position& jump, const Lineage& lineage) {
  return jump.lineage->latest_jump() > lineage.latest_jump() && !lineage.abandons(jump.point());
}

template <class T>
void put_optional(std::string& out, const std::optional<T>& record) {
  put_fixed(out, record.has_value());
  if (record) record->encode(out);
}

template <class T>
std::optional<T> get_optional(ByteReader& reader) {
  return reader.fixed<uint8_t>() != 0 ? std::optional(T::decode(reader)) : std::nullopt;
}

}  // namespace

Proofs::Proofs(Disk& disk, const Path& directory, const KeyRing& keys)
    : disk_(disk), path_(directory / kFile), keys_(keys) {
  try {
    if (!disk.exists(path_)) return;
    const auto content = read_wrapped(disk, path_, kProofsEnvelope);
    if (!content) fail(Code::kCorrupt, "it is damaged");
    ByteReader reader(*content);
    if (const auto jump = get_optional<Position>(reader)) take(*jump, nullptr);
    if (const auto header = get_optional<SignedHeader>(reader)) take(*header, nullptr);
    changed_ = false;
  } catch (const Error& error) {
    if (error.code() == Code::kInvalid) throw;
    spdlog::warn("forgot what it had heard of other histories, because {} cannot be read: {}", path_.string(),
                 error.what());
  }
}

std::optional<Position> Proofs::jump_after(const Lineage& lineage) const {
  const std::lock_guard lock(mutex_);
  return jump_ && is_news(*jump_, lineage) ? jump_ : std::nullopt;
}

std::optional<SignedHeader> Proofs::header_beyond(const Position* own) const {
  const std::lock_guard lock(mutex_);
  return header_ && !explains(own, header_->point) ? header_ : std::nullopt;
}

bool Proofs::take(const Position& position, const Position* own) {
  const Lineage none;
  const Lineage& held = own != nullptr ? *own->lineage : none;
  if (!is_news(position, held)) return false;
  const std::lock_guard lock(mutex_);
  if (jump_ && is_news(*jump_, held) && !is_news(position, *jump_->lineage)) return false;
  if (!position.authentic(keys_)) return false;
  jump_ = position;
  return changed_ = true;
}

bool Proofs::take(const SignedHeader& header, const Position* own) {
  if (explains(own, header.point)) return false;
  const std::lock_guard lock(mutex_);
  if (header_ && !explains(own, header_->point) && header.point.version <= header_->point.version)
    return false;
  if (!header.signed_by(keys_)) return false;
  header_ = header;
  return changed_ = true;
}

void Proofs::forget() {
  const std::lock_guard lock(mutex_);
  changed_ |= jump_ || header_;
  jump_.reset();
  header_.reset();
}

void Proofs::save() {
  const std::lock_guard saving(saving_);
  std::string content;
  {
    const std::lock_guard lock(mutex_);
    if (!std::exchange(changed_, false) && !failed_) return;
    put_optional(content, jump_);
    put_optional(content, header_);
  }
  try {
    replace_file(disk_, path_, kProofsEnvelope.wrap(content));
    failed_ = false;
  } catch (const Error& error) {
    if (!std::exchange(failed_, true))
      spdlog::warn("cannot save what it has heard of another history yet: {}", error.what());
  }
}

}  // namespace tidemark
