#include "net/lookup.h"

#include <boost/asio/io_context.hpp>
#include <future>
#include <map>

#include "io/executor.h"

namespace tidemark {
namespace {

namespace ip = boost::asio::ip;
using Hosts = std::vector<ip::address>;

// A name server that takes longer is not waited for, if there is an earlier answer.
constexpr Duration kPrompt = std::chrono::milliseconds(250);
constexpr unsigned kMostAtOnce = 64;
constexpr size_t kMostNames = 4096;

struct Answer {
  Hosts hosts;  // after a failure, the earlier ones
  std::string failure;
  bool denied = false;
  bool prompt = true;
};

Answer resolve(const std::string& name, const Answer& earlier) {
  const Instant began = Instant::clock::now();
  boost::asio::io_context unused;
  boost::system::error_code error;
  Answer answer;
  for (const auto& entry :
       ip::tcp::resolver(unused).resolve(name, "0", ip::tcp::resolver::numeric_service, error))
    answer.hosts.push_back(entry.endpoint().address());
  if (error) answer = earlier;
  if (error == boost::asio::error::host_not_found) {
    answer.failure = "unknown host";
    answer.denied = true;
  } else if (error) {
    answer.failure =
        error == boost::asio::error::host_not_found_try_again ? "no name server answers" : error.message();
  }
  answer.prompt = Instant::clock::now() - began < kPrompt;
  return answer;
}

}  // namespace

struct Lookup::Question {
  [[nodiscard]] bool answered_by(Instant end) const {
    return answer.valid() && answer.wait_until(end) == std::future_status::ready;
  }

  Answer earlier;
  Instant earlier_serves_from;
  std::shared_future<Answer> answer;  // none for a numeric address
};

class Lookup::Names {
 public:
  std::shared_ptr<const Question> ask(const std::string& name) {
    const std::scoped_lock lock(mutex_);
    if (latest_.size() >= kMostNames)
      std::erase_if(latest_, [](const auto& each) { return each.second->answered_by({}); });
    std::shared_ptr<const Question>& question = latest_[name];
    if (question && !question->answered_by({})) return question;

    const Answer last = question ? question->answer.get() : Answer();
    std::packaged_task<Answer()> task([name, last] { return resolve(name, last); });
    question = std::make_shared<Question>(last, last.prompt ? Instant::clock::now() + kPrompt : Instant(),
                                          task.get_future());
    threads_->post(std::move(task));
    return question;
  }

 private:
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<const Question>> latest_;
  const std::unique_ptr<Executor> threads_ = system_scheduler().make_executor("look-ups", kMostAtOnce);
};

Lookup::Lookup(const Address& address, Denial denial) : port_(address.port), denial_(denial) {
  // Never destroyed: a look-up cannot be interrupted, and must not hold up the process's end.
  static Names& names = *new Names;
  boost::system::error_code not_numeric;
  const ip::address host = ip::make_address(address.host, not_numeric);
  question_ =
      not_numeric ? names.ask(address.host) : std::make_shared<const Question>(Answer{.hosts = {host}});
}

std::vector<ip::tcp::endpoint> Lookup::wait(Duration limit) const {
  const Question& question = *question_;
  const auto serves = [&](const Answer& answer) {
    return !answer.hosts.empty() && (!answer.denied || denial_ == Denial::kDoubted);
  };
  const Instant settle_at = serves(question.earlier) ? question.earlier_serves_from : Instant::max();
  const bool answered = question.answered_by(std::min(Instant::clock::now() + limit, settle_at));
  if (!answered && Instant::clock::now() < settle_at) return {};
  const Answer& answer = answered ? question.answer.get() : question.earlier;
  if (!serves(answer)) throw Error(Code::kIo, answer.failure);
  std::vector<ip::tcp::endpoint> endpoints;
  endpoints.reserve(answer.hosts.size());
  for (const ip::address& host : answer.hosts) endpoints.emplace_back(host, port_);
  return endpoints;
}

}  // namespace tidemark
