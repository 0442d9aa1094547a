#include "server/poller.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <unordered_map>
#include <vector>

namespace tidemark::server {

namespace asio = boost::asio;

struct Poller::State {
  struct Entry {
    asio::posix::stream_descriptor socket;
    Watcher* watcher;
    Interest wanted;
    Interest armed;
  };

  asio::io_context io{1};
  asio::executor_work_guard<asio::io_context::executor_type> guard{io.get_executor()};
  std::unordered_map<int, std::shared_ptr<Entry>> entries;
  std::vector<std::pair<std::shared_ptr<Entry>, Interest>> ready;

  void arm(const std::shared_ptr<Entry>& entry) {
    for (const bool reading : {true, false}) {
      const auto side = reading ? &Interest::read : &Interest::write;
      if (!(entry->wanted.*side) || std::exchange(entry->armed.*side, true)) continue;
      const auto kind =
          reading ? asio::posix::descriptor_base::wait_read : asio::posix::descriptor_base::wait_write;
      entry->socket.async_wait(kind, [this, entry, side, reading](boost::system::error_code error) {
        entry->armed.*side = false;
        if (!error) ready.emplace_back(entry, Interest{reading, !reading});
      });
    }
  }
};

Poller::Poller() : state_(std::make_unique<State>()) {}

Poller::~Poller() {
  while (!state_->entries.empty()) remove(state_->entries.begin()->first);
}

void Poller::add(int fd, Watcher& watcher, Interest interest) {
  state_->arm(state_->entries[fd] =
                  std::make_shared<State::Entry>(State::Entry{{state_->io, fd}, &watcher, interest, {}}));
}

void Poller::change(int fd, Watcher& /*watcher*/, Interest interest) {
  state_->entries.at(fd)->wanted = interest;
  state_->arm(state_->entries.at(fd));
}

void Poller::remove(int fd) {
  const auto node = state_->entries.extract(fd);
  if (!node) return;
  node.mapped()->wanted = {};
  node.mapped()->socket.release();
}

void Poller::wait(std::chrono::milliseconds timeout) {
  if (timeout.count() > 0) state_->io.run_one_for(timeout);
  state_->io.poll();
}

void Poller::dispatch() {
  for (const auto& [entry, ready] : state_->ready) {
    if (entry->socket.is_open()) entry->watcher->on_ready(ready, false);
    state_->arm(entry);
  }
  state_->ready.clear();
}

void Poller::wake() {
  asio::post(state_->io, [] {});
}

}  // namespace tidemark::server
