// Sizes, times and users' text, as people read and type them.
#pragma once

#include <string>

#include "io/environment.h"

namespace tidemark::cli {

// Such as "1.5 GB".
std::string size_text(double bytes);
// Such as "40 ms" or "2 h 5 min".
std::string duration_text(Duration duration);
// Control characters become \xNN, so that they cannot steer a terminal.
std::string without_controls(Bytes text);
// Prints to stderr. A failure to do so is no reason to stop the work.
void say(Bytes text);

}  // namespace tidemark::cli
