#pragma once

#include "fleet/tunnel/secure_session.h"
#include "net/tls_context.h"

namespace tidemark {

// As Network::secure().
std::unique_ptr<SecureSession> make_secure_session(SSL_CTX* context, bool dials);

}  // namespace tidemark
