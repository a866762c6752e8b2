#pragma once

// Included in every file. Without it, each file that logs compiles all of fmt's formatting again,
// which takes seconds, although libfmt has it.

#include <fmt/format.h>

extern template void fmt::detail::vformat_to(fmt::detail::buffer<char>&, fmt::string_view,
                                             fmt::format_args, fmt::detail::locale_ref);
