#pragma once

namespace tidemark::cli {

// Parses the arguments and runs the command that they name. Returns the exit code for help or bad usage, and
// 0 after a command. A command's failure is thrown.
int run_command_line(int argc, const char* const* argv);

}  // namespace tidemark::cli
