#pragma once

#include <openssl/ssl.h>

#include "fleet/network.h"
#include "history/openssl.h"

namespace tidemark {

// For either end of a link: TLS 1.3 only, showing this token, and demanding one of the same database.
Owned<SSL_CTX, SSL_CTX_free> make_tls_context(const Token& token);
Owned<SSL, SSL_free> make_tls_session(SSL_CTX* context);

// After a handshake.
Identity peer_identity(const SSL* tls);
PeerRelease peer_release(const SSL* tls);

// A side connection joins a link that is open already. See Spreader.
void offer_as_side(SSL* tls);
bool agreed_on_side(const SSL* tls);
// A tunnel runs within links. See SecureSession.
void offer_as_tunnel(SSL* tls);
bool agreed_on_tunnel(const SSL* tls);

}  // namespace tidemark
