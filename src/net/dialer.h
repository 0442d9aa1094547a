// Opens a network's connections to one address, so that callers may dial and hang up as often as they like.
//
// - A caller waits for an attempt that is under way, unless that is overdue or has not been answered at all.
//   Only a new attempt finds out soon that a link has come back.
// - An attempt goes on after its callers have hung up, and serves a later one. So a slow link opens too.
#pragma once

#include <list>

#include "net/tls_connection.h"

namespace tidemark {

// All but executor() and probe() is for the thread of its executor.
class Dialer : public std::enable_shared_from_this<Dialer> {
 public:
  // Gets one of these calls, unless it hangs up first.
  class Caller {
   public:
    virtual ~Caller() = default;
    virtual void connected(std::shared_ptr<TlsConnection> connection) = 0;
    virtual void failed(const Error& reason) = 0;
  };
  using CallerPtr = std::shared_ptr<Caller>;

  Dialer(asio::any_io_executor executor, ConnectionContext& context, std::string address);

  [[nodiscard]] const asio::any_io_executor& executor() const { return executor_; }
  void call(CallerPtr caller);
  void hang_up(const CallerPtr& caller);
  // As Network::probe().
  bool probe();

 private:
  struct Attempt {
    uint64_t number = 0;
    Instant began;
    std::weak_ptr<TlsConnection> connection;  // its own deadline keeps it
    std::list<CallerPtr> callers;
    bool needless = false;  // but for its callers, since another has got through
  };

  [[nodiscard]] bool is_on_time(const Attempt& attempt) const;
  Attempt& begin();
  void thin_out();
  void ended(uint64_t number, const std::optional<Error>& failure);
  void drop_needless();

  const asio::any_io_executor executor_;
  ConnectionContext& context_;
  const std::string address_;
  const std::shared_ptr<Patience> patience_;
  const std::shared_ptr<AddressOrder> order_ = std::make_shared<AddressOrder>();
  // The shorter of the last two handshakes, since one may have waited out a break in the link.
  Duration usual_;
  Duration last_handshake_ = usual_;
  std::vector<Attempt> attempts_;  // oldest first
  uint64_t next_number_ = 0;
  std::atomic<bool> last_failed_ = false;
};

}  // namespace tidemark
