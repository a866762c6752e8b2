#include "cli/verbs/progress.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>

namespace harbor {
namespace {

constexpr const char* kEraseLine = "\r\x1b[K";

}  // namespace

Progress::Progress(std::string label)
    : label_(std::move(label)), visible_(!label_.empty() && isatty(STDERR_FILENO) == 1) {}

Progress::~Progress() {
  if (visible_) std::fputs(kEraseLine, stderr);
}

void Progress::Show(size_t done, size_t total) { Show(fmt::format("{} of {}", done, total)); }

void Progress::Show(std::string_view text) {
  // A line that wraps could not be erased.
  if (visible_) fmt::print(stderr, "{}{:.79}", kEraseLine, fmt::format("{}: {}", label_, text));
}

}  // namespace harbor
