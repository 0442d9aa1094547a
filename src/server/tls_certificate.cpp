#include "server/tls_certificate.h"

#include <fmt/chrono.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <spdlog/spdlog.h>

#include <fstream>
#include <set>

#include "history/certificate.h"

namespace tidemark::server {
namespace {

void require_usable(bool worked, std::string_view what, const std::filesystem::path& file) {
  if (worked) return;
  fail(Code::kInvalid, "cannot use {} as the TLS {}: {}", file.string(), what,
       describe_openssl_error(take_openssl_error()));
}

std::time_t time_of(const ASN1_TIME* time) {
  std::tm parts{};
  return ASN1_TIME_to_tm(time, &parts) == 1 ? timegm(&parts) : 0;
}

bool has_signed(X509* issuer, X509* subject) {
  return X509_check_issued(issuer, subject) == X509_V_OK && X509_check_ca(issuer) != 0 &&
         X509_verify(subject, X509_get0_pubkey(issuer)) == 1;
}

// OpenSSL takes a part of that line for a comment.
bool ends_in_a_first_line(const std::filesystem::path& file) {
  std::ifstream lines(file);
  std::string last;
  for (std::string line; std::getline(lines, line);) {
    if (!line.empty()) last = line;
  }
  return !last.empty() && Bytes("-----BEGIN CERTIFICATE-----").starts_with(last);
}

std::vector<OwnedCertificate> certificates_in(const std::filesystem::path& file) {
  const Owned<BIO, BIO_free> bio(BIO_new_file(file.c_str(), "re"));
  std::vector<OwnedCertificate> all;
  while (X509* next = bio ? PEM_read_bio_X509_AUX(bio.get(), nullptr, nullptr, nullptr) : nullptr)
    all.emplace_back(next);
  require_usable(!all.empty() && ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE,
                 "certificate (PEM)", file);
  if (ends_in_a_first_line(file))
    fail(Code::kInvalid, "cannot use {} as the TLS certificate (PEM): it is cut short", file.string());
  return all;
}

// Of those that the context sends. Null if there is none.
X509* issuer_among(SSL_CTX* context, X509* certificate) {
  STACK_OF(X509)* chain = nullptr;
  SSL_CTX_get0_chain_certs(context, static_cast<void*>(&chain));
  X509* issuer = nullptr;
  for (int i = 0; i < sk_X509_num(chain) && issuer == nullptr; ++i) {
    if (X509* other = sk_X509_value(chain, i); has_signed(other, certificate)) issuer = other;
  }
  ERR_clear_error();
  return issuer;
}

// A shorter chain may be a slip, or may end at an authority that no longer needs another's signature. Only
// the clients know which, and both kinds of client accept the longer one. Returns whether it added any.
bool carry_over_intermediates(SSL_CTX* next, SSL_CTX* before, std::time_t now) {
  bool added = false;
  X509* top = SSL_CTX_get0_certificate(next);
  // Two authorities may have signed each other.
  for (std::set<X509*> passed; X509_self_signed(top, 0) != 1 && passed.insert(top).second;) {
    X509* above = issuer_among(next, top);
    if (above == nullptr) {
      above = issuer_among(before, top);
      if (above == nullptr || X509_self_signed(above, 0) == 1 || time_of(X509_get0_notAfter(above)) < now)
        break;
      require_openssl(SSL_CTX_add1_chain_cert(next, above) == 1, "use TLS");
      added = true;
    }
    top = above;
  }
  return added;
}

// Whether `other` is good for a name or address that `certificate` lists. Nothing if it lists none.
std::optional<bool> covers_a_name(X509* other, X509* certificate) {
  const Owned<GENERAL_NAMES, GENERAL_NAMES_free> names(
      static_cast<GENERAL_NAMES*>(X509_get_ext_d2i(certificate, NID_subject_alt_name, nullptr, nullptr)));
  std::optional<bool> covers;
  for (int i = 0; i < sk_GENERAL_NAME_num(names.get()) && covers != true; ++i) {
    int kind = 0;
    const void* value = GENERAL_NAME_get0_value(sk_GENERAL_NAME_value(names.get(), i), &kind);
    if (kind != GEN_DNS && kind != GEN_IPADD) continue;
    const unsigned char* name = ASN1_STRING_get0_data(static_cast<const ASN1_STRING*>(value));
    const size_t size = ASN1_STRING_length(static_cast<const ASN1_STRING*>(value));
    covers = (kind == GEN_DNS ? X509_check_host(other, reinterpret_cast<const char*>(name), size, 0, nullptr)
                              : X509_check_ip(other, name, size, 0)) == 1;
  }
  return covers;
}

// Both ways, since either may have a wildcard.
bool drops_every_name(SSL_CTX* next, SSL_CTX* before) {
  X509* renewed = SSL_CTX_get0_certificate(next);
  X509* in_use = SSL_CTX_get0_certificate(before);
  return covers_a_name(renewed, in_use) == false && covers_a_name(in_use, renewed) != true;
}

}  // namespace

CertificateChain CertificateChain::read(const std::filesystem::path& file) {
  std::vector<OwnedCertificate> rest = certificates_in(file);
  CertificateChain chain{.ends = std::numeric_limits<std::time_t>::max()};
  const size_t count = rest.size();
  if (X509_check_purpose(rest.front().get(), X509_PURPOSE_SSL_SERVER, 0) == 0)
    chain.flaw = "is not meant for a server";
  for (auto next = rest.begin(); next != rest.end();) {
    const OwnedCertificate link = std::move(*next);
    rest.erase(next);
    const bool first = rest.size() + 1 == count;
    const bool root = X509_self_signed(link.get(), 0) == 1;
    // Clients go by their own copy of an authority's.
    if (first || !root) {
      chain.begins = std::max(chain.begins, time_of(X509_get0_notBefore(link.get())));
      chain.ends = std::min(chain.ends, time_of(X509_get0_notAfter(link.get())));
    }
    if (root) break;
    next = std::ranges::find_if(rest, [&](const auto& other) { return has_signed(other.get(), link.get()); });
    if (first && count > 1 && next == rest.end())
      chain.flaw = "has a broken chain: no other certificate in the file has signed it";
  }
  ERR_clear_error();
  return chain;
}

std::string CertificateChain::out_of_date(std::time_t now) const {
  if (now >= begins && now <= ends) return {};
  return fmt::format("{} {:%FT%TZ}, and this machine's clock says {:%FT%TZ}",
                     now > ends ? "expired at" : "is not valid until",
                     fmt::gmtime(now > ends ? ends : begins), fmt::gmtime(now));
}

TlsCertificate::TlsCertificate(std::filesystem::path certificate, std::filesystem::path key)
    : certificate_(std::move(certificate)), key_(std::move(key)), earlier_(load()) {}

TlsCertificate::Loaded TlsCertificate::load() const {
  if (certificate_.empty() != key_.empty()) fail(Code::kInvalid, "TLS needs both --tls-cert and --tls-key");
  if (certificate_.empty()) return {};
  TlsContext context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  SSL_CTX* tls = context.get();
  require_openssl(context && SSL_CTX_set_min_proto_version(tls, TLS1_2_VERSION) == 1, "use TLS");
  // Both protocols frame their own requests, so a cut stream cannot pass for a whole one.
  SSL_CTX_set_options(tls, SSL_OP_NO_RENEGOTIATION | SSL_OP_IGNORE_UNEXPECTED_EOF);
  SSL_CTX_set_mode(
      tls, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER | SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_session_cache_mode(tls, SSL_SESS_CACHE_OFF);
  // A server has no terminal to ask for a passphrase at.
  SSL_CTX_set_default_passwd_cb(tls, [](char*, int, int, void*) { return 0; });
  require_usable(SSL_CTX_use_certificate_chain_file(tls, certificate_.c_str()) == 1, "certificate (PEM)",
                 certificate_);
  require_usable(SSL_CTX_use_PrivateKey_file(tls, key_.c_str(), SSL_FILETYPE_PEM) == 1,
                 "key (PEM, no passphrase)", key_);
  require_usable(SSL_CTX_check_private_key(tls) == 1, "key of that certificate", key_);
  return {std::move(context), CertificateChain::read(certificate_)};
}

void TlsCertificate::warn_of(const CertificateChain& chain) const {
  for (const std::string& fault : {chain.flaw, chain.out_of_date(std::time(nullptr))}) {
    if (!fault.empty()) spdlog::warn("the certificate in {} {}", certificate_.string(), fault);
  }
  if (chain.carried_over) {
    spdlog::warn(
        "the certificate in {} lacks an intermediate of the last one, which is still sent until a restart; "
        "if "
        "clients need it, add it to the file",
        certificate_.string());
  }
}

TlsCertificate::Loaded TlsCertificate::read_again() {
  Loaded next = load();
  if (!next.context) return next;
  const Loaded before = current();
  const std::time_t now = std::time(nullptr);
  const auto refuse = [&](Bytes fault) {
    fail(Code::kInvalid, "the certificate in {} {}", certificate_.string(), fault);
  };
  if (!next.chain.flaw.empty() && next.chain.flaw != before.chain.flaw) refuse(next.chain.flaw);
  if (drops_every_name(next.context.get(), before.context.get()))
    refuse("has none of the names of the one in use; if that is meant, restart");
  // By a clock that is far ahead both have expired, and the renewal is still the better one.
  if (next.chain.ends < std::min(now, before.chain.ends)) refuse(next.chain.out_of_date(now));
  next.chain.carried_over = carry_over_intermediates(next.context.get(), before.context.get(), now);
  return next;
}

void TlsCertificate::replace(Loaded next) {
  if (!next.context) return;
  warn_of(next.chain);
  const TlsContext context = next.context;
  Loaded before = current();
  std::unique_lock lock(mutex_);
  earlier_ = std::move(before);
  next_ = std::move(next);
  lock.unlock();
  if (current().context != context) spdlog::warn("the certificate in use stays until then");
}

TlsCertificate::Loaded TlsCertificate::current() {
  const std::time_t now = std::time(nullptr);
  const std::scoped_lock lock(mutex_);
  // Decided anew each time, so that a clock that leaps and comes back changes nothing.
  return next_ && (now >= next_->chain.begins || !earlier_.chain.out_of_date(now).empty()) ? *next_
                                                                                           : earlier_;
}

}  // namespace tidemark::server
