#include "fleet/tunnel/tunnel_entrance.h"

namespace tidemark {

bool send_tunnelled(Link& link, Tunnelled frame) {
  if (link.unsent_bytes() > 3 * kMaxMessageBytes) return false;
  link.send(encode_frame(std::move(frame)));
  return true;
}

void TunnelEntrance::set_way_up(std::expected<Link*, std::string> way) {
  if (way != way_up_) {
    const std::string why = way ? "it has moved to another source" : way.error();
    end_own(why);
    while (!routes_.empty())
      end_route(routes_.begin()->first, fmt::format("relay {}: {}", context_.name, why));
  }
  way_up_ = std::move(way);
}

void TunnelEntrance::open(const std::shared_ptr<ChannelState>& channel, std::string greeting) try {
  if (!way_up_) return channel->end(way_up_.error());
  if (!own_) {
    if (process_ == 0) process_ = context_.environment.random.next();
    own_number_ = ++last_number_;
    const auto send = [this, signal = TunnelSignal::kBegin](std::string bytes) mutable {
      if (!send_up({own_number_, std::exchange(signal, TunnelSignal::kData), std::move(bytes)}))
        fail(Code::kIo, "its link is full");
    };
    own_.emplace(context_.loop, context_.environment.clock, context_.network.secure(true),
                 Tunnel::Hooks{.send = send, .failed = [this](const Error& error) { end_own(error.what()); }},
                 Tunnel::Name{process_, own_number_});
  }
  own_->open(channel, std::move(greeting));
} catch (const Error& error) {
  channel->end(error.what());
}

void TunnelEntrance::end_own(const std::string& why) {
  if (!own_) return;
  send_up({own_number_, TunnelSignal::kEnd});
  own_->end(why);
  own_.reset();
}

void TunnelEntrance::take_from_above(Tunnelled frame) {
  const bool ends = frame.signal == TunnelSignal::kEnd;
  if (own_ && frame.number == own_number_) {
    if (ends) return end_own(plain_text(frame.bytes));
    if (const auto taken = attempt([&] { own_->receive(frame.bytes); }); !taken)
      end_own(taken.error().what());
    return;
  }
  const auto route = routes_.find(frame.number);
  if (route == routes_.end()) return;
  const auto [link, number] = route->second;
  if (ends) return end_route(frame.number, plain_text(frame.bytes));
  if (!send_tunnelled(*link, {number, TunnelSignal::kData, std::move(frame.bytes)}))
    end_route(frame.number, "a relay's link to its follower is full");
}

void TunnelEntrance::take_from_below(Link& link, Tunnelled frame) {
  const Below below(&link, frame.number);
  if (frame.signal == TunnelSignal::kBegin && !numbers_.contains(below)) {
    if (!way_up_ || routes_.size() + 1 >= kMostTunnels) {
      const std::string why = way_up_ ? "it carries too many tunnels" : way_up_.error();
      send_tunnelled(link,
                     {frame.number, TunnelSignal::kEnd, fmt::format("relay {}: {}", context_.name, why)});
      return;
    }
    numbers_[below] = ++last_number_;
    routes_[last_number_] = below;
  }
  const auto found = numbers_.find(below);
  if (found == numbers_.end()) return;
  const uint64_t number = found->second;
  if (frame.signal == TunnelSignal::kEnd) return end_route(number, {});
  if (!send_up({number, frame.signal, std::move(frame.bytes)}))
    end_route(number, "a relay's link to its source is full");
}

void TunnelEntrance::end_route(uint64_t number, const std::string& why) {
  const Below below = routes_.extract(number).mapped();
  numbers_.erase(below);
  send_up({number, TunnelSignal::kEnd});
  if (!why.empty()) send_tunnelled(*below.first, {below.second, TunnelSignal::kEnd, why});
}

void TunnelEntrance::forget(Link& link) {
  for (auto each = numbers_.lower_bound({&link, 0}); each != numbers_.end() && each->first.first == &link;)
    end_route((each++)->second, {});
}

void TunnelEntrance::tick() {
  if (!own_) return;
  if (const auto checked = attempt([this] { own_->check(context_.tuning.drop_limit); }); !checked)
    end_own(checked.error().what());
}

}  // namespace tidemark
