#include "front/config/table_reader.h"

#include <algorithm>

#include "front/config/tunables.h"

namespace harbor {

void RefuseAt(const toml::source_region& place, std::string_view cause) {
  Fail(Fault::kInvalid, "{}:{}: {}", place.path ? *place.path : "", place.begin.line, cause);
}

TableReader::TableReader(const toml::table& table, std::string title,
                         const std::vector<std::string>& keys)
    : table_(&table), title_(std::move(title)), place_(table.source()) {
  for (const auto& [key, value] : table) {
    if (std::ranges::find(keys, key.str()) != keys.end()) continue;
    RefuseAt(key.source(), fmt::format("unknown key '{}' in {}{}", key.str(), title_,
                                       Suggestion(key.str(), keys)));
  }
}

TableReader TableReader::Table(const std::string& key, const std::vector<std::string>& keys) const {
  static const toml::table kEmpty;
  const toml::node* node = table_->get(key);
  if (node != nullptr && !node->is_table()) Refuse(key, fmt::format("write '{0}' as [{0}]", key));
  TableReader reader(node != nullptr ? *node->as_table() : kEmpty, "[" + key + "]", keys);
  if (node == nullptr) reader.place_ = place_;
  return reader;
}

std::vector<TableReader> TableReader::Tables(const std::string& key,
                                             const std::vector<std::string>& keys) const {
  std::vector<TableReader> readers;
  const toml::node* node = table_->get(key);
  if (node == nullptr) return readers;
  if (!node->is_array_of_tables()) Refuse(key, fmt::format("write each of '{0}' as [[{0}]]", key));
  for (const toml::node& item : *node->as_array()) {
    readers.emplace_back(*item.as_table(), "[[" + key + "]]", keys);
  }
  return readers;
}

void TableReader::With(std::string_view key, const Use& use) const {
  if (const toml::node* node = table_->get(key)) UseValue(key, *node, use);
}

void TableReader::WithEach(std::string_view key, const Use& use) const {
  const toml::node* node = table_->get(key);
  if (node == nullptr) return;
  if (!node->is_array()) Refuse(key, fmt::format(R"({}: expected a list, as in ["a", "b"])", key));
  for (const toml::node& item : *node->as_array()) {
    UseValue(key, item, use);
  }
}

void TableReader::Refuse(std::string_view key, std::string_view cause) const {
  const toml::node* node = table_->get(key);
  RefuseAt(node != nullptr ? node->source() : place_, cause);
}

void TableReader::UseValue(std::string_view key, const toml::node& node, const Use& use) const {
  try {
    if (node.is_string()) {
      use(node.ref<std::string>());
    } else if (node.is_integer()) {
      use(std::to_string(node.ref<int64_t>()));
    } else if (node.is_boolean()) {
      use(node.ref<bool>() ? "true" : "false");
    } else {
      Fail(Fault::kInvalid, "expected a whole number, or text in quotes");
    }
  } catch (const Error& error) {
    RefuseAt(node.source(), fmt::format("{}: {}", key, error.what()));
  }
}

}  // namespace harbor
