// Counts bytes for as long as their owner has them. Thread-safe, and a charge may outlive its account.
#pragma once

#include <atomic>
#include <memory>

namespace tidemark {

class Account {
 public:
  [[nodiscard]] uint64_t bytes() const { return *bytes_; }

 private:
  friend class Charge;
  std::shared_ptr<std::atomic<uint64_t>> bytes_ = std::make_shared<std::atomic<uint64_t>>(0);
};

class Charge {
 public:
  explicit Charge(Account account, uint64_t bytes = 0) : account_(std::move(account)) { set(bytes); }
  Charge(const Charge&) = delete;
  ~Charge() { set(0); }

  [[nodiscard]] uint64_t bytes() const { return bytes_; }
  void set(uint64_t bytes) { *account_.bytes_ += bytes - bytes_.exchange(bytes); }
  void add(uint64_t bytes) {
    bytes_ += bytes;
    *account_.bytes_ += bytes;
  }
  void remove(uint64_t bytes) { add(-bytes); }

 private:
  const Account account_;
  std::atomic<uint64_t> bytes_ = 0;
};

}  // namespace tidemark
