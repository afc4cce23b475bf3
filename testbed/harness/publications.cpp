#include "testbed/harness/publications.hpp"

#include <nlohmann/json.hpp>

#include "io/posix_file_system.hpp"
#include "io/system.hpp"
#include "store/store_paths.hpp"
#include "testbed/import/store_import.hpp"

namespace rankcast::testbed {
namespace {

constexpr size_t kMaxConcurrentPublishes = 4;

/// One process per object would make the setup of a larger catalog slow.
constexpr size_t kMaxSetupPublishesPerContent = 16;

/// No router joins the origins during the setup, so a publisher needs all of them for a majority. Each
/// origin's
/// --prefix decides whether it stores the content.
std::vector<SocketAddress> list_origin_addresses(const RunContext& context) {
  std::vector<SocketAddress> addresses;
  for (size_t index = 0; index < context.get_scenario().hosts.size(); ++index) {
    if (context.get_scenario().hosts[index].role == HostRole::kOrigin)
      addresses.push_back(context.get_node_address(index));
  }
  return addresses;
}

}  // namespace

Publications::Publications(RunContext& context, const Emulator& emulator)
    : context_(&context),
      emulator_(&emulator),
      scenario_(&context.get_scenario()),
      content_ids_(scenario_->objects.size()),
      success_counts_(scenario_->contents.size()) {}

void Publications::prepare_contents() {
  for (const ContentGroup& content : scenario_->contents) {
    const bool is_publishable = !context_->get_options().shard && content.origin_host_indices.size() >= 2 &&
                                content.count <= kMaxSetupPublishesPerContent;
    if (!content.timed_publish && !is_publishable) {
      import_content(content);
      continue;
    }
    if (!emulator_->is_local_host(content.origin_host_indices.front())) continue;
    for (size_t index = content.first_object_index; index < content.first_object_index + content.count;
         ++index) {
      write_source_file(index);
      waiting_objects_.emplace(content.timed_publish ? content.timed_publish->start_time : kSetupTime, index);
    }
  }
}

std::vector<size_t> Publications::poll_publishes(Duration time) {
  std::vector<size_t> published_contents;
  running_publishes_.remove_if([&](Publish& publish) {
    const std::optional<PublishRecord> result = poll_result(publish, time);
    if (!result) return false;
    std::filesystem::remove(get_source_path(publish.object_index));
    const ContentObject& object = scenario_->objects[publish.object_index];
    const ContentGroup& content = get_content(publish.object_index);
    const bool is_success = result->outcome == Outcome::kSuccess;
    if (content.timed_publish) {
      record_.publishes.push_back(*result);
      if (is_success && ++success_counts_[object.content_index] == content.count)
        published_contents.push_back(object.content_index);
    } else if (!is_success) {
      throw std::runtime_error(
          fmt::format("setup could not publish {}: {}", object.name, result->error_message));
    }
    return true;
  });
  while (running_publishes_.size() < kMaxConcurrentPublishes && !waiting_objects_.empty() &&
         waiting_objects_.begin()->first <= time) {
    start_publish(waiting_objects_.extract(waiting_objects_.begin()).mapped());
  }
  return published_contents;
}

bool Publications::is_finished(Duration time) const {
  return running_publishes_.empty() && (waiting_objects_.empty() || waiting_objects_.begin()->first > time);
}

std::vector<std::filesystem::path> Publications::list_payload_paths(size_t origin_index,
                                                                    size_t content_index) const {
  const ContentGroup& content = scenario_->contents[content_index];
  std::vector<std::filesystem::path> paths;
  for (const auto& content_id : std::span(content_ids_).subspan(content.first_object_index, content.count)) {
    if (content_id)
      paths.push_back(get_payload_path(context_->get_host_directory(origin_index), *content_id));
  }
  return paths;
}

const ContentGroup& Publications::get_content(size_t object_index) const {
  return scenario_->contents[scenario_->objects[object_index].content_index];
}

std::filesystem::path Publications::get_source_path(size_t object_index) const {
  return context_->get_path(fmt::format("source-{}", object_index));
}

void Publications::import_content(const ContentGroup& content) {
  PosixFileSystem file_system;
  std::vector<ImportTarget> targets;
  for (const size_t origin_index : content.origin_host_indices) {
    if (emulator_->is_local_host(origin_index))
      targets.push_back({&file_system, context_->get_host_directory(origin_index), generate_random_seed()});
  }
  if (targets.empty()) return;
  std::vector<ImportRequest> requests;
  for (const ContentObject& object :
       std::span(scenario_->objects).subspan(content.first_object_index, content.count)) {
    const auto read_content = [&](uint64_t offset, MutableByteSpan destination) {
      context_->wait_for_signal(0s);
      generate_object_bytes(object, offset, destination);
    };
    requests.push_back({.name = object.name, .size_bytes = object.size_bytes, .read_content = read_content});
  }
  const RunKeys& keys = context_->get_keys();
  const std::vector<Manifest> manifests = require_success(
      import_contents(requests, targets, content.is_trusted ? keys.trusted_key : keys.untrusted_key));
  for (size_t index = 0; index < manifests.size(); ++index)
    content_ids_[content.first_object_index + index] = manifests[index].content_id;
}

void Publications::write_source_file(size_t object_index) {
  const ContentObject& object = scenario_->objects[object_index];
  const auto file = require_success(
      PosixFileSystem().open_file(get_source_path(object_index), OpenMode::kReadWriteOrCreate));
  Bytes buffer(kGenerationBytes);
  for (uint64_t offset = 0; offset < object.size_bytes; offset += kGenerationBytes) {
    context_->wait_for_signal(0s);
    buffer.resize(std::min(kGenerationBytes, object.size_bytes - offset));
    generate_object_bytes(object, offset, buffer);
    require_success(file->write_at(offset, buffer));
  }
}

void Publications::start_publish(size_t object_index) {
  const ContentGroup& content = get_content(object_index);
  Command command = context_->make_command("publish", fmt::format("publisher.{}", object_index));
  command.arguments.insert(command.arguments.end(),
                           {get_source_path(object_index), scenario_->objects[object_index].name, "--json"});
  command.add_option("--key", context_->get_path(content.is_trusted ? "trusted.key" : "untrusted.key"));
  command.add_option("--network-key", context_->get_path("network.key"));
  command.add_option("--timeout",
                     std::to_string(to_seconds(content.timed_publish ? content.timed_publish->timeout
                                                                     : scenario_->run.setup_timeout)));
  for (const SocketAddress& address : content.timed_publish ? emulator_->get_publisher_addresses(object_index)
                                                            : list_origin_addresses(*context_))
    command.add_option("--origin", address.to_string());
  running_publishes_.emplace_back(object_index, std::move(command)).process.start_process();
}

std::optional<PublishRecord> Publications::poll_result(Publish& publish, Duration time) {
  const std::optional<int> exit_code = publish.process.poll_exit_code();
  if (!exit_code) return std::nullopt;
  PublishRecord result{
      .object_index = publish.object_index, .outcome = Outcome::kSuccess, .end_s = to_seconds(time)};
  if (*exit_code == 0) {
    const std::string content_id = publish.process.read_json_output().at("content_id");
    content_ids_[publish.object_index] = parse_content_id(content_id).value();
    return result;
  }
  result.outcome =
      *exit_code == static_cast<int>(ErrorCode::kUnavailable) ? Outcome::kUnavailable : Outcome::kError;
  result.error_message = fmt::format("the publisher {}", publish.process.describe_exit(*exit_code));
  if (*exit_code < 0) record_.unscheduled_exits.push_back(result.error_message);
  return result;
}

}  // namespace rankcast::testbed
