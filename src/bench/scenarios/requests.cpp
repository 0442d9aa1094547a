// The requests and commands that no other scenario times.
#include "bench/scan.h"
#include "bench/scenarios/scenarios.h"
#include "io/free_address.h"

namespace tidemark::bench {
namespace {

constexpr double kRestartLimit = 600;

void time_reads(Rig& rig, Client& client) {
  for (const bool reverse : {false, true}) {
    Scan all(Scan::kLargeLimit, reverse);
    const double seconds = timed([&] { all.finish(client); });
    rig.report.figure(reverse ? "RANGE REV of everything" : "RANGE of everything",
                      "{:.0f} keys a second, {:.0f} MB/s", all.keys() / seconds, all.bytes() / kMb / seconds);
    rig.report.headline(reverse ? "reverse_scan_mb_s" : "scan_mb_s", all.bytes() / kMb / seconds, 0);
  }
  workload::SplitMix random{rig.options.trace.seed};
  const auto some_key = [&] { return rig.ledger.pick(random).value().bytes; };
  AnswerLog answers(rig.primary().name(), rig.ledger);
  time_request(rig.report, "READ of 1 key", [&](uint64_t) { answers.read_some(client, 1, random); });
  time_request(rig.report, "READ of 100 keys", [&](uint64_t) { answers.read_some(client, 100, random); });
  time_request(rig.report, "RANGE of 10 keys",
               [&](uint64_t) { client.call({"RANGE", some_key(), "", "LIMIT", "10"}); });
  time_request(rig.report, "RANGE REV of 10 keys",
               [&](uint64_t) { client.call({"RANGE", "", some_key(), "LIMIT", "10", "REV"}); });
}

// On keys that no workload uses.
void time_commits(Rig& rig, Client& client) {
  client.call({"COMMIT", "PUT", "~counter", "0"});
  time_request(rig.report, "COMMIT with IF", [&](uint64_t count) {
    client.call(
        {"COMMIT", "IF", "~counter", std::to_string(count), "PUT", "~counter", std::to_string(count + 1)});
  });
  auto seen = client.call({"VERSION"}).elements.at(0).integer;
  time_request(rig.report, "COMMIT with ID", [&](uint64_t count) {
    const std::string id = fmt::format("bench-{}", count);
    seen = client.call({"COMMIT", "ID", id, "SINCE", std::to_string(seen), "PUT", "~counter", "0"}).integer;
  });
  workload::SplitMix random{1};
  for (const size_t mebibytes : {1, 16}) {
    std::string value;
    while (value.size() < mebibytes << 20) put_fixed(value, random.next());
    time_request(rig.report, fmt::format("PUT of {} MiB", mebibytes), [&](uint64_t) {
      // Every page of it changes.
      for (size_t at = 0; at < value.size(); at += 256) ++value[at];
      client.call({"COMMIT", "PUT", "~large", value});
    });
    time_request(rig.report, fmt::format("READ of {} MiB", mebibytes), [&](uint64_t) {
      client.send({"READ", "~large"});
      if (client.receive_in_place().elements.at(2).elements.at(0).text != value) {
        rig.ledger.submit_violation("a large value came back changed");
      }
    });
  }
}

template <class Work>
void time_once(Report& report, std::string_view label, std::string_view name, Work work) {
  const double seconds = timed(work);
  report.figure(label, "{:.2f} s", seconds);
  report.headline(name, seconds);
}

void time_restart(Report& report, NodeUnderTest& node, const std::string& cause) {
  time_once(report, fmt::format("{} after {}", node.group, cause), fmt::format("{}_{}_s", node.group, cause),
            [&] {
              node.start();
              node.await_serving(kRestartLimit);
            });
}

void time_commands(Rig& rig, NodeUnderTest& follower) {
  Deployment& deployment = rig.deployment;
  NodeUnderTest& primary = rig.primary();
  rig.committer.start(rig.rate());
  rig.pass_time(rig.options.seconds);
  rig.committer.stop();
  for (NodeUnderTest* node : {&follower, &primary}) {
    node->kill();
    time_restart(rig.report, *node, "kill");
  }
  const std::string backup = deployment.scratch() / "backup";
  const std::string restored = deployment.scratch() / "restored";
  time_once(rig.report, "backup", "backup_s",
            [&] { deployment.run_tool({"backup", primary.endpoint.address, backup}); });
  rig.report.figure("backup file", "{:.0f} MB",
                    static_cast<double>(std::filesystem::file_size(backup)) / kMb);
  time_once(rig.report, "restore", "restore_s",
            [&] { deployment.run_tool({"restore", restored, "--from", backup, deployment.state_option()}); });
  std::filesystem::remove(backup);
  std::filesystem::remove_all(restored);
  primary.stop();
  time_once(rig.report, "verify", "verify_s",
            [&] { deployment.run_tool({"verify", primary.directory, deployment.state_option()}); });
  const std::string http = free_address();
  primary.command.insert(primary.command.end(), {"--http", http});
  time_restart(rig.report, primary, "stop");
  time_http_requests(rig, http);
}

void time_purge(Rig& rig, const NodeUnderTest& follower) {
  workload::Batch purge;
  purge.erase_range("", "");
  std::string request;
  purge.append_request(request);
  const Ledger::Ticket ticket = rig.ledger.note(purge);
  Client client = rig.primary().endpoint.connect();
  const double before = directory_bytes(rig.primary().directory);
  time_once(rig.report, "DELRANGE of everything", "delrange_s", [&] {
    client.send_encoded(request);
    const Reply reply = client.receive();
    reply.throw_if_error();
    rig.ledger.acknowledge(ticket, static_cast<uint64_t>(reply.integer));
  });
  const double start = now();
  for (const NodeUnderTest* node : {&std::as_const(rig.primary()), &follower}) {
    await(start + rig.options.give_up_seconds - now(),
          [&] { return directory_bytes(node->directory) < before / 10; });
    rig.report.figure(node->name() + " shrinks", "from {:.0f} MB to {:.0f} MB in {:.0f} s", before / kMb,
                      directory_bytes(node->directory) / kMb, now() - start);
  }
}

}  // namespace

void other_requests(Rig& rig) {
  rig.load();
  rig.report.step("timing requests from one client");
  Client client = rig.primary().endpoint.connect();
  time_reads(rig, client);
  time_commits(rig, client);
  NodeUnderTest& follower = *rig.seed(1, "follower", Route::kDirect).front();
  rig.report.step("timing restarts and commands");
  time_commands(rig, follower);
  time_purge(rig, follower);
}

}  // namespace tidemark::bench
