#include <fmt/format.h>

// The one copy that cmake/shared_fmt.h promises. libfmt's own is built by GCC, which mangles the
// name differently.
template void fmt::detail::vformat_to(fmt::detail::buffer<char>&, fmt::string_view,
                                      fmt::format_args, fmt::detail::locale_ref);
