#include "fleet/source/repair.h"

#include <spdlog/spdlog.h>

#include "fleet/source/encoding.h"

namespace tidemark {
namespace {

// Both ends hold a repair in memory.
constexpr size_t kMaxRepairBytes = size_t{256} << 20;

}  // namespace

void check_repair_size(size_t bytes) {
  if (bytes > kMaxRepairBytes) fail(Code::kCorrupt, "a repair is larger than {} bytes", kMaxRepairBytes);
}

std::vector<std::string> unpack_repair(std::vector<std::string> chunks) {
  size_t bytes = 0;
  for (std::string& chunk : chunks) {
    chunk = unpack(chunk);
    check_repair_size(bytes += chunk.size());
  }
  return chunks;
}

void answer_repair(const FleetContext& context, RepairRequest request,
                   std::function<void(RepairReply)> reply) {
  using Chunks = std::vector<std::string>;
  context.offload(
      context.workers,
      [&context, damage = std::move(request.damage)] {
        const SealedPtr newest = context.replica.newest();
        auto encoder = newest ? Encoder::for_damage(newest->snapshot, damage) : std::nullopt;
        return encoder ? pack_whole(*encoder, context.replica, kMaxRepairBytes).value_or(Chunks()) : Chunks();
      },
      [serial = request.serial, reply = std::move(reply)](std::expected<Chunks, Error> chunks) {
        for (std::string& chunk : std::move(chunks).value_or(Chunks())) reply({serial, std::move(chunk)});
        reply({serial, {}});
      });
}

void Mender::tick() {
  if (grafting_ || context_.now() < due_) return;
  if (asked_) ++failures_;
  ask();
}

void Mender::ask() {
  asked_.reset();
  chunks_.clear();
  bytes_ = 0;
  due_ = context_.now() + context_.tuning.report_interval;
  const std::vector<Damage> damage = context_.replica.damage();
  if (damage.empty()) return;
  // Each page is tried on every follower before the next page is, so that a lost one holds up no other.
  const Damage& chosen = damage[failures_ / std::max(1U, source_.load()) % damage.size()];
  if (!source_.send_to_one(RepairRequest{++serial_, chosen}, failures_)) return;
  asked_ = chosen;
  due_ = context_.now() + 4 * context_.tuning.silence_limit;
}

void Mender::take(RepairReply reply) {
  if (!asked_ || grafting_ || reply.serial != serial_) return;
  if (reply.chunk.empty()) return chunks_.empty() ? give_up() : graft();
  check_repair_size(bytes_ += reply.chunk.size());
  chunks_.push_back(std::move(reply.chunk));
  due_ = context_.now() + context_.tuning.drop_limit;
}

void Mender::graft() {
  grafting_ = true;
  const auto finish = [this](const std::expected<void, Error>& result) {
    grafting_ = false;
    if (result) return ask();
    spdlog::warn("a follower's copy did not mend a damaged page: {}", result.error().what());
    give_up();
  };
  context_.offload(
      context_.workers, [chunks = std::move(chunks_)]() mutable { return unpack_repair(std::move(chunks)); },
      [this, finish, damage = *asked_](std::expected<std::vector<std::string>, Error> chunks) {
        if (!chunks) return finish(std::unexpected(chunks.error()));
        context_.replica.repair(
            damage, std::move(*chunks), [this, finish](std::expected<void, Error> result) {
              context_.loop.post([finish, result = std::move(result)] { finish(result); });
            });
      });
}

void Mender::give_up() {
  ++failures_;
  asked_.reset();
  due_ = context_.now() + context_.tuning.redial;
}

}  // namespace tidemark
