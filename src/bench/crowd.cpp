#include "bench/crowd.h"

#include <sys/epoll.h>
#include <unistd.h>

#include <array>
#include <deque>
#include <future>

#include "bench/clock.h"

namespace tidemark::bench {
namespace {

constexpr int kPatienceMs = 60'000;

// Asio's loop would add a failed read to every request, and leave less of the machine to the server.
class ClientLoop {
 public:
  ClientLoop() = default;
  ClientLoop(const ClientLoop&) = delete;
  ~ClientLoop() { close(epoll_); }

  void add(const Endpoint& node, std::unique_ptr<Conversation> conversation) {
    Member& member = members_.emplace_back(node.connect(), std::move(conversation));
    epoll_event event{.events = EPOLLIN, .data = {.ptr = &member}};
    if (epoll_ctl(epoll_, EPOLL_CTL_ADD, member.client.descriptor(), &event) != 0) {
      fail(Code::kIo, "cannot watch a client's socket: {}", std::generic_category().message(errno));
    }
  }

  Histogram run(double measure_from, double end) {
    for (Member& member : members_) member.send_next();
    Histogram latencies;
    std::array<epoll_event, 64> events{};
    for (size_t talking = members_.size(); talking > 0;) {
      const int ready = epoll_wait(epoll_, events.data(), events.size(), kPatienceMs);
      if (ready == 0) fail(Code::kTimeout, "a client had no reply for {} s", kPatienceMs / 1000);
      for (int index = 0; index < ready; ++index) {
        Member& member = *static_cast<Member*>(events[index].data.ptr);
        const resp::Reply* reply = member.client.try_receive_in_place();
        if (reply == nullptr) continue;
        for (size_t left = member.conversation->replies(); left > 1; --left)
          reply = &member.client.receive_in_place();
        const double time = now();
        member.conversation->hear(*reply);
        if (time >= end) {
          --talking;
          continue;
        }
        if (time >= measure_from) latencies.add(time - member.sent_at);
        member.send_next();
      }
    }
    return latencies;
  }

 private:
  struct Member {
    Client client;
    std::unique_ptr<Conversation> conversation;
    double sent_at = 0;

    void send_next() {
      client.send_encoded(conversation->next_request());
      sent_at = now();
      client.flush();
    }
  };

  int epoll_ = epoll_create1(EPOLL_CLOEXEC);
  std::deque<Member> members_;
};

}  // namespace

Histogram run_crowd(const Endpoint& node, const CrowdPlan& plan,
                    const std::function<std::unique_ptr<Conversation>(unsigned thread)>& make) {
  std::deque<ClientLoop> loops(std::min(plan.threads, plan.clients));
  for (unsigned client = 0; client < plan.clients; ++client) {
    const auto thread = static_cast<unsigned>(client % loops.size());
    loops[thread].add(node, make(thread));
  }
  const double measure_from = now() + plan.warm_up_seconds;
  std::vector<std::future<Histogram>> threads;
  threads.reserve(loops.size());
  for (ClientLoop& loop : loops) {
    threads.push_back(
        std::async(std::launch::async, &ClientLoop::run, &loop, measure_from, measure_from + plan.seconds));
  }
  Histogram latencies;
  for (auto& thread : threads) latencies.merge(thread.get());
  return latencies;
}

}  // namespace tidemark::bench
