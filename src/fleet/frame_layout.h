#pragma once

#include "fleet/network.h"

namespace tidemark {

// No frame begins with this byte. A group's members greet with it, and all that follows on such a link is
// theirs, whatever it may look like.
constexpr char kNoFrame = '\x7f';

// The message without the fields that were added since that release, or null if its kind was.
Message frame_for(PeerRelease release, const Message& message);

}  // namespace tidemark
