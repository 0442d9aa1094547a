// What heavy readers cost the clients that read hot keys on the same follower: their pages, and their time.
#include <fcntl.h>
#include <unistd.h>

#include <future>

#include "bench/crowd.h"
#include "bench/point_reads.h"
#include "bench/scan.h"
#include "bench/scenarios/scenarios.h"

namespace tidemark::bench {
namespace {

constexpr size_t kMostHotKeys = 20'000;
constexpr size_t kKeysPerNeighbourRead = 100;
constexpr size_t kPipelineDepth = 200;
constexpr Bytes kLargeKey = "~large";

// One request, or one pipeline, of a heavy reader.
using HeavyRequest = std::function<void(Client&)>;

class Neighbourhood {
 public:
  Neighbourhood(Rig& rig, const NodeUnderTest& node) : rig_(rig), node_(node), keys_(rig.ledger.keys()) {
    workload::SplitMix random{rig.options.trace.seed};
    // Ten for each MB take a twenty-fifth of the leaves.
    const auto count = std::min(kMostHotKeys, static_cast<size_t>(10 * rig.options.trace.size_mb));
    while (hot_.size() <= count) hot_.push_back(keys_.at(random.below(keys_.size())));
  }

  void measure_eviction(unsigned limit) {
    Client client = node_.endpoint.connect();
    for (int pass = 0; pass < 5; ++pass) pages_read_for_hot_keys(client);
    const double before = pages_read_for_hot_keys(client);
    Scan(limit, false).finish(client);
    const double after = pages_read_for_hot_keys(client);
    rig_.report.figure(fmt::format("a scan with LIMIT {}", limit),
                       "{} hot keys took {:.0f} page reads before it, {:.0f} after", hot_.size(), before,
                       after);
    rig_.report.headline(fmt::format("reread_after_{}", limit), after, 0);
  }

  // Each heavy reader calls `make` once, and then its result without a pause.
  void measure_delay(std::string_view name, const std::function<HeavyRequest(uint64_t seed)>& make) {
    const Options& options = rig_.options;
    const double end = now() + options.seconds;
    std::vector<std::future<uint64_t>> heavy;
    for (unsigned index = 0; make && index < options.clients; ++index) {
      heavy.push_back(std::async(std::launch::async, [end, client = node_.endpoint.connect(),
                                                      heavy_request = make(seeds_.next())]() mutable {
        uint64_t rounds = 0;
        for (; now() < end; ++rounds) heavy_request(client);
        return rounds;
      }));
    }
    const Histogram latencies =
        run_crowd(node_.endpoint, {options.clients, options.threads, 0, options.seconds}, [&](unsigned) {
          return std::make_unique<PointReads>(node_.name(), rig_.ledger, hot_, seeds_.next());
        });
    uint64_t rounds = 0;
    for (auto& reader : heavy) rounds += reader.get();
    rig_.report.figure(fmt::format("hot reads, {}", name), "{}; {} heavy rounds", latencies.summary(),
                       rounds);
    rig_.report.headline(fmt::format("{}_p99_ms", name), latencies.p99_ms(), 2);
  }

  [[nodiscard]] HeavyRequest wide_reads(uint64_t seed, size_t depth) const {
    return [this, depth, random = workload::SplitMix{seed}](Client& client) mutable {
      std::vector<Bytes> words(1 + kKeysPerNeighbourRead, "READ");
      for (size_t request = 0; request < depth; ++request) {
        for (Bytes& key : std::span(words).subspan(1)) key = keys_[random.below(keys_.size())].bytes;
        client.send(words);
      }
      for (size_t request = 0; request < depth; ++request) client.receive_in_place();
    };
  }

  // The system forgets the data file, so that pages outside the node's cache come from the device.
  void chill() const {
    const int file = open((node_.directory / "data").c_str(), O_RDONLY | O_CLOEXEC);
    const int error = posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
    close(file);
    if (error != 0) fail(Code::kIo, "cannot drop the data file from the system's cache");
  }

 private:
  double pages_read_for_hot_keys(Client& client) {
    const auto pages_read = [&] { return std::stod(client.info().at("store_pages_read")); };
    const double before = pages_read();
    AnswerLog(node_.name(), rig_.ledger).read_all(client, hot_, kKeysPerNeighbourRead);
    return pages_read() - before;
  }

  Rig& rig_;
  const NodeUnderTest& node_;
  const std::vector<Ledger::Key> keys_;
  std::vector<Ledger::Key> hot_;
  workload::SplitMix seeds_{rig_.options.trace.seed};
};

}  // namespace

void neighbours(Rig& rig) {
  rig.load();
  rig.primary().endpoint.connect().call({"SET", kLargeKey, std::string(size_t{16} << 20, 'v')});
  Neighbourhood near(rig, *rig.seed(1, "follower", Route::kDirect).front());
  rig.report.step("reading hot keys before and after a scan of everything");
  for (const unsigned limit : {Scan::kLargeLimit, 100U}) near.measure_eviction(limit);

  rig.report.step("reading hot keys beside {} heavy readers", rig.options.clients);
  near.measure_delay("alone", {});
  near.measure_delay("scans", [](uint64_t seed) {
    return [scan = Scan(Scan::kLargeLimit, seed % 2 == 0)](Client& client) mutable { scan.step(client); };
  });
  near.measure_delay("pipelines", [&](uint64_t seed) { return near.wide_reads(seed, kPipelineDepth); });
  near.measure_delay("large", [](uint64_t) {
    return [](Client& client) {
      client.send({"READ", kLargeKey});
      client.receive_in_place();
    };
  });
  near.chill();
  near.measure_delay("cold", [&](uint64_t seed) { return near.wide_reads(seed, 1); });
}

}  // namespace tidemark::bench
