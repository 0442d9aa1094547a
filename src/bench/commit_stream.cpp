#include "bench/commit_stream.h"

#include "bench/clock.h"

namespace tidemark::bench {

CommitStream::CommitStream(const Endpoint& primary, Ledger& ledger, Plan plan, Make make)
    : run_(std::async(std::launch::async,
                      [this, client = primary.connect(), &ledger, plan, make = std::move(make)]() mutable {
                        run(client, ledger, plan, make);
                      })) {}

void CommitStream::stop() {
  request_stop();
  run_.get();
}

void CommitStream::run(Client& client, Ledger& ledger, Plan plan, const Make& make) {
  // So that replies are counted about when they come.
  constexpr size_t kMostAtOnce = 128;
  constexpr double kLongestWait = 0.1;
  struct Sent {
    Ledger::Ticket ticket;
    double due;
  };
  std::deque<Sent> in_flight;
  workload::Batch batch;
  std::string requests;
  int64_t last_version = 0;
  const bool paced = plan.per_second > 0;
  const auto may_send = [&] { return !stopping_ && in_flight.size() < plan.most_in_flight; };
  for (double due = now(); !stopping_ || !in_flight.empty();) {
    requests.clear();
    for (size_t count = 0; count < kMostAtOnce && may_send() && due <= now(); ++count) {
      batch.clear();
      make(batch);
      batch.append_request(requests);
      in_flight.push_back({ledger.note(batch), paced ? due : now()});
      if (paced) due += 1 / plan.per_second;
    }
    client.send_encoded(requests);
    double wait = may_send() ? std::clamp(due - now(), 0.0, kLongestWait) : kLongestWait;
    if (in_flight.empty()) sleep_for(wait);
    while (!in_flight.empty() && client.wait_for_reply(as_duration(std::exchange(wait, 0)))) {
      const int64_t version = client.receive_in_place().integer;
      if (version <= std::exchange(last_version, version))
        fail(Code::kCorrupt, "version {} is not past that of the commit before it", version);
      ledger.acknowledge(in_flight.front().ticket, static_cast<uint64_t>(version));
      latencies_.add(now() - in_flight.front().due);
      in_flight.pop_front();
    }
  }
}

}  // namespace tidemark::bench
