#include "packer/component_arguments.hpp"

namespace rankcast {
namespace {

Result<> check_component_label(std::string_view option_name, const std::string& label) {
  if (is_valid_component_label(label)) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is \"{}\", but must have 1 to {} lower-case letters, digits, periods, hyphens or "
                    "underscores",
                    option_name, label, kMaxComponentLabelBytes);
}

void append_new_hashes(std::vector<ShortHash>& hashes, std::span<const ShortHash> new_hashes) {
  for (const ShortHash& hash : new_hashes) {
    if (std::ranges::count(hashes, hash) == 0) hashes.push_back(hash);
  }
}

bool is_version_of_component(const VersionDescription& version, const ComponentStatement& statement) {
  return version.statement ? version.statement->has_same_component(statement)
                           : std::ranges::count(statement.adopted_tables, version.table_hash) > 0;
}

}  // namespace

Result<> check_component_arguments(const ComponentArguments& arguments, bool is_directory) {
  if (arguments.product.empty() && !arguments.is_stated() && arguments.adopted_names.empty() &&
      !arguments.priority)
    return {};
  if (!is_directory) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--product, --component, --adopt and --priority apply only to a directory");
  }
  if (arguments.product.empty() || !arguments.is_stated())
    return make_error(ErrorCode::kInvalidArgument, "a statement needs both --product and --component");
  RANKCAST_RETURN_IF_ERROR(check_component_label("--product", arguments.product));
  RANKCAST_RETURN_IF_ERROR(check_component_label("--component", arguments.component));
  const int priority = arguments.priority.value_or(0);
  if (priority >= -kMaxComponentPriority && priority <= kMaxComponentPriority) return {};
  return make_error(ErrorCode::kInvalidArgument, "--priority is {0}, but must be from -{1} to {1}", priority,
                    kMaxComponentPriority);
}

Error make_missing_component_error(const std::string& base_name) {
  return {
      ErrorCode::kInvalidArgument,
      fmt::format("a directory with --base needs --product and --component, which decide what it replaces\n"
                  "  a later version of {0}: give the labels of that version or, if it has none, new labels "
                  "and --adopt {0}\n"
                  "  an expansion or pack that is installed beside it: give another --component",
                  base_name)};
}

Result<ComponentStatement> make_component_statement(const ComponentArguments& arguments,
                                                    std::span<const VersionDescription> bases,
                                                    std::span<const VersionDescription> adopted_versions) {
  ComponentStatement statement{arguments.product, arguments.component};
  for (const VersionDescription& version : adopted_versions) {
    if (!version.is_directory)
      return make_error(ErrorCode::kInvalidArgument, "--adopt {} is not a directory", version.name);
    if (version.statement && !version.statement->has_same_component(statement)) {
      return make_error(ErrorCode::kInvalidArgument, "--adopt {} is a version of {}, not of {}", version.name,
                        version.statement->get_name(), statement.get_name());
    }
    if (!version.statement) append_new_hashes(statement.adopted_tables, {&version.table_hash, 1});
  }
  std::vector<VersionDescription> versions(bases.begin(), bases.end());
  versions.insert(versions.end(), adopted_versions.begin(), adopted_versions.end());
  std::optional<int> priority = arguments.priority;
  std::vector<ShortHash> indirect_predecessors;
  for (const VersionDescription& version : versions) {
    if (!version.statement || !is_version_of_component(version, statement)) continue;
    priority = priority.value_or(version.statement->priority);
    append_new_hashes(statement.adopted_tables, version.statement->adopted_tables);
    append_new_hashes(indirect_predecessors, version.statement->predecessors);
  }
  if (statement.adopted_tables.size() > kMaxAdoptedTableCount) {
    return make_error(ErrorCode::kInvalidArgument, "{} would adopt {} versions, but the limit is {}",
                      statement.get_name(), statement.adopted_tables.size(), kMaxAdoptedTableCount);
  }
  for (const VersionDescription& version : versions) {
    if (is_version_of_component(version, statement))
      append_new_hashes(statement.predecessors, {&version.version_hash, 1});
  }
  append_new_hashes(statement.predecessors, indirect_predecessors);
  statement.predecessors.resize(std::min(statement.predecessors.size(), kMaxPredecessorCount));
  statement.priority = priority.value_or(0);
  return statement;
}

std::vector<std::string> list_unadopted_bases(const ComponentStatement& statement,
                                              std::span<const VersionDescription> bases) {
  std::vector<std::string> names;
  for (const VersionDescription& base : bases) {
    if (base.is_directory && !base.statement && !is_version_of_component(base, statement))
      names.push_back(base.name);
  }
  return names;
}

}  // namespace rankcast
