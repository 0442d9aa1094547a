// A Link over a TLS connection, which closes when the link is destroyed.
#pragma once

#include "net/dialer.h"

namespace tidemark {

// Call it as the connection is accepted.
std::unique_ptr<Link> make_tls_link(std::shared_ptr<TlsConnection> connection, Executor& executor,
                                    std::string address);
std::unique_ptr<Link> dial_tls_link(const std::shared_ptr<Dialer>& dialer, Executor& executor,
                                    std::string address);

}  // namespace tidemark
