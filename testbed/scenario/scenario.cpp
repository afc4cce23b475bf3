#include "testbed/scenario/scenario.hpp"

#include <spdlog/spdlog.h>

#include "io/posix_file_system.hpp"
#include "testbed/scenario/sections.hpp"

namespace rankcast::testbed {
namespace {

constexpr size_t kMaxNameBytes = 64;
constexpr size_t kMaxFileBytes = size_t{4} << 20;

RunSettings read_run_settings(TableReader table) {
  table.reject_unknown_keys({"environment", "cores", "memory_gib", "setup_timeout_s", "timeout_s",
                             "unavailable_timeout_s", "baseline", "service"});
  const RunSettings defaults;
  return {.environment =
              table.get_choice<Environment>("environment", {"single_host", "cluster"}, defaults.environment),
          .cores = table.get_integer("cores", {1, 1e6}, defaults.cores),
          .memory_gib = table.get_number("memory_gib", {0.001, 1e7}, defaults.memory_gib),
          .setup_timeout = table.get_seconds("setup_timeout_s", defaults.setup_timeout),
          .timeout = table.get_seconds("timeout_s", defaults.timeout),
          .unavailable_timeout = table.get_seconds("unavailable_timeout_s", defaults.unavailable_timeout),
          .baseline = table.get_choice<Baseline>("baseline",
                                                 {"none", "full_rank_only", "unmixed_forwarding",
                                                  "counter_rule", "uncoded_multipath", "per_request_timers"},
                                                 defaults.baseline),
          .service =
              table.get_choice<RouterService>("service", {"default", "ordered", "equal"}, defaults.service)};
}

void expand_tables(TableReader& root, std::string_view key, ExpansionState& state,
                   void (*expand_table)(TableReader&, ExpansionState&)) {
  SecureRandom seeds(compute_sha256(as_byte_span(fmt::format("{} {}", key, state.scenario.seed))));
  for (TableReader& table : root.get_tables(key)) {
    state.random = Random(seeds.generate_integer());
    expand_table(table, state);
    table.warn_about_unread_keys();
  }
}

Scenario expand_document(const toml::table& document, std::optional<uint64_t> seed) {
  ExpansionState state;
  Scenario& scenario = state.scenario;
  TableReader root(document, "", scenario.warnings);
  if (root.get_integer("schema_version", {0, 1e6}) != 1) root.throw_error("schema_version", "must be 1");
  root.reject_unknown_keys({"schema_version", "name", "description", "seed", "run", "link_classes",
                            "node_groups", "region_rtts", "links", "content", "client_groups", "faults",
                            "criteria"});
  scenario.name = root.get_string("name", "scenario");
  scenario.description = root.get_string("description", "");
  scenario.seed = seed.value_or(root.get_seed("seed", 1));
  scenario.run = read_run_settings(root.get_table("run"));
  TableReader link_classes = root.get_table("link_classes");
  scenario.link_class_names = link_classes.list_keys();
  for (const std::string& name : scenario.link_class_names) {
    state.link_classes.push_back(read_link_class(link_classes.get_table(name)));
  }

  expand_tables(root, "node_groups", state, expand_node_group);
  if (scenario.groups.empty()) root.throw_error("node_groups", "is required");
  assign_regions(state);
  expand_tables(root, "region_rtts", state, expand_region_rtts);
  expand_tables(root, "links", state, expand_links);
  expand_tables(root, "content", state, expand_content);
  expand_tables(root, "client_groups", state, expand_client_group);
  for (size_t link_index = 0; link_index < scenario.links.size(); ++link_index) {
    ScenarioLink& link = scenario.links[link_index];
    scenario.hosts[link.upstream_host_index].link_indices.push_back(link_index);
    for (const size_t shared_index : link.list_shared_links())
      link.parameters.is_udp_blocked |= scenario.shared_links[shared_index].parameters.is_udp_blocked;
  }
  add_implicit_links(scenario);
  expand_tables(root, "faults", state, expand_fault);
  expand_tables(root, "criteria", state, expand_criterion);
  return std::move(scenario);
}

}  // namespace

std::string escape_name(std::string_view name) {
  std::string escaped;
  for (const char character : name) {
    const bool is_safe = std::isalnum(character, std::locale::classic()) || character == '_' ||
                         (!escaped.empty() && (character == '-' || character == '.'));
    escaped += is_safe ? std::string(1, character) : fmt::format("%{:02X}", static_cast<uint8_t>(character));
  }
  return escaped;
}

std::vector<size_t> ScenarioLink::list_shared_links() const {
  std::vector<size_t> indices;
  if (egress_link_index) indices.push_back(*egress_link_index);
  if (shared_link_index) indices.push_back(*shared_link_index);
  return indices;
}

std::string Scenario::get_host_name(size_t host_index) const {
  const HostGroup& group = groups[hosts[host_index].group_index];
  return fmt::format("{}-{}", escape_name(group.name), host_index - group.first_host_index);
}

size_t Scenario::count_hosts(HostRole role) const {
  size_t count = 0;
  for (const HostGroup& group : groups) count += group.role == role ? group.count : 0;
  return count;
}

std::set<size_t> Scenario::list_warm_routers() const {
  std::set<size_t> host_indices;
  for (const ContentGroup& content : contents)
    host_indices.insert(content.warm_host_indices.begin(), content.warm_host_indices.end());
  return host_indices;
}

std::string read_unique_name(TableReader& table, const std::vector<std::string_view>& existing_names) {
  std::string name = table.get_string("name");
  if (name.empty() || name.size() > kMaxNameBytes) {
    table.throw_error("name", fmt::format("must have from 1 to {} bytes", kMaxNameBytes));
  }
  if (std::ranges::count(existing_names, name) > 0)
    table.throw_error("name", fmt::format("repeats \"{}\"", name));
  return name;
}

Result<Scenario> parse_scenario(std::string_view text, std::string_view source_name,
                                std::optional<uint64_t> seed) {
  try {
    return expand_document(toml::parse(text), seed);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}: line {}: {}", source_name, error.source().begin.line,
                      error.description());
  } catch (const ScenarioError& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}: {}", source_name, error.what());
  }
}

Result<Scenario> load_scenario(const std::filesystem::path& path, std::optional<uint64_t> seed) {
  const Result<std::string> text = read_text_file(path, kMaxFileBytes);
  if (!text) return make_error(ErrorCode::kInvalidArgument, "{}", text.error().message);
  Result<Scenario> scenario = parse_scenario(*text, path.string(), seed);
  RANKCAST_RETURN_IF_ERROR(scenario);
  log_warnings(*scenario, path.string());
  return scenario;
}

void log_warnings(const Scenario& scenario, std::string_view source_name) {
  for (const std::string& warning : scenario.warnings) spdlog::warn("{}: {}", source_name, warning);
}

}  // namespace rankcast::testbed
