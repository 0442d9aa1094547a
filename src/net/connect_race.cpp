#include "net/connect_race.h"

#include <boost/asio/post.hpp>

#include "io/descriptor_reserve.h"

namespace tidemark {
namespace {

constexpr std::chrono::milliseconds kHeadStart(250);

}  // namespace

std::shared_ptr<ConnectRace> ConnectRace::start(const asio::any_io_executor& executor,
                                                std::vector<Tcp::endpoint> endpoints, Done done,
                                                PacketCounter* packets) {
  auto race = std::make_shared<ConnectRace>(executor, std::move(endpoints), std::move(done), packets);
  race->try_next();
  return race;
}

void ConnectRace::try_next() {
  const size_t index = sockets_.size();
  if (!done_ || index == endpoints_.size()) return;
  const auto done = [weak = weak_from_this(), index](boost::system::error_code error) {
    if (const auto self = weak.lock()) self->finished(index, error);
  };
  Tcp::socket& socket = sockets_.emplace_back(head_start_.get_executor());
  boost::system::error_code error;
  if (!socket.open(endpoints_[index].protocol(), error) && is_kept_for_files(socket.native_handle())) {
    std::ignore = socket.close(error);
    error = asio::error::no_descriptors;
  }
  if (error) return asio::post(head_start_.get_executor(), [done, error] { done(error); });
  socket.async_connect(endpoints_[index], done);
  head_start_.expires_after(kHeadStart);
  head_start_.async_wait([weak = weak_from_this()](boost::system::error_code cancelled) {
    if (const auto self = weak.lock(); self && !cancelled) self->try_next();
  });
}

void ConnectRace::finished(size_t index, const boost::system::error_code& error) {
  if (!done_) return;
  if (error && ++failures_ < endpoints_.size()) return try_next();
  Tcp::socket socket = std::move(sockets_[index]);
  const Done done = std::move(done_);
  end();
  done(error, std::move(socket));
}

void ConnectRace::end() {
  done_ = {};
  for (Tcp::socket& socket : sockets_) {
    if (packets_ != nullptr) packets_->count_last(socket.native_handle());
  }
  sockets_.clear();
  head_start_.cancel();
}

}  // namespace tidemark
