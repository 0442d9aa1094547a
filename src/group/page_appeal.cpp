#include "group/page_appeal.h"

#include <spdlog/spdlog.h>

namespace tidemark::group {

void PageAppeal::offer(std::unique_ptr<Link>& link) {
  if (!wanted_ || link_ || link->peer().slice != kWholeDatabase || root_.revoked(link->peer())) return;
  link_ = std::move(link);
  answers_left_ = unreadable_parts(core_.engine.damage()).size();
  answered_ = core_.context.now();
  link_->start({.received = [this](const Message& message) { receive(message); },
                .closed = [this](const Error& /*why*/) { link_.reset(); }});
  link_->send(encode_frame(Welcome{.name = core_.context.fleet.name}));
}

void PageAppeal::ask(const RepairRequest& request) {
  // A member keeps no old log, with which it could bring an older page up to date.
  link_->send(encode_frame(RepairRequest{request.serial, request.damage}));
}

void PageAppeal::receive(const Message& message) try {
  Frame frame = decode_frame(*message);
  auto* reply = std::get_if<RepairReply>(&frame);
  if (reply == nullptr) return;
  answered_ = core_.context.now();
  if (reply->chunk.empty() && answers_left_ > 0) --answers_left_;
  root_.mender().take(std::move(*reply));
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
  if (!wanted_ || answers_left_ == 0 || now - answered_ > tuning.drop_limit) return link_.reset();
  if (now < next_pulse_) return;
  next_pulse_ = now + tuning.heartbeat;
  link_->send(encode_frame(Pulse{}));
}

}  // namespace tidemark::group
