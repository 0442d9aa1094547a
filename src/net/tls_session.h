#pragma once

#include "fleet/tunnel/secure_session.h"
#include "history/key_ring.h"
#include "net/tls_context.h"

namespace tidemark {

// As Network::secure(). The ring must outlive it.
std::unique_ptr<SecureSession> make_secure_session(SSL_CTX* context, const KeyRing& keys, bool dials);

}  // namespace tidemark
