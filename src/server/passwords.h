#pragma once

#include <atomic>
#include <chrono>
#include <map>
#include <memory>
#include <mutex>

#include "server/server.h"
#include "server/user.h"

namespace tidemark::server {

using UserPtr = std::shared_ptr<const User>;

// Throws Error(kInvalid) for one that no client could send.
Digest hash_password(Bytes password);
// Stands for a name and a password.
Digest credentials_of(Bytes user, const Digest& password);

// What a password gave. A reload may end it, or change its user's rights.
class Login {
 public:
  using Time = std::chrono::steady_clock::time_point;

  Login() = default;
  // One that no reload touches.
  explicit Login(UserPtr user) : user_(std::move(user)) {}

  [[nodiscard]] bool valid() const { return user_ != nullptr; }
  [[nodiscard]] bool ended(Time now) const {
    return grant_ && now >= grant_->until.load(std::memory_order_relaxed);
  }
  // As of the last reload. Null unless it is valid.
  const UserPtr& user();

 private:
  friend class Passwords;
  struct Grant {
    std::atomic<Time> until = Time::max();
    std::atomic<const User*> newest = nullptr;  // to notice a change without the lock
    std::mutex mutex;
    UserPtr user;
  };

  std::shared_ptr<Grant> grant_;  // null without a password
  UserPtr user_;
};

// Keeps only hashes, so the time of a look-up tells nothing of a password. Thread-safe.
class Passwords {
 public:
  explicit Passwords(const ServerOptions& options);

  [[nodiscard]] bool required() const { return required_; }
  [[nodiscard]] const Login& without_password() const { return without_password_; }
  // For HTTP, where the node's password goes with any name: whose password that is to be checked as.
  [[nodiscard]] Bytes user_meant(Bytes name, Bytes password) const;
  [[nodiscard]] Login check(const Digest& credentials) const;
  // A password that it replaces stays valid for a while, unless its user is gone. If it throws, nothing has
  // changed.
  void replace(const ServerOptions& options);

 private:
  using Clock = std::chrono::steady_clock;
  // By name, and by whether it is the read-only password's.
  using Users = std::map<std::pair<std::string, bool>, UserPtr>;

  const bool required_;
  Login without_password_;
  mutable std::mutex mutex_;
  Users users_;
  std::map<Digest, std::shared_ptr<Login::Grant>> grants_;  // by credentials
};

}  // namespace tidemark::server
