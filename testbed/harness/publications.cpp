#include "testbed/harness/publications.hpp"

#include <nlohmann/json.hpp>

#include "io/posix_file_system.hpp"
#include "io/system.hpp"
#include "store/store_paths.hpp"
#include "testbed/harness/harness.hpp"
#include "testbed/workload/object_files.hpp"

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
      write_source(index);
      waiting_objects_.emplace(content.timed_publish ? content.timed_publish->start_time : kSetupTime, index);
    }
  }
}

std::vector<size_t> Publications::poll_publishes(Duration time) {
  std::vector<size_t> published_contents;
  running_publishes_.remove_if([&](Publish& publish) {
    const std::optional<PublishRecord> result = poll_result(publish, time);
    if (!result) return false;
    std::filesystem::remove_all(get_source_path(publish.object_index));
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
  requests.reserve(content.count);
  for (size_t index = 0; index < content.count; ++index)
    requests.push_back(make_import_request(content.first_object_index + index));
  const RunKeys& keys = context_->get_keys();
  const std::vector<Manifest> manifests = require_success(
      import_contents(requests, targets, content.is_trusted ? keys.trusted_key : keys.untrusted_key));
  for (size_t index = 0; index < manifests.size(); ++index)
    content_ids_[content.first_object_index + index] = manifests[index].content_id;
}

ImportRequest Publications::make_import_request(size_t object_index) {
  const ContentObject& object = scenario_->objects[object_index];
  if (!object.is_tree) {
    const auto read_content = [this, &object](uint64_t offset, MutableByteSpan destination) {
      context_->wait_for_signal(0s);
      generate_object_bytes(object, offset, destination);
    };
    return {.name = object.name, .size_bytes = object.size_bytes, .read_content = read_content};
  }
  write_source(object_index);
  PosixFileSystem file_system;
  const std::filesystem::path packed_path = context_->get_path("packed-tree");
  const auto file = require_success(file_system.open_file(packed_path, OpenMode::kReadWriteOrCreate));
  std::filesystem::remove(packed_path);
  const uint64_t size_bytes = require_success(
      pack_directory(file_system, get_source_path(object_index), *file, count_available_cores()));
  std::filesystem::remove_all(get_source_path(object_index));
  const auto read_content = [this, file](uint64_t offset, MutableByteSpan destination) {
    context_->wait_for_signal(0s);
    require_success(file->read_at(offset, destination));
  };
  return {.name = object.name,
          .size_bytes = size_bytes,
          .read_content = read_content,
          .format = ContentFormat::kTree};
}

void Publications::write_source(size_t object_index) {
  PosixFileSystem file_system;
  require_success(write_object(file_system, get_source_path(object_index), scenario_->objects[object_index],
                               [this] { context_->wait_for_signal(0s); }));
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
