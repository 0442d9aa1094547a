// The files of page/, built into the program.
#pragma once

#include "server/http/http_message.h"

namespace tidemark::server {

std::optional<HttpResponse> fleet_page_file(Bytes path);

}  // namespace tidemark::server
