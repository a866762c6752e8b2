#pragma once

#include "front/config/config.h"

namespace harbor {

// A setting that has a default: one row serves the parser, the commented file and `--set`.
struct Tunable {
  std::string_view table;
  std::string_view key;
  std::string_view comment;
  // Throws kInvalid for a bad or out-of-range value.
  std::function<void(std::string_view)> set;
  // The value as TOML.
  std::function<std::string()> get;
};

// The rows refer to `config`, and are grouped by table.
std::vector<Tunable> TunablesOf(Config& config);

// Applies "table.key=value". Throws kInvalid.
void SetTunable(Config& config, std::string_view assignment);

// "; did you mean 'x'?" for the closest of `known` to `word`, or else the list of them.
std::string Suggestion(std::string_view word, const std::vector<std::string>& known);

}  // namespace harbor
