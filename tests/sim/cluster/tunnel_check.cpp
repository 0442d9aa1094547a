#include "sim/cluster/tunnel_check.h"

namespace tidemark::sim {
namespace {

std::string bytes_of_exchange(uint64_t id, size_t from, size_t size) {
  std::string bytes;
  for (size_t at = from; at < from + size; ++at)
    bytes += static_cast<char>((id + 1) * (at + 1) % 251 + at / 251);
  return bytes;
}

std::string read_all(TunnelChannel& channel) {
  std::string bytes(channel.unread(), '\0');
  channel.read(bytes);
  return bytes;
}

bool follows(const Machine& machine) {
  return machine.node() != nullptr && machine.node()->token() != nullptr;
}

}  // namespace

TunnelCheck::TunnelCheck(SimScheduler& scheduler, uint64_t seed, Tally& tally, Machines machines)
    : scheduler_(scheduler), random_(seed), tally_(tally), machines_(std::move(machines)) {
  tick();
}

void TunnelCheck::tick() {
  for (Machine* machine : machines_()) {
    if (machine->node() != nullptr && std::exchange(served_in_[machine], machine->life()) != machine->life())
      machine->node()->serve_channels([this](ChannelCall call) { calls_.push_back(std::move(call)); });
    const auto is_its = [&](uint64_t id) { return exchanges_[id].follower == machine; };
    const auto open_ones = std::ranges::count_if(open_, is_its);
    const bool opens =
        after_faults_ ? open_ones == 0 && !answered_.contains(machine) : open_ones < 3 && random_.chance(0.1);
    if (opens && follows(*machine))
      open(*machine, random_.skewed(1, !after_faults_ && random_.chance(0.03) ? 2 * kChannelWindow : 5000));
  }
  for (ChannelCall& call : std::exchange(calls_, {})) take(std::move(call));
  for (const uint64_t id : std::set(open_)) advance(id, exchanges_[id]);
  scheduler_.after(random_.between(Duration(), std::chrono::milliseconds(100)), [this] { tick(); });
}

void TunnelCheck::open(Machine& follower, size_t bytes) {
  const uint64_t id = exchanges_.size();
  Exchange& exchange = exchanges_.emplace_back(&follower, follower.life(), bytes, after_faults_);
  exchange.near = follower.node()->open_channel(std::string(bytes_of(id)));
  exchange.near->write(bytes_of_exchange(id, 0, bytes));
  open_.insert(id);
}

void TunnelCheck::take(ChannelCall call) {
  const auto id = ByteReader(call.greeting).fixed<uint64_t>();
  expect(id < exchanges_.size() && !std::exchange(exchanges_[id].arrived, true),
         "channel {} was forged or repeated", id);
  exchanges_[id].far = std::move(call.channel);
  open_.insert(id);
}

void TunnelCheck::advance(uint64_t id, Exchange& exchange) {
  const auto take_from = [&](TunnelChannel& channel, size_t& read) {
    std::string bytes = read_all(channel);
    expect(bytes == bytes_of_exchange(id, read, bytes.size()), "channel {} changed its bytes", id);
    read += bytes.size();
    return bytes;
  };
  if (exchange.far) exchange.far->write(take_from(*exchange.far, exchange.read_far));
  expect(exchange.read_far <= exchange.near->sent(), "channel {} delivered what counts as unsent", id);
  const bool lost = exchange.near->ended() || exchange.follower->life() != exchange.life;
  take_from(*exchange.near, exchange.read_near);
  const bool answered = exchange.read_near == exchange.bytes;
  if (!answered && !lost && !random_.chance(0.002)) return;
  ++tally_[answered ? "channels answered" : exchange.near->sent() == 0 ? "channels unsent" : "channels lost"];
  if (answered && exchange.after_faults) answered_.insert(exchange.follower);
  exchange.near->give_up("it is over");
  exchange.far.reset();
  open_.erase(id);
}

bool TunnelCheck::all_are_answered() {
  after_faults_ = true;
  return std::ranges::all_of(machines_(),
                             [&](Machine* each) { return !follows(*each) || answered_.contains(each); });
}

}  // namespace tidemark::sim
