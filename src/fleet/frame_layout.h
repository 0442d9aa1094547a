#pragma once

#include "fleet/network.h"

namespace tidemark {

// The message without the fields that were added since 0.3.0, or null if its kind was.
Message frame_for_0_3(const Message& message);

}  // namespace tidemark
