#pragma once

#include <toml++/toml.h>

#include <functional>
#include <optional>

#include "core/base/error.h"

namespace harbor {

// Reads one TOML table. Every error is kInvalid and names the file and the line.
class TableReader {
 public:
  // Refuses a table with a key that is not in `keys`. `title` is how errors name the table.
  TableReader(const toml::table& table, std::string title, const std::vector<std::string>& keys);

  // An empty table if it is missing.
  TableReader Table(const std::string& key, const std::vector<std::string>& keys) const;
  // The tables of [[key]].
  std::vector<TableReader> Tables(const std::string& key,
                                  const std::vector<std::string>& keys) const;

  // Hands the text of a string, number or boolean to `use`, if the key is there. An Error from
  // `use` gains the place.
  using Use = std::function<void(std::string_view)>;
  void With(std::string_view key, const Use& use) const;
  // The same for each item of a list.
  void WithEach(std::string_view key, const Use& use) const;

  template <class Parse, class T = std::invoke_result_t<Parse, std::string_view>>
  std::optional<T> Optional(std::string_view key, Parse parse) const {
    std::optional<T> value;
    With(key, [&](std::string_view text) { value = parse(text); });
    return value;
  }

  template <class Parse>
  auto Required(std::string_view key, Parse parse) const {
    auto value = Optional(key, parse);
    if (!value) Refuse(key, fmt::format("{} needs the key '{}'", title_, key));
    return *std::move(value);
  }

  // Blames the key's line, or the table's if the key is missing.
  [[noreturn]] void Refuse(std::string_view key, std::string_view cause) const;

 private:
  void UseValue(std::string_view key, const toml::node& node, const Use& use) const;

  const toml::table* table_;
  std::string title_;
  toml::source_region place_;
};

// "file:line: cause".
[[noreturn]] void RefuseAt(const toml::source_region& place, std::string_view cause);

}  // namespace harbor
