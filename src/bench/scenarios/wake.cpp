// How soon a commit wakes the one client, of many blocked in CHANGES, whose range it touches.
#include <sys/resource.h>

#include "bench/scenarios/scenarios.h"

namespace tidemark::bench {
namespace {

// On keys that no workload uses.
std::string mailbox(size_t index) { return fmt::format("~mail/{:06}/", index); }

void block(Client& client, size_t index, int64_t since) {
  client.send({"CHANGES", std::to_string(since), mailbox(index), mailbox(index) + "~", "BLOCK", "600000"});
  client.flush();
}

}  // namespace

void wake(Rig& rig) {
  rlimit descriptors{};
  getrlimit(RLIMIT_NOFILE, &descriptors);
  descriptors.rlim_cur = descriptors.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptors);
  rig.load();
  rig.report.step("blocking {} clients, each on a range of its own", rig.options.clients);
  Client writer = rig.primary().endpoint.connect();
  const auto post = [&](size_t index) {
    return writer.call({"COMMIT", "PUT", mailbox(index) + "a", "x"}).integer;
  };
  std::deque<Client> clients;
  for (const int64_t since = post(0); clients.size() < rig.options.clients;) {
    clients.push_back(rig.primary().endpoint.connect());
    block(clients.back(), clients.size() - 1, since);
  }
  rig.pass_time(1);

  workload::SplitMix random{rig.options.trace.seed};
  const auto measure = [&](const std::string& label, const std::string& headline) {
    Histogram waits;
    for (const double end = now() + rig.options.seconds; now() < end; sleep_for(0.005)) {
      const size_t index = random.next() % clients.size();
      post(index);
      Reply reply;
      waits.add(timed([&] { reply = clients[index].receive(); }));
      reply.throw_if_error();
      if (reply.elements.at(2).elements.empty()) rig.ledger.submit_violation("a client woke with no change");
      block(clients[index], index, reply.elements.at(0).integer);
    }
    rig.report.figure(label, "{}", waits.summary());
    rig.report.headline(headline + "_p50_ms", waits.quantile(0.5) * 1e3, 3);
    rig.report.headline(headline + "_p99_ms", waits.p99_ms(), 3);
  };
  measure("from the commit's reply", "calm");
  rig.committer.start(rig.rate());
  measure("the same at full load", "loaded");
}

}  // namespace tidemark::bench
