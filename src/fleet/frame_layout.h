#pragma once

#include "fleet/network.h"

namespace tidemark {

// The message without the fields that were added since that release, or null if its kind was.
Message frame_for(PeerRelease release, const Message& message);

}  // namespace tidemark
