// The benchmark's load, readers, link and ledger, stepped by lines on standard input.
//   driver SIZE_MB SEED        Build with -fno-access-control.
#include <fmt/chrono.h>

#include <iostream>
#include <random>
#include <sstream>

#include "bench/committer.h"
#include "bench/link.h"
#include "bench/node.h"
#include "bench/report.h"
#include "bench/watcher.h"

using namespace tidemark;
using namespace tidemark::bench;

namespace {

void say(const std::string& text) {
  fmt::print("{:%T} {}\n", fmt::gmtime(std::time(nullptr)), text);
  std::fflush(stdout);
}

struct Driver {
  Driver(uint64_t size_mb, uint64_t seed)
      : ledger(size_mb * 7000 / std::max<uint64_t>(20'000, size_mb * 8)),
        feed(workload::make("freight", {.seed = seed, .size_mb = size_mb}), ledger, timeline, "", 0) {
    FeedCursor load(feed);
    while (const auto commit = load.next()) ledger.acknowledge(commit->ticket, 1);
  }

  void watch() {
    watcher.emplace(ship.endpoint, timeline, ledger, 0.05);
    reads.emplace(ship.endpoint, ledger, 0.005);
  }

  // Prints the stretch since the last mark.
  void mark(const std::string& label) {
    if (committer) committer->await_those_due();
    const double time = now();
    say(fmt::format("== {}: {:.1f} s, {:.1f} MB on the link, {:.1f} MB of packets", label, time - marked,
                    (link->bytes() - marked_bytes) / kMb, (link->packet_bytes() - marked_packets) / kMb));
    if (committer) say("   commits " + committer->take_latencies().summary());
    if (reads) say("   reads   " + reads->take_latencies().summary());
    if (watcher) say("   lag     " + watcher->lags(marked, time).summary());
    marked = time;
    marked_bytes = link->bytes();
    marked_packets = link->packet_bytes();
  }

  void await_in_step(double limit) {
    std::optional<double> since;
    await(limit, [&] { return (since = watcher->in_step_since(marked, now())).has_value(); }, 0.05);
    say(since ? fmt::format("in step after {:.1f} s", *since - marked) : "not in step yet");
  }

  // The ledger takes the trace's own commits while the primary gets them folded.
  void skip(uint64_t to) {
    const uint64_t version = timeline.version_at(now()) + 1;
    for (; committer->steps_ < to; ++committer->steps_) ledger.acknowledge(committer->cursor_.next()->ticket, version);
  }

  // Overwrites the first event of every `stride`th shipment.
  void scatter(uint64_t id, uint64_t stride, uint64_t count) {
    Client client = primary.endpoint.connect();
    std::deque<Ledger::Ticket> tickets;
    workload::SplitMix noise{id};
    workload::Batch batch;
    while (count > 0) {
      for (batch.clear(); batch.size() < 200 && count > 0; --count, id += stride) {
        const uint64_t at = 1'790'030'000'000 + noise.below(60'000);
        const uint64_t device = noise.below(20'000);
        batch.put(fmt::format("e/{:012}/00", id),
                  fmt::format(R"({{"at":{},"status":"BOOKED","port":"NLRTM","device":"HH-{:05}","scan":"{:08x}"}})",
                              at, device, uint32_t(noise.next())));
      }
      tickets.push_back(ledger.note(batch));
      {
        const std::lock_guard lock(ledger.mutex_);
        for (size_t write = tickets.back().begin; write < tickets.back().end; ++write)
          scattered.push_back(ledger.writes_[write].key);
      }
      std::string request;
      batch.append_request(request);
      client.send_encoded(request);
      for (; tickets.size() > (count > 0 ? 100 : 0); tickets.pop_front()) {
        const Reply reply = client.receive();
        reply.throw_if_error();
        ledger.acknowledge(tickets.front(), reply.integer);
        timeline.acknowledge(reply.integer, now());
      }
    }
  }

  // Reads `count` of the sampled keys, and as many of the scattered ones.
  void read(const NodeUnderTest& node, size_t count) {
    const std::vector<Ledger::Key> all = ledger.keys();
    std::vector<Ledger::Key> keys;
    std::mt19937_64 random{std::random_device()()};
    std::ranges::sample(all, std::back_inserter(keys), count, random);
    std::ranges::shuffle(scattered, random);
    for (size_t index = 0; index < std::min(count, scattered.size()); ++index) keys.push_back(all[scattered[index]]);
    std::vector<std::future<void>> parts;
    for (size_t part = 0; part < 8; ++part) {
      parts.push_back(std::async(std::launch::async, [&, part] {
        Client client = node.endpoint.connect();
        const std::span own(keys.begin() + keys.size() * part / 8, keys.begin() + keys.size() * (part + 1) / 8);
        AnswerLog(node.name(), ledger).read_all(client, own, 64);
      }));
    }
    for (auto& part : parts) part.get();
    say(fmt::format("read {} keys of the {}", keys.size(), node.name()));
  }

  void judge() {
    watch();  // The old readers hand in their answers as they end.
    const Ledger::Verdict verdict = ledger.judge();
    say(fmt::format("answers: {} checked, {} wrong {}", verdict.checked, verdict.wrong, verdict.first_wrong));
    for (const NodeUnderTest* node : {&primary, &ship}) {
      auto info = node->info();
      say(fmt::format("{}: root {} at {}", node->name(), info["root_hash"], info["sealed_version"]));
    }
  }

  void obey(const std::string& line) {
    std::istringstream words(line);
    const auto word = [&] {
      std::string text;
      words >> text;
      return text;
    };
    const auto number = [&] { return std::stoull(word()); };
    const std::string verb = word();
    if (verb == "connect") {
      if (!committer) committer.emplace(primary.endpoint, feed, ledger, timeline, false);
      committer->connect_again();
      timeline.acknowledge(primary.version().value(), now());
    } else if (verb == "rate") {
      committer->start(number());
    } else if (verb == "stop") {
      committer->stop();
      say(fmt::format("steps {}", committer->steps()));
    } else if (verb == "until") {
      const uint64_t steps = number();
      committer->start(number(), steps - std::min(steps, committer->steps()));
      committer->finish();
    } else if (verb == "skip") {
      skip(number());
    } else if (verb == "scatter") {
      const uint64_t first = number();
      const uint64_t stride = number();
      scatter(first, stride, number());
    } else if (verb == "link") {
      link->set_shape(parse_link_shape(word()));
    } else if (verb == "cut" || verb == "up") {
      link->set_state(verb == "up" ? LinkState::kUp : LinkState::kCut);
    } else if (verb == "watch") {
      watch();
    } else if (verb == "mark") {
      mark(word());
    } else if (verb == "serves") {
      ship.await_serving(120);
      say(fmt::format("serves version {} after {:.1f} s", ship.version().value_or(0), now() - marked));
    } else if (verb == "instep") {
      await_in_step(number());
    } else if (verb == "read") {
      const NodeUnderTest& node = word() == "primary" ? primary : ship;
      read(node, number());
    } else if (verb == "judge") {
      judge();
    } else {
      say(line);
    }
  }

  Ledger ledger;
  Timeline timeline;
  Feed feed;
  NodeUnderTest primary{.endpoint = {"primary", "127.0.0.1:27000"}};
  NodeUnderTest ship{.endpoint = {"follower", "127.0.0.1:27010"}};
  std::unique_ptr<Link> link = make_packet_link("0.0.0.0:27001");
  std::optional<Committer> committer;
  std::optional<Watcher> watcher;
  std::optional<ReadTimer> reads;
  std::vector<uint32_t> scattered;
  double marked = 0;
  uint64_t marked_bytes = 0;
  uint64_t marked_packets = 0;
};

}  // namespace

int main(int, char** argv) {
  Driver driver(std::stoull(argv[1]), std::stoull(argv[2]));
  say("ready; the link is at " + driver.link->address());
  for (std::string line; std::getline(std::cin, line);) {
    try {
      driver.obey(line);
    } catch (const std::exception& error) {
      say(fmt::format("FAILED: {}: {}", line, error.what()));
    }
  }
}
