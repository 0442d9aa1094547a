#include "cli/node/log_writer.h"

#include <poll.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <thread>

#include "io/executor.h"

namespace tidemark::cli {
namespace {

constexpr size_t kQueueBytes = size_t{1} << 20;
constexpr std::chrono::seconds kLastWait{1};

// Returns what it could not write.
Bytes write_out(Bytes text) {
  while (!text.empty()) {
    const ssize_t count = ::write(STDERR_FILENO, text.data(), text.size());
    if (count > 0) {
      text.remove_prefix(count);
    } else if (count < 0 && (errno == EAGAIN || errno == EINTR)) {
      pollfd stream{.fd = STDERR_FILENO, .events = POLLOUT};
      ::poll(&stream, 1, -1);
    } else {
      break;
    }
  }
  return text;
}

// Not spdlog's async_logger, which waits at exit until every line is out.
class QueueSink final : public spdlog::sinks::base_sink<std::mutex> {
 public:
  [[noreturn]] void write_forever() {
    name_this_thread("log");
    std::unique_lock lock(mutex_);
    for (;;) {
      changed_.wait(lock, [this] { return !queue_.empty(); });
      const std::string lines = std::exchange(queue_, {});
      writing_ = true;
      lock.unlock();
      const bool sent = write_out(lines).empty();
      lock.lock();
      writing_ = false;
      if (sent && dropped_ > 0) {
        const std::string text =
            fmt::format("{} log lines were dropped while stderr took none", std::exchange(dropped_, 0));
        queue_ += formatted({"", spdlog::level::warn, text});
      }
      if (!sent) dropped_ += std::ranges::count(lines, '\n');
      changed_.notify_all();
    }
  }

  void drain() {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, kLastWait, [this] { return queue_.empty() && !writing_; });
  }

 private:
  std::string formatted(const spdlog::details::log_msg& message) {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    return {line.data(), line.size()};
  }

  void sink_it_(const spdlog::details::log_msg& message) override {
    if (queue_.size() >= kQueueBytes) {
      ++dropped_;
      return;
    }
    queue_ += formatted(message);
    changed_.notify_all();
  }
  void flush_() override {}

  std::condition_variable changed_;
  std::string queue_;
  size_t dropped_ = 0;
  bool writing_ = false;
};

QueueSink& current_sink() { return dynamic_cast<QueueSink&>(*spdlog::default_logger()->sinks().front()); }

}  // namespace

void set_log_format(std::string_view node) {
  std::string pattern = "%Y-%m-%dT%H:%M:%S.%eZ %^%l%$ ";
  for (const char letter : node) pattern.append(letter == '%' ? 2 : 1, letter);
  spdlog::set_pattern(pattern + (node.empty() ? "%v" : ": %v"), spdlog::pattern_time_type::utc);
}

LogWriter::LogWriter() {
  const auto sink = std::make_shared<QueueSink>();
  // The registry gives it the process's pattern and level.
  auto logger = std::make_shared<spdlog::logger>("server", sink);
  spdlog::initialize_logger(logger);
  spdlog::set_default_logger(std::move(logger));
  // Never joined, because it may be stuck in a write for good.
  std::thread([sink] { sink->write_forever(); }).detach();
}

LogWriter::~LogWriter() { current_sink().drain(); }

}  // namespace tidemark::cli
