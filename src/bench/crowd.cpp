#include "bench/crowd.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/write.hpp>
#include <deque>
#include <future>

#include "bench/clock.h"
#include "bench/sockets.h"
#include "resp/writer.h"

namespace tidemark::bench {
namespace {

constexpr size_t kReadBytes = 4096;
constexpr double kPatience = 60;

struct Lane {
  asio::io_context context{1};
  Histogram latencies;
  double measure_from = 0;
  double end = 0;
};

class Member {
 public:
  Member(Lane& lane, const Endpoint& node, std::unique_ptr<Conversation> conversation)
      : lane_(lane), socket_(lane.context), conversation_(std::move(conversation)), input_(kReadBytes, '\0') {
    socket_.connect(resolve(socket_.get_executor(), node.address));
    socket_.set_option(tcp::no_delay(true));
    if (!node.options.password.empty()) resp::put_request(greeting_, {"AUTH", node.options.password});
  }

  void send_next() {
    const Bytes request = greeting_.empty() ? conversation_->next_request() : greeting_;
    sent_at_ = now();
    asio::write(socket_, asio::buffer(request));
    await_input();
  }

 private:
  void await_input() {
    if (received_ == input_.size()) input_.resize(input_.size() * 2);
    socket_.async_read_some(asio::buffer(input_) + received_,
                            [this](boost::system::error_code error, size_t size) {
                              if (error) fail(Code::kIo, "a client lost its connection: {}", error.message());
                              received_ += size;
                              if (parser_.parse(Bytes(input_).substr(0, received_), reply_) == 0)
                                return await_input();
                              received_ = 0;
                              on_reply();
                            });
  }

  void on_reply() {
    const double time = now();
    if (reply_.type == resp::Reply::Type::kError)
      fail(Code::kInvalid, "a client was refused: {}", reply_.text);
    if (greeting_.empty()) conversation_->hear(reply_);
    greeting_.clear();
    if (time >= lane_.end) return;
    if (time >= lane_.measure_from) lane_.latencies.add(time - sent_at_);
    send_next();
  }

  Lane& lane_;
  tcp::socket socket_;
  std::unique_ptr<Conversation> conversation_;
  std::string greeting_;
  std::string input_;
  size_t received_ = 0;
  resp::ReplyParser parser_;
  resp::Reply reply_;
  double sent_at_ = 0;
};

}  // namespace

Histogram run_crowd(const Endpoint& node, const CrowdPlan& plan,
                    const std::function<std::unique_ptr<Conversation>(unsigned thread)>& make) {
  std::deque<Lane> lanes(std::min(plan.threads, plan.clients));
  std::deque<Member> members;
  for (unsigned client = 0; client < plan.clients; ++client) {
    const auto thread = static_cast<unsigned>(client % lanes.size());
    members.emplace_back(lanes[thread], node, make(thread));
  }
  const double start = now();
  for (Member& member : members) member.send_next();
  std::vector<std::future<void>> threads;
  for (Lane& lane : lanes) {
    lane.measure_from = start + plan.warm_up_seconds;
    lane.end = lane.measure_from + plan.seconds;
    threads.push_back(std::async(std::launch::async, [&lane] {
      lane.context.run_for(as_duration(lane.end - now() + kPatience));
      if (!lane.context.stopped()) fail(Code::kTimeout, "a client had no reply for {} s", kPatience);
    }));
  }
  Histogram latencies;
  for (size_t thread = 0; thread < lanes.size(); ++thread) {
    threads[thread].get();
    latencies.merge(lanes[thread].latencies);
  }
  return latencies;
}

}  // namespace tidemark::bench
