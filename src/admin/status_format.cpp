#include "admin/status_format.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>
#include <set>

#include "cli/output.hpp"
#include "config/units.hpp"

namespace rankcast {
namespace {

using nlohmann::json;

constexpr size_t kMaxTableRowCount = 50;

std::string format_key(std::string key) {
  for (const std::string_view suffix : {"_bytes", "_s"}) {
    if (key.ends_with(suffix)) key.resize(key.size() - suffix.size());
  }
  std::ranges::replace(key, '_', ' ');
  return key;
}

std::string format_value(std::string_view key, const json& value) {
  if (value.empty()) return "-";
  if (value.is_string()) return value.get<std::string>();
  if (value.is_boolean()) return value.get<bool>() ? "yes" : "no";
  if (value.is_number_unsigned() && (key.ends_with("_bytes") || key.starts_with("bytes_"))) {
    return format_size(value.get<uint64_t>());
  }
  if (value.is_number() && key.ends_with("_s")) return format_duration(from_seconds(value.get<double>()));
  if (value.is_number_float()) return fmt::format("{:.4g}", value.get<double>());
  if (!value.is_array()) return format_json(value);
  std::vector<std::string> elements;
  for (const json& element : value) elements.push_back(format_value(key, element));
  return fmt::to_string(fmt::join(elements, ", "));
}

bool is_table(const json& value) {
  return value.is_array() && !value.empty() && std::ranges::all_of(value, &json::is_object);
}

std::string format_records(const json& records, const std::string& indentation) {
  const size_t shown_count = std::min(records.size(), kMaxTableRowCount);
  std::set<std::string> keys;
  for (const json& record : records) {
    for (const auto& item : record.items()) keys.insert(item.key());
  }
  std::vector<std::vector<std::string>> rows(shown_count + 1);
  for (const std::string& key : keys) {
    rows[0].push_back(format_key(key));
    for (size_t index = 0; index < shown_count; ++index) {
      rows[index + 1].push_back(format_value(key, records[index].value(key, json())));
    }
  }
  std::string text = format_table(rows, indentation);
  if (records.size() > shown_count) {
    text += fmt::format("\n{}and {} more; --json shows all", indentation, records.size() - shown_count);
  }
  return text;
}

std::string format_object(const json& object, const std::string& indentation) {
  std::vector<std::vector<std::string>> scalar_rows;
  std::vector<std::string> sections;
  for (const auto& [key, value] : object.items()) {
    if (is_table(value) || (value.is_object() && !value.empty())) {
      const auto format_body = value.is_object() ? format_object : format_records;
      sections.push_back(format_table({{format_key(key)}}, indentation) + "\n" +
                         format_body(value, indentation + "  "));
    } else {
      scalar_rows.push_back({format_key(key), format_value(key, value)});
    }
  }
  if (!scalar_rows.empty()) sections.insert(sections.begin(), format_table(scalar_rows, indentation));
  return fmt::to_string(fmt::join(sections, indentation.empty() ? "\n\n" : "\n"));
}

}  // namespace

std::string format_status(const json& status) { return format_object(status, ""); }

}  // namespace rankcast
