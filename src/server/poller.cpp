#include "server/poller.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <array>
#include <span>

#include "io/descriptor.h"

namespace tidemark::server {

struct Poller::State {
  Descriptor epoll{checked(epoll_create1(EPOLL_CLOEXEC), "create an event loop")};
  Descriptor waker{checked(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "create an event loop")};
  std::array<epoll_event, 256> events{};
  size_t ready = 0;

  void control(int operation, int fd, uint32_t mask, Watcher* watcher) const {
    epoll_event event{.events = mask, .data = {.ptr = watcher}};
    checked(epoll_ctl(epoll.get(), operation, fd, &event), "watch a socket");
  }
};

namespace {

uint32_t mask_of(Interest interest) {
  return (interest.read ? uint32_t{EPOLLIN} : 0) | (interest.write ? uint32_t{EPOLLOUT} : 0) |
         (interest.end ? uint32_t{EPOLLRDHUP} : 0);
}

}  // namespace

Poller::Poller() : state_(std::make_unique<State>()) {
  // Edge-triggered, so every write wakes the loop and the counter never needs reading.
  state_->control(EPOLL_CTL_ADD, state_->waker.get(), EPOLLIN | EPOLLET, nullptr);
}

Poller::~Poller() = default;

void Poller::add(int fd, Watcher& watcher, Interest interest) {
  state_->control(EPOLL_CTL_ADD, fd, mask_of(interest), &watcher);
}

void Poller::change(int fd, Watcher& watcher, Interest interest) {
  state_->control(EPOLL_CTL_MOD, fd, mask_of(interest), &watcher);
}

void Poller::remove(int fd) { epoll_ctl(state_->epoll.get(), EPOLL_CTL_DEL, fd, nullptr); }

void Poller::wait(std::chrono::milliseconds timeout) {
  const int count = epoll_wait(state_->epoll.get(), state_->events.data(),
                               static_cast<int>(state_->events.size()), static_cast<int>(timeout.count()));
  TIDEMARK_CHECK(count >= 0 || errno == EINTR);
  state_->ready = static_cast<size_t>(std::max(count, 0));
}

void Poller::dispatch() {
  for (const epoll_event& event : std::span(state_->events).first(state_->ready)) {
    if (event.data.ptr == nullptr) continue;
    const Interest ready{(event.events & EPOLLIN) != 0, (event.events & EPOLLOUT) != 0,
                         (event.events & EPOLLRDHUP) != 0};
    static_cast<Watcher*>(event.data.ptr)->on_ready(ready, (event.events & (EPOLLERR | EPOLLHUP)) != 0);
  }
}

void Poller::wake() { eventfd_write(state_->waker.get(), 1); }

}  // namespace tidemark::server
