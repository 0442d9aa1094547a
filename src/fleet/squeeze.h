// Compression for the frames that name positions, ranges or lists. Those repeat themselves, and a greeting
// has to fit one contact.
#pragma once

#include <optional>
#include <string>

#include "base/bytes.h"

namespace tidemark {

// Nothing if the frame is too short or too long for it, or would hardly shrink.
std::optional<std::string> squeeze(Bytes frame);
// Throws Error(kCorrupt).
std::string unsqueeze(Bytes squeezed);

}  // namespace tidemark
