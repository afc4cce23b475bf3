#include "testbed/simulator/simulated_process.hpp"

#include <utility>

namespace rankcast::testbed {

void SimulatedProcess::launch_process() {
  is_launched_ = true;
  if (!is_crashed_) start_node();
}

void SimulatedProcess::crash_process() {
  is_crashed_ = true;
  is_paused_ = false;
  context_->network.stop_node(get_host_id());
  destroy_node();
}

void SimulatedProcess::restart_process() {
  if (std::exchange(is_crashed_, false) && is_launched_) start_node();
}

void SimulatedProcess::pause_process() {
  is_paused_ = !is_crashed_;
  context_->network.pause_node(get_host_id());
}

void SimulatedProcess::resume_process() {
  is_paused_ = false;
  context_->network.resume_node(get_host_id());
}

void SimulatedProcess::start_node() {
  ++start_count_;
  if (context_->options.configure_disk && get_disk() != nullptr)
    context_->options.configure_disk(host_index_, *get_disk());
  if (Node* node = create_node()) context_->network.start_node(get_host_id(), *node);
  if (is_paused_) context_->network.pause_node(get_host_id());
}

Node* SimulatedProcess::add_tcp_model(Node& node) {
  const bool lacks_payload = context_->network_options.payload_mode == PayloadMode::kOmitted;
  tcp_model_node_ = std::make_unique<TcpModelNode>(node, start_count_, lacks_payload ? kSliceBytes : 0);
  return tcp_model_node_.get();
}

FaceTableOptions make_simulated_face_options(const SimulationContext& context, Role role, HostId host,
                                             size_t start_count) {
  SecureRandom random(
      context.derive_seed(fmt::format("host {} start {}", static_cast<uint32_t>(host), start_count)));
  FaceTableOptions options;
  options.role = role;
  options.node_id = NodeId{random.generate_integer()};
  options.identity = make_simulated_identity(context.network_key, role);
  options.random_seed = random.generate_digest();
  options.hooks.payload_mode = context.network_options.payload_mode;
  return options;
}

}  // namespace rankcast::testbed
