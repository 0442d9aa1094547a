// Included ahead of every source file. Without it, each file that logs compiles all of fmt's formatting code
// again, which takes longer than most files' own. libfmt 9.1 already holds a copy.
#pragma once

#include <fmt/format.h>

#if FMT_VERSION == 90100
extern template void fmt::detail::vformat_to<char>(fmt::detail::buffer<char>&, fmt::string_view,
                                                   fmt::format_args, fmt::detail::locale_ref);
#endif
