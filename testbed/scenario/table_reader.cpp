#include "testbed/scenario/table_reader.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <cmath>
#include <numeric>

namespace rankcast::testbed {
namespace {

constexpr Interval kSecondsLimits{0, 1e6};

}  // namespace

double Interval::sample_log_uniform(Random& random) const {
  // A constant also consumes a sample, so that changing one key does not resample the others.
  return random.sample_log_uniform(low, high);
}

std::vector<std::string> TableReader::list_keys() const {
  std::vector<std::string> keys;
  for (const auto& [key, node] : *table_) keys.emplace_back(key.str());
  return keys;
}

double TableReader::get_number(std::string_view key, Interval limits, std::optional<double> default_value) {
  return default_value && !has_key(key) ? *default_value : convert_number(key, get_node(key), limits);
}

uint64_t TableReader::get_integer(std::string_view key, Interval limits,
                                  std::optional<uint64_t> default_value) {
  return default_value && !has_key(key) ? *default_value : convert_integer(key, get_node(key), limits);
}

uint64_t TableReader::get_seed(std::string_view key, uint64_t default_value) {
  if (!has_key(key)) return default_value;
  const std::optional<int64_t> value = get_node(key).value_exact<int64_t>();
  if (!value) throw_error(key, "must be an integer");
  return static_cast<uint64_t>(*value);
}

Duration TableReader::get_seconds(std::string_view key, std::optional<Duration> default_value) {
  if (default_value && !has_key(key)) return *default_value;
  return Duration(std::llround(1e9 * get_number(key, kSecondsLimits)));
}

bool TableReader::get_flag(std::string_view key) {
  if (!has_key(key)) return false;
  const std::optional<bool> value = get_node(key).value_exact<bool>();
  if (!value) throw_error(key, "must be true or false");
  return *value;
}

std::string TableReader::get_string(std::string_view key, const std::optional<std::string>& default_value) {
  if (default_value && !has_key(key)) return *default_value;
  const auto* value = get_node(key).as_string();
  if (value == nullptr) throw_error(key, "must be a string");
  return value->get();
}

Interval TableReader::get_interval(std::string_view key, Interval limits,
                                   std::optional<double> default_value) {
  const Interval interval = get_linear_interval(key, limits, default_value);
  if (interval.low == 0 && interval.high > 0)
    throw_error(key, "must be a number, or [low, high] with 0 < low <= high");
  return interval;
}

Interval TableReader::get_linear_interval(std::string_view key, Interval limits,
                                          std::optional<double> default_value) {
  if (!has_key(key) || !get_node(key).is_array()) {
    const double value = get_number(key, limits, default_value);
    return {value, value};
  }
  const std::vector<double> ends = get_numbers(key, limits);
  if (ends.size() != 2 || ends[0] > ends[1])
    throw_error(key, "must be a number, or [low, high] with low <= high");
  return {ends[0], ends[1]};
}

std::vector<double> TableReader::get_numbers(std::string_view key, Interval limits) {
  std::vector<double> values;
  for (const toml::node& node : get_array(key)) values.push_back(convert_number(key, node, limits));
  return values;
}

std::vector<uint64_t> TableReader::get_integers(std::string_view key, Interval limits) {
  std::vector<uint64_t> values;
  for (const toml::node& node : get_array(key)) values.push_back(convert_integer(key, node, limits));
  return values;
}

std::vector<size_t> TableReader::get_choices(std::string_view key,
                                             const std::vector<std::string_view>& choices) {
  std::vector<size_t> indices;
  for (const toml::node& node : get_array(key)) indices.push_back(find_choice(key, node, choices));
  return indices;
}

std::vector<size_t> TableReader::get_indices(std::string_view key, size_t count) {
  std::vector<size_t> indices = get_integers(key, {0, static_cast<double>(count) - 1});
  if (std::set(indices.begin(), indices.end()).size() < indices.size()) throw_error(key, "repeats an index");
  if (indices.empty()) {
    indices.resize(count);
    std::iota(indices.begin(), indices.end(), 0);
  }
  return indices;
}

TableReader TableReader::get_table(std::string_view key) {
  static const toml::table kEmptyTable;
  const toml::table* table = has_key(key) ? get_node(key).as_table() : &kEmptyTable;
  if (table == nullptr) throw_error(key, "must be a table");
  return {*table, get_key_path(key), *warnings_};
}

std::vector<TableReader> TableReader::get_tables(std::string_view key) {
  std::vector<TableReader> readers;
  if (!has_key(key)) return readers;
  const toml::array* array = get_node(key).as_array();
  if (array == nullptr || !(array->empty() || array->is_array_of_tables())) {
    throw_error(key, "must be an array of tables");
  }
  for (const toml::node& node : *array) readers.emplace_back(*node.as_table(), get_key_path(key), *warnings_);
  return readers;
}

void TableReader::reject_unknown_keys(std::initializer_list<std::string_view> known_keys) const {
  for (const std::string& key : list_keys()) {
    if (std::ranges::find(known_keys, key) == known_keys.end()) {
      throw_error(key, fmt::format("is an unknown key\n  valid keys: {}", fmt::join(known_keys, ", ")));
    }
  }
}

void TableReader::warn_about_unread_keys() const {
  for (const std::string& key : list_keys()) {
    if (!read_keys_.contains(key)) {
      add_warning(key, "has no effect with the other keys of its table");
    }
  }
}

void TableReader::throw_error(std::string_view key, std::string_view message) const {
  throw ScenarioError(format_message(key, message));
}

const toml::node& TableReader::get_node(std::string_view key) {
  if (!has_key(key)) throw_error(key, "is required");
  read_keys_.emplace(key);
  return *table_->get(key);
}

const toml::array& TableReader::get_array(std::string_view key) {
  static const toml::array kEmptyArray;
  if (!has_key(key)) return kEmptyArray;
  const toml::array* array = get_node(key).as_array();
  if (array == nullptr || array->empty()) throw_error(key, "must be an array with at least one element");
  return *array;
}

std::string TableReader::get_key_path(std::string_view key) const {
  return fmt::format("{}{}{}", path_, path_.empty() ? "" : ".", key);
}

std::string TableReader::format_message(std::string_view key, std::string_view message) const {
  const toml::node* node = has_key(key) ? table_->get(key) : table_;
  return fmt::format("line {}: \"{}\" {}", node->source().begin.line, get_key_path(key), message);
}

double TableReader::convert_number(std::string_view key, const toml::node& node, Interval limits) const {
  const double value = node.is_number() ? node.value_or(std::nan("")) : std::nan("");
  if (std::isnan(value) || value < limits.low || value > limits.high) {
    throw_error(key, fmt::format("must be a number from {} to {}", limits.low, limits.high));
  }
  return value;
}

uint64_t TableReader::convert_integer(std::string_view key, const toml::node& node, Interval limits) const {
  const double value = convert_number(key, node, limits);
  if (value != std::floor(value)) throw_error(key, fmt::format("must be an integer, not {}", value));
  return static_cast<uint64_t>(value);
}

size_t TableReader::find_choice(std::string_view key, const toml::node& node,
                                const std::vector<std::string_view>& choices) const {
  const auto choice = std::ranges::find(choices, node.value_or(std::string_view()));
  if (choice == choices.end()) {
    throw_error(key, fmt::format("is \"{}\", but must be one of [{}]",
                                 node.value_or(std::string("not a string")), fmt::join(choices, ", ")));
  }
  return choice - choices.begin();
}

}  // namespace rankcast::testbed
