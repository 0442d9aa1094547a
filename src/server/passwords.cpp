#include "server/passwords.h"

#include <algorithm>

#include "server/users_file.h"

namespace tidemark::server {
namespace {

// A longer one would not fit the request that a stranger may send.
constexpr size_t kMaxPasswordBytes = 1024;

std::vector<Account> accounts_of(const ServerOptions& options) {
  const std::string& full = options.password;
  const std::string& read_only = options.read_password;
  if (!full.empty() && full == read_only)
    fail(Code::kInvalid, "the read-only password is the same as the full one; choose another");
  std::vector<Account> accounts;
  if (options.users) accounts = parse_users_file(*options.users);
  const auto is_default = [](const Account& account) { return account.user.name == kDefaultUser; };
  if ((!full.empty() || !read_only.empty()) && std::ranges::any_of(accounts, is_default))
    fail(Code::kInvalid,
         "the user default is in the users file and has a password file too; keep one of them");
  if (!full.empty()) accounts.push_back({User::with_full_password(), {hash_password(full)}});
  if (!read_only.empty()) accounts.push_back({User::with_read_password(), {hash_password(read_only)}});
  std::erase_if(accounts, [](const Account& account) { return account.passwords.empty(); });
  return accounts;
}

std::pair<std::string, bool> identity_of(const User& user) { return {user.name, user.has_read_password}; }

}  // namespace

Digest hash_password(Bytes password) {
  if (password.size() > kMaxPasswordBytes)
    fail(Code::kInvalid, "a password may be at most {} bytes long", kMaxPasswordBytes);
  return sha256({password});
}

Digest credentials_of(Bytes user, const Digest& password) { return sha256({bytes_of(password), user}); }

const UserPtr& Login::user() {
  if (grant_ && grant_->newest.load(std::memory_order_relaxed) != user_.get()) {
    const std::lock_guard lock(grant_->mutex);
    user_ = grant_->user;
  }
  return user_;
}

Passwords::Passwords(const ServerOptions& options)
    : required_(!options.password.empty() || !options.read_password.empty() || options.users) {
  if (!required_) without_password_.user_ = std::make_shared<const User>(User::with_full_password());
  replace(options);
}

Bytes Passwords::user_meant(Bytes name, Bytes password) const {
  const Digest hash = sha256({password});
  const std::lock_guard lock(mutex_);
  const auto is_of = [&](Bytes user) { return grants_.contains(credentials_of(user, hash)); };
  return users_.contains({std::string(name), false}) && (is_of(name) || !is_of(kDefaultUser)) ? name
                                                                                              : kDefaultUser;
}

Login Passwords::check(const Digest& credentials) const {
  const std::lock_guard lock(mutex_);
  const auto found = grants_.find(credentials);
  if (found == grants_.end() || Clock::now() >= found->second->until.load()) return without_password_;
  Login login;
  login.grant_ = found->second;
  login.user();
  return login;
}

void Passwords::replace(const ServerOptions& options) {
  std::vector<Account> accounts = accounts_of(options);
  const Clock::time_point now = Clock::now();
  const std::lock_guard lock(mutex_);
  const auto give = [](Login::Grant& grant, const UserPtr& user, Login::Time until) {
    const std::lock_guard own(grant.mutex);
    grant.user = user;
    grant.newest = user.get();
    grant.until = until;
  };
  std::erase_if(grants_, [&](const auto& each) { return each.second->until.load() <= now; });
  Users old_users = std::exchange(users_, {});
  auto replaced = std::exchange(grants_, {});
  for (Account& account : accounts) {
    UserPtr user = old_users[identity_of(account.user)];
    if (!user || *user != account.user) user = std::make_shared<const User>(std::move(account.user));
    users_[identity_of(*user)] = user;
    for (const Digest& password : account.passwords) {
      const Digest credentials = credentials_of(user->name, password);
      grants_.insert(replaced.extract(credentials));
      auto& grant = grants_[credentials];
      if (!grant) grant = std::make_shared<Login::Grant>();
      give(*grant, user, Login::Time::max());
    }
  }
  for (const auto& [credentials, grant] : replaced) {
    if (const auto user = users_.find(identity_of(*grant->user)); user != users_.end()) {
      give(*grant, user->second, std::min(grant->until.load(), now + options.password_grace));
    } else {
      grant->until = Login::Time::min();
    }
  }
  grants_.merge(replaced);
}

}  // namespace tidemark::server
