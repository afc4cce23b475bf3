// Typed access to one TOML table. Every failure throws ScenarioError, which parse_scenario() catches.
#pragma once

#include <toml++/toml.h>

#include <set>
#include <span>
#include <stdexcept>

#include "base/random.hpp"
#include "base/result.hpp"
#include "base/time.hpp"

namespace rankcast::testbed {

/// The message has the form "line N: TEXT".
struct ScenarioError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// Both ends are inclusive.
struct Interval {
  double low = 0;
  double high = 0;

  double sample_log_uniform(Random& random) const;
  double sample_uniform(Random& random) const { return low + ((high - low) * random.sample_uniform()); }
};

/// A getter without `default_value` requires its key.
class TableReader {
 public:
  /// `path` is the dotted name of the table, or empty at the top level.
  TableReader(const toml::table& table, std::string path, std::vector<std::string>& warnings)
      : table_(&table), path_(std::move(path)), warnings_(&warnings) {}

  [[nodiscard]] bool has_key(std::string_view key) const { return table_->contains(key); }
  [[nodiscard]] std::vector<std::string> list_keys() const;

  double get_number(std::string_view key, Interval limits, std::optional<double> default_value = {});
  uint64_t get_integer(std::string_view key, Interval limits, std::optional<uint64_t> default_value = {});
  uint64_t get_seed(std::string_view key, uint64_t default_value);
  Duration get_seconds(std::string_view key, std::optional<Duration> default_value = {});
  bool get_flag(std::string_view key);
  std::string get_string(std::string_view key, const std::optional<std::string>& default_value = {});

  /// Accepts a number, or [low, high] with a positive `low`.
  Interval get_interval(std::string_view key, Interval limits, std::optional<double> default_value = {});

  /// The same for a value that is not sampled log-uniformly, so that `low` may be zero or negative.
  Interval get_linear_interval(std::string_view key, Interval limits,
                               std::optional<double> default_value = {});

  /// Returns the index of the value in `choices`, as an `Index`.
  template <class Index, class Choices = std::initializer_list<std::string_view>>
  Index get_choice(std::string_view key, const Choices& choices, std::optional<Index> default_value = {}) {
    if (default_value && !has_key(key)) return *default_value;
    return static_cast<Index>(find_choice(key, get_node(key), {choices.begin(), choices.end()}));
  }

  // An absent array reads as empty. A present one must have elements.
  std::vector<double> get_numbers(std::string_view key, Interval limits);
  std::vector<uint64_t> get_integers(std::string_view key, Interval limits);
  std::vector<size_t> get_choices(std::string_view key, const std::vector<std::string_view>& choices);

  /// Returns distinct indices below `count`. The default is all of them.
  std::vector<size_t> get_indices(std::string_view key, size_t count);

  /// An absent table reads as empty.
  TableReader get_table(std::string_view key);
  std::vector<TableReader> get_tables(std::string_view key);

  /// Call it before the getters, so that a misspelled key is reported instead of the missing one.
  void reject_unknown_keys(std::initializer_list<std::string_view> known_keys) const;

  /// Call it after the getters. It adds a warning for each key that has not been read.
  void warn_about_unread_keys() const;

  void add_warning(std::string_view key, std::string_view message) const {
    warnings_->push_back(format_message(key, message));
  }
  [[noreturn]] void throw_error(std::string_view key, std::string_view message) const;

 private:
  const toml::node& get_node(std::string_view key);
  const toml::array& get_array(std::string_view key);
  [[nodiscard]] std::string get_key_path(std::string_view key) const;
  [[nodiscard]] std::string format_message(std::string_view key, std::string_view message) const;
  [[nodiscard]] double convert_number(std::string_view key, const toml::node& node, Interval limits) const;
  [[nodiscard]] uint64_t convert_integer(std::string_view key, const toml::node& node, Interval limits) const;
  [[nodiscard]] size_t find_choice(std::string_view key, const toml::node& node,
                                   const std::vector<std::string_view>& choices) const;

  const toml::table* table_;
  std::string path_;
  std::vector<std::string>* warnings_;
  std::set<std::string, std::less<>> read_keys_;
};

}  // namespace rankcast::testbed
