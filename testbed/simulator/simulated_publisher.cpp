#include "testbed/simulator/simulated_publisher.hpp"

#include "testbed/simulator/origin_disks.hpp"

namespace rankcast::testbed {

SimulatedPublisher::SimulatedPublisher(SimulationContext& context, size_t object_index)
    : context_(&context), host_(context.network.add_host()), record_{.object_index = object_index} {
  const Scenario& scenario = *context.scenario;
  LinkParameters unimpaired_link = make_symmetric_link(10'000, 2ms);
  unimpaired_link.uplink.buffer = 1s;
  for (const size_t origin_index :
       scenario.contents[scenario.objects[object_index].content_index].origin_host_indices) {
    links_[origin_index] = context.network.add_link(host_, to_host_id(origin_index), unimpaired_link);
  }
}

void SimulatedPublisher::start_publish() {
  const ContentObject& object = context_->scenario->objects[record_.object_index];
  const ContentGroup& content = context_->scenario->contents[object.content_index];
  PublisherOptions options;
  options.faces = make_simulated_face_options(*context_, Role::kPublisher, host_, 1);
  for (const auto& [origin_index, link] : links_) {
    options.origins.push_back(
        {context_->network.get_uplink_path(link).remote, context_->scenario->get_host_name(origin_index)});
  }
  options.source_path = "/source";
  options.name = object.name;
  options.private_key = context_->get_signing_key(content.is_trusted);
  options.timeout = content.timed_publish->timeout;

  const ImportRequest request = make_import_request(*context_, record_.object_index);
  options.format = request.format;
  disk_ = std::make_unique<SimulatedFileSystem>();
  if (options.faces.hooks.payload_mode == PayloadMode::kIncluded) {
    RANKCAST_ASSERT(disk_->write_file(options.source_path, read_stored_bytes(request)));
  } else {
    options.precomputed_manifest = make_omitted_payload_manifest(
        object.name, options.timestamp, request.size_bytes, options.private_key, request.format);
  }
  node_ = std::make_unique<PublisherNode>(std::move(options), *disk_, context_->network.get_executor(host_));
  context_->network.start_node(host_, *this);
}

void SimulatedPublisher::apply_partition(const Fault& fault, bool is_active) {
  for (const auto& [origin_index, link] : links_) {
    if (std::ranges::count(fault.host_indices, origin_index) == 0) continue;
    if (fault.blocks_outbound)
      context_->network.get_link_model(link, Direction::kDownlink).update_blocks(is_active);
    if (fault.blocks_inbound)
      context_->network.get_link_model(link, Direction::kUplink).update_blocks(is_active);
  }
}

void SimulatedPublisher::handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) {
  node_->handle_datagram(now, path, datagram);
}

TimePoint SimulatedPublisher::poll(TimePoint now, DatagramSink& sink) {
  const TimePoint deadline = node_->poll(now, sink);
  if (!node_->get_result()) return deadline;
  const Result<Manifest>& result = *node_->get_result();
  record_.outcome = result ? Outcome::kSuccess : classify_error(result.error().code);
  if (!result) record_.error_message = result.error().message;
  record_.end_s = context_->get_time_s(now);
  node_.reset();
  disk_.reset();
  context_->network.exit_node(host_);
  return kNoDeadline;
}

}  // namespace rankcast::testbed
