#pragma once

#include <functional>
#include <memory>
#include <string>

namespace tidemark::cli {

// Answers GET /metrics there with what `text` gives, on a thread of its own, until the result is dropped.
std::shared_ptr<void> serve_metrics(const std::string& address, std::function<std::string()> text);

}  // namespace tidemark::cli
