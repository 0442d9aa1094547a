#include "cli/remote/lasting_client.h"

#include <thread>

namespace tidemark::cli {
namespace {

constexpr std::chrono::seconds kLoadingPatience{10};
constexpr std::chrono::milliseconds kLoadingPause{50};

}  // namespace

LastingClient::LastingClient(std::string address, ClientOptions options, Connect connect)
    : address_(std::move(address)),
      options_(std::move(options)),
      connect_(connect),
      client_(connect_(address_, options_)),
      info_(client_->info()) {}

std::string LastingClient::info(const std::string& field) const {
  const auto found = info_.find(field);
  return found == info_.end() ? "" : found->second;
}

Client& LastingClient::connection() {
  if (client_) return *client_;
  Client client = connect_(address_, options_);
  auto fields = client.info();
  require_database(fields, address_, info("database_id"));
  info_ = std::move(fields);
  return client_.emplace(std::move(client));
}

void LastingClient::ask(std::initializer_list<Bytes> words) {
  request_.clear();
  resp::put_request(request_, std::span(words));
  if (!client_) return;
  try {
    client_->send_encoded(request_);
    client_->flush();
  } catch (const Error& error) {
    client_.reset();
    if (error.code() != Code::kIo) throw;
  }
}

const resp::Reply& LastingClient::answer() {
  auto deadline = std::chrono::steady_clock::now() + kLoadingPatience;
  while (true) {
    try {
      const resp::Reply& reply = answer_once();
      served_ = true;
      return reply;
    } catch (const Error& error) {
      // READONLY with no connection comes from a standby that does not know its new primary yet.
      const bool passing = error.code() == Code::kLoading || (error.code() == Code::kReadOnly && !client_);
      if (!passing || !served_ || std::chrono::steady_clock::now() > deadline) {
        if (!members_) throw;
        address_ = members_->primary_after(error);
        deadline = std::chrono::steady_clock::now() + kLoadingPatience;
      }
    }
    client_.reset();
    std::this_thread::sleep_for(kLoadingPause);
  }
}

const resp::Reply& LastingClient::answer_once() {
  try {
    if (client_) return receive();
  } catch (const Error& error) {
    if (error.code() != Code::kIo) throw;
  }
  connection().send_encoded(request_);
  return receive();
}

const resp::Reply& LastingClient::receive() {
  try {
    if (members_) return members_->receive(connection(), std::strtoull(info("term").c_str(), nullptr, 10));
    return connection().receive_in_place();
  } catch (const Error& error) {
    // A late reply would pass for the next request's.
    if (error.code() == Code::kIo || error.code() == Code::kTimeout) client_.reset();
    throw;
  }
}

}  // namespace tidemark::cli
