#include "server/http/fleet_page.h"

#include <array>

namespace tidemark::server {
namespace {

struct File {
  Bytes name;
  Bytes content;
};

constexpr auto kFiles = std::to_array<File>({
#include "fleet_page_files.inc"
});

// The page may load its own files and the API, and nothing else.
constexpr Bytes kPolicy =
    "Content-Security-Policy: default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; "
    "img-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'\r\n";

Bytes type_of(Bytes name) {
  if (name.ends_with(".mjs")) return "text/javascript; charset=utf-8";
  if (name.ends_with(".css")) return "text/css; charset=utf-8";
  return name.ends_with(".svg") ? "image/svg+xml" : "text/html; charset=utf-8";
}

}  // namespace

std::optional<HttpResponse> fleet_page_file(Bytes path) {
  if (!path.starts_with('/')) return std::nullopt;
  const Bytes name = path == "/" ? "index.html" : path.substr(1);
  for (const File& file : kFiles) {
    if (file.name != name) continue;
    return HttpResponse{
        .content_type = type_of(name), .headers = std::string(kPolicy), .body = std::string(file.content)};
  }
  return std::nullopt;
}

}  // namespace tidemark::server
