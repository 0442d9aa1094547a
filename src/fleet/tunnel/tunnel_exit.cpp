#include "fleet/tunnel/tunnel_exit.h"

namespace tidemark {
namespace {

// Through one link. Each takes the fleet's loop about a third of a millisecond.
constexpr size_t kHandshakesPerTick = 100;

}  // namespace

void TunnelExit::take(Link& link, const Tunnelled& frame) {
  const Place place(&link, frame.number);
  try {
    if (frame.signal == TunnelSignal::kBegin) begin(place);
    const auto end = ends_.find(place);
    if (end == ends_.end()) return;
    frame.signal == TunnelSignal::kEnd ? close(place, {}) : end->second.tunnel->receive(frame.bytes);
  } catch (const Error& error) {
    close(place, error.what());
  }
}

void TunnelExit::begin(Place place) {
  Link& link = *place.first;
  if (!server_) fail(Code::kLoading, "the primary is starting");
  if (ends_.contains(place)) fail(Code::kCorrupt, "a tunnel began twice");
  if (counts_[&link] >= kMostTunnels || ++handshakes_[&link] > kHandshakesPerTick)
    fail(Code::kLoading, "the primary is busy with other tunnels");
  ++counts_[&link];
  End& end = ends_[place];
  const auto send = [place](std::string bytes) {
    if (!send_tunnelled(*place.first, {place.second, TunnelSignal::kData, std::move(bytes)}))
      fail(Code::kIo, "the primary's link is full");
  };
  const auto named = [this, place, &end](const Identity& follower, Tunnel::Name name) {
    admit(end, follower, name);
    by_process_[{follower.name, name.process}] = place;
  };
  const auto called = [this, &end](std::unique_ptr<TunnelChannel> channel, std::string greeting) {
    server_({.channel = std::move(channel),
             .greeting = std::move(greeting),
             .token = end.follower->name,
             .readable = end.slice ? end.slice->ranges() : SliceRanges({KeyRange{}}),
             .writable = SliceRanges({}, end.follower->write_prefixes)});
  };
  end.tunnel.emplace(
      context_.loop, context_.environment.clock, context_.network.secure(false),
      Tunnel::Hooks{.send = send,
                    .failed = [this, place](const Error& error) { close(place, error.what()); },
                    .named = named,
                    .called = called,
                    .require_allowed = [this, &end] { require_allowed(end); }},
      std::nullopt);
}

// What a follower sent before it gave up on a tunnel must not take effect after what it sends next.
void TunnelExit::admit(End& end, const Identity& follower, Tunnel::Name name) {
  if (const auto other = by_process_.find({follower.name, name.process}); other != by_process_.end()) {
    if (ends_.at(other->second).name.serial >= name.serial) fail(Code::kIo, "a later tunnel has replaced it");
    close(other->second, "a later tunnel has replaced it");
  }
  end.follower = follower;
  end.name = name;
  end.slice = context_.slices.find(follower.slice);
  require_allowed(end);
}

void TunnelExit::require_allowed(const End& end) const {
  if (!end.follower) return;
  if (const auto refusal = gate_(*end.follower)) throw Error(refusal->code, refusal->reason);
  if (end.follower->slice == kWholeDatabase) return;
  if (!end.slice || context_.slices_in_doubt)
    fail(Code::kLoading, "the primary is not sure yet of the slice {}", end.follower->slice_name);
  if (context_.slices.find(end.follower->slice) != end.slice)
    fail(Code::kLoading, "the slice {} has just changed", end.follower->slice_name);
}

void TunnelExit::close(Place place, const std::string& why) {
  if (!why.empty()) send_tunnelled(*place.first, {place.second, TunnelSignal::kEnd, why});
  const auto closed = ends_.extract(place);
  if (!closed) return;
  --counts_[place.first];
  if (const End& end = closed.mapped(); end.follower)
    by_process_.erase({end.follower->name, end.name.process});
}

void TunnelExit::forget(Link& link) {
  for (auto each = ends_.lower_bound({&link, 0}); each != ends_.end() && each->first.first == &link;)
    close((each++)->first, {});
  counts_.erase(&link);
  handshakes_.erase(&link);
}

void TunnelExit::tick() {
  handshakes_.clear();
  for (auto next = ends_.begin(); next != ends_.end();) {
    const auto each = next++;
    if (const auto checked = attempt([&] { each->second.tunnel->check(context_.tuning.drop_limit); });
        !checked)
      close(each->first, checked.error().what());
  }
}

}  // namespace tidemark
