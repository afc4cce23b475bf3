#include "apps/rankcast/survey_support.hpp"

#include <spdlog/spdlog.h>

#include <sstream>

#include "content/name.hpp"
#include "io/event_loop.hpp"
#include "io/posix_file_system.hpp"
#include "runtime/address_resolution.hpp"

namespace rankcast {
namespace {

/// Returns the label that NodeDescription::get_label() has for the node. An address that does not resolve
/// keeps its text, and so counts as a router that has not answered.
Result<std::string> parse_inventory_entry(std::string_view text) {
  if (text.find(':') == std::string_view::npos) return parse_node_name(text);
  const Result<SocketAddress> address = resolve_address(text);
  if (address || address.error().code != ErrorCode::kUnavailable)
    return address.map(&SocketAddress::to_string);
  spdlog::warn("--inventory: {}", address.error().message);
  return std::string(text);
}

std::vector<std::string> load_inventory(const std::string& path) {
  const Result<std::string> text = read_text_file(path);
  if (!text) throw CommandError({ErrorCode::kInvalidArgument, "--inventory: " + text.error().message});
  std::vector<std::string> labels;
  std::istringstream lines(*text);
  size_t line_number = 0;
  for (std::string line; ++line_number, std::getline(lines, line);) {
    const std::string_view entry = trim_text(std::string_view(line).substr(0, line.find('#')));
    if (entry.empty()) continue;
    const Result<std::string> label = parse_inventory_entry(entry);
    if (!label)
      throw CommandError(
          {label.error().code, fmt::format("{}:{}: {}", path, line_number, label.error().message)});
    labels.push_back(*label);
  }
  if (labels.empty())
    throw CommandError({ErrorCode::kInvalidArgument, fmt::format("--inventory: {} names no router", path)});
  return labels;
}

}  // namespace

CLI::Option* add_inventory_option(CLI::App& command, std::string& path) {
  return command
      .add_option("--inventory", path,
                  "The routers that must answer, one name or address per line (default: those that their "
                  "neighbors know)")
      ->type_name("FILE")
      ->check([](const std::string& text) { return text.empty() ? "the path is empty" : ""; });
}

void run_surveys(SurveyOptions options, const std::string& inventory_path,
                 const SurveyNode::ResultHandler& handle_result) {
  const std::vector<std::string> inventory =
      inventory_path.empty() ? std::vector<std::string>() : load_inventory(inventory_path);
  const bool ignores_unlisted_routers = !inventory.empty() && options.starts_prefetch;
  SurveyNode node(std::move(options), [&](TimePoint now, SurveyResult result) {
    if (!inventory.empty()) apply_inventory(inventory, result);
    if (ignores_unlisted_routers) remove_unlisted_routers(inventory, result);
    return handle_result(now, std::move(result));
  });
  EventLoop loop;
  loop.add_socket(get_or_throw(UdpSocket::open({})));
  loop.run_node(node, [&] { return node.get_result().has_value(); });
  get_or_throw(*node.get_result());
}

}  // namespace rankcast
