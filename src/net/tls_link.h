// A Link over a TLS connection.
#pragma once

#include "net/tls_connection.h"

namespace tidemark {

// Call it before the connection dials, or as it is accepted. Destroying the link closes the connection.
std::unique_ptr<Link> make_tls_link(std::shared_ptr<TlsConnection> connection, Executor& executor,
                                    std::string address);

}  // namespace tidemark
