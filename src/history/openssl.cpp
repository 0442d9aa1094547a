#include "history/openssl.h"

#include <openssl/err.h>
#include <openssl/sslerr.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <thread>

namespace tidemark {
namespace {

constexpr std::chrono::milliseconds kPause(20);
// What has never worked is ruled out by the configuration. What has is short of memory, and that may pass.
constexpr int kFirstTries = 5;
constexpr int kLaterTries = std::chrono::seconds(30) / kPause;

}  // namespace

bool is_own_failure(unsigned long code) {
  if (ERR_SYSTEM_ERROR(code)) return false;
  const int library = ERR_GET_LIB(code);
  if (ERR_FATAL_ERROR(code) != 0 || library == ERR_LIB_EVP || library == ERR_LIB_RAND) return true;
  if (library != ERR_LIB_SSL) return false;
  switch (ERR_GET_REASON(code)) {
    case SSL_R_CA_KEY_TOO_SMALL:
    case SSL_R_CA_MD_TOO_WEAK:
    case SSL_R_EE_KEY_TOO_SMALL:
    case SSL_R_LIBRARY_HAS_NO_CIPHERS:
    case SSL_R_NO_CIPHERS_AVAILABLE:
    case SSL_R_NO_PROTOCOLS_AVAILABLE:
    case SSL_R_NO_SUITABLE_GROUPS:
      return true;
    default:
      return ERR_COMMON_ERROR(code) != 0;
  }
}

std::string openssl_reason(unsigned long code) {
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = ERR_reason_error_string(code);
  return reason != nullptr ? reason : "it gives no reason";
}

std::string own_failure(Bytes reason) {
  return fmt::format(
      "OpenSSL fails on this machine ({}): check its configuration, in openssl.cnf or $OPENSSL_CONF, and "
      "that memory is free",
      reason);
}

unsigned long take_openssl_error() {
  const unsigned long code = ERR_get_error();
  ERR_clear_error();
  return code;
}

std::string describe_openssl_error(unsigned long code) {
  return is_own_failure(code) ? own_failure(openssl_reason(code)) : openssl_reason(code);
}

void require_openssl(bool worked, Bytes action) {
  if (!worked) fail(Code::kIo, "cannot {}: {}", action, own_failure(openssl_reason(take_openssl_error())));
}

void OpensslWork::insist(const std::function<bool()>& attempt) {
  const int most = has_worked_ ? kLaterTries : kFirstTries;
  for (int tries = 1; !attempt(); ++tries) {
    const std::string words =
        fmt::format("cannot {}: {}", action_, own_failure(openssl_reason(take_openssl_error())));
    if (tries == most) {
      say_last_words(words);
      std::_Exit(EXIT_FAILURE);
    }
    if (tries == kFirstTries) spdlog::error("{}. Trying again", words);
    std::this_thread::sleep_for(kPause);
  }
  has_worked_ = true;
}

bool OpensslWork::ask(const std::function<bool()>& question, const std::function<bool()>& control) {
  bool yes = false;
  insist([&] {
    // Twice, since a failure may have ended just before the control.
    for (int round = 0; round < 2; ++round) {
      yes = question();
      if (yes) return true;
      ERR_clear_error();
      if (!control()) return false;
    }
    return true;
  });
  ERR_clear_error();
  return yes;
}

}  // namespace tidemark
