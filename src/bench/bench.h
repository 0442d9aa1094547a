#pragma once

namespace tidemark::bench {

// `tidemark bench`, with argv[0] standing for "bench". It parses its own options and returns the exit code:
// 0 with a figure, 1 after a wrong answer or a failed run, 2 for bad usage.
int run(int argc, const char* const* argv);

}  // namespace tidemark::bench
