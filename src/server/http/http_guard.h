// Decides from its head whether an HTTP request may go on.
#pragma once

#include "server/context.h"
#include "server/http/http_message.h"

namespace tidemark::server {

// Throws HttpError for a request that a web page of another origin made, directly or by rebinding its DNS
// name to this address.
void refuse_other_origins(const HttpHead& head, const Context& context);

struct HttpCredentials {
  std::string user;  // empty with a Bearer token
  std::string password;
};

std::optional<HttpCredentials> credentials_in(const HttpHead& head);

}  // namespace tidemark::server
