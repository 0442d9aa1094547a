// Decides from its head whether an HTTP request may go on.
#pragma once

#include "server/context.h"
#include "server/http/http_message.h"

namespace tidemark::server {

// Throws HttpError for a request that a web page of another origin made, directly or by rebinding its DNS
// name to this address.
void refuse_other_origins(const HttpHead& head, const Context& context);

// A Bearer token, or the password of Basic credentials with any user name.
std::optional<std::string> password_of(const HttpHead& head);

}  // namespace tidemark::server
