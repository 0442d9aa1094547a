#include "cli/shell/text.h"

#include <cstdio>
#include <tuple>

namespace tidemark::cli {

std::string size_text(double bytes) {
  if (bytes < 1e3) return fmt::format("{:.0f} B", bytes);
  if (bytes < 1e6) return fmt::format("{:.1f} kB", bytes / 1e3);
  if (bytes < 1e9) return fmt::format("{:.1f} MB", bytes / 1e6);
  return fmt::format("{:.2f} GB", bytes / 1e9);
}

std::string duration_text(Duration duration) {
  const auto millis = std::chrono::floor<std::chrono::milliseconds>(duration).count();
  const auto seconds = millis / 1000;
  if (seconds == 0) return fmt::format("{} ms", millis);
  if (seconds < 60) return fmt::format("{}.{} s", seconds, millis % 1000 / 100);
  if (seconds < 3600) return fmt::format("{} min {} s", seconds / 60, seconds % 60);
  return fmt::format("{} h {} min", seconds / 3600, seconds % 3600 / 60);
}

std::string without_controls(Bytes text) {
  std::string shown;
  uint8_t previous = 0;
  for (const char letter : text) {
    const auto byte = static_cast<uint8_t>(letter);
    const bool is_utf8_control = previous == 0xc2 && byte < 0xa0;
    if (is_utf8_control) shown.pop_back();
    if (byte < 0x20 || byte == 0x7f || is_utf8_control) {
      shown += fmt::format("\\x{:02x}", byte);
    } else {
      shown += letter;
    }
    previous = byte;
  }
  return shown;
}

void say(Bytes text) { std::ignore = std::fwrite(text.data(), 1, text.size(), stderr); }

}  // namespace tidemark::cli
