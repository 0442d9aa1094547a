#include "group/page_appeal.h"

#include <spdlog/spdlog.h>

#include "replica/repair_body.h"

namespace tidemark::group {

void PageAppeal::offer(std::unique_ptr<Link>& link) {
  if (!wanted_ || link_ || link->peer().slice != kWholeDatabase || root_.revoked(link->peer())) return;
  link_ = std::move(link);
  pages_ = unreadable_parts(core_.engine.damage());
  answered_ = core_.context.now();
  link_->start({.received = [this](const Message& message) { receive(message); },
                .closed = [this](const Error& /*why*/) { link_.reset(); }});
  link_->send(encode_frame(Welcome{.name = core_.context.fleet.name}));
  ask_next();
}

void PageAppeal::ask_next() {
  chunks_.clear();
  bytes_ = 0;
  if (pages_.empty()) return link_.reset();
  link_->send(encode_frame(RepairRequest{pages_.size(), pages_.back()}));
}

void PageAppeal::graft() {
  // Taking a page in parts gives up its stored bytes, which the disk may yet read.
  if (chunks_.empty() || (pages_.back().read_failed && is_outline(chunks_.front()))) return;
  core_.engine.repair(
      pages_.back(), unpack_repair(std::move(chunks_)), [](const std::expected<void, Error>& mended) {
        if (!mended) spdlog::warn("a follower's copy did not mend a damaged page: {}", mended.error().what());
      });
}

void PageAppeal::receive(const Message& message) try {
  Frame frame = decode_frame(*message);
  auto* reply = std::get_if<RepairReply>(&frame);
  if (reply == nullptr || reply->serial != pages_.size()) return;
  answered_ = core_.context.now();
  if (!reply->chunk.empty()) {
    check_repair_size(bytes_ += reply->chunk.size());
    return chunks_.push_back(std::move(reply->chunk));
  }
  graft();
  pages_.pop_back();
  ask_next();
} catch (const Error& error) {
  spdlog::warn("closed a fleet link: {}", error.what());
  link_.reset();
}

void PageAppeal::tick(bool leads) {
  const auto trouble = leads && core_.engine.stands_by() ? core_.engine.applier().trouble() : std::nullopt;
  wanted_ = trouble && trouble->code() == Code::kCorrupt && !core_.engine.damage().empty();
  if (!link_) return;
  const FleetTuning& tuning = core_.context.fleet.tuning;
  const Instant now = core_.context.now();
  if (!wanted_ || now - answered_ > tuning.drop_limit) return link_.reset();
  if (now < next_pulse_) return;
  next_pulse_ = now + tuning.heartbeat;
  link_->send(encode_frame(Pulse{}));
}

}  // namespace tidemark::group
