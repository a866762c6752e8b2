# Build time

**Problem.** A three-line file that includes `node/core.h`, packs a record and logs a line took 6.9 s to
compile (clang 19, `-O2`, shared machine, one run each).

| Option | Time |
| --- | --- |
| Nothing | 6.9 s |
| Precompiled header: standard library, fmt, spdlog, msgpack | 6.0 s |
| Declaring fmt's `vformat_to` as an `extern template` | 5.1 s |

The guess was that parsing headers was the cost. The object file showed otherwise: spdlog makes each
file that logs instantiate and optimise all of fmt's formatting. `cmake/shared_fmt.h` stops that. The
precompiled header was left out, since ccache only caches such builds with relaxed checks.

**A mistake.** libfmt exports that function, so at first the project had no copy. But libfmt is built by
GCC, which mangles the name differently, and nothing that logged would link. `src/core/base/shared_fmt.cc`
now has the one copy.

## Lazy packing

**Problem.** Most of the server's files took 13 s. A time trace put a third of that in classes instantiated for
`MSGPACK_DEFINE`: it builds a `std::tuple` and a recursive template for each struct in each file that sees it, used or not.

`HARBOR_FIELDS` packs the same bytes with a fold expression, and is instantiated only where it is used.
`partition/takeover.cc` went from 13.3 to 11.3 s (one run each, on a busy machine). The gain was less than the trace suggested.
