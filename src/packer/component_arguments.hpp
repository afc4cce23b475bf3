// Turns the options --product, --component, --adopt and --priority into the statement of a version.
#pragma once

#include "packer/base_version.hpp"

namespace rankcast {

struct ComponentArguments {
  std::string product;
  std::string component;
  std::vector<std::string> adopted_names;
  std::optional<int> priority;

  [[nodiscard]] bool is_stated() const { return !component.empty(); }

  /// An argument that is not given agrees with any statement.
  [[nodiscard]] bool agrees_with_statement(const ComponentStatement& statement) const {
    return !is_stated() || (product == statement.product && component == statement.component &&
                            priority.value_or(statement.priority) == statement.priority);
  }
};

Result<> check_component_arguments(const ComponentArguments& arguments, bool is_directory);

/// For a directory that has `base_name` as a base, and no component.
Error make_missing_component_error(const std::string& base_name);

/// `adopted_versions` are those of `arguments.adopted_names`. The statement inherits from them, and from the
/// `bases` of the same component.
Result<ComponentStatement> make_component_statement(const ComponentArguments& arguments,
                                                    std::span<const VersionDescription> bases,
                                                    std::span<const VersionDescription> adopted_versions);

/// Returns the names of the directories among `bases` that have no statement, and are not adopted.
std::vector<std::string> list_unadopted_bases(const ComponentStatement& statement,
                                              std::span<const VersionDescription> bases);

}  // namespace rankcast
