#include "daemon/origin_daemon.hpp"

#include <sys/utsname.h>

#include <nlohmann/json.hpp>

#include "daemon/daemon_runner.hpp"
#include "io/native_address.hpp"
#include "io/system.hpp"
#include "origin/origin_node.hpp"
#include "store/witness.hpp"

namespace rankcast {
namespace {

class OriginService final : public DaemonService {
 public:
  explicit OriginService(std::unique_ptr<OriginNode> origin) : origin_(std::move(origin)) {}

  Node& get_node(size_t /*worker_index*/) override { return *origin_; }
  void shut_down(size_t /*worker_index*/) override { origin_->shut_down(); }
  void set_peers(const std::vector<SocketAddress>& peers, size_t unresolved_count) override {
    origin_->set_peers(peers, unresolved_count);
  }
  void set_trust_store(const TrustStore& trust_store) override { origin_->set_trust_store(trust_store); }
  nlohmann::json get_status() override { return origin_->get_status(); }
  std::vector<ServiceError> list_service_errors() override { return origin_->list_service_errors(); }

  void collect_metrics(size_t /*worker_index*/, MetricList& metrics) override {
    origin_->collect_metrics(metrics);
  }

  void set_identity(size_t /*worker_index*/, const IdentityPointer& identity) override {
    origin_->set_identity(identity);
  }

 private:
  std::unique_ptr<OriginNode> origin_;
};

/// A wildcard address is the same on every origin, so the host name replaces it.
std::string make_label(const SocketAddress& listen_address) {
  utsname system{};
  if (!is_wildcard(listen_address.ip) || ::uname(&system) != 0) return listen_address.to_string();
  return fmt::format("{}:{}", system.nodename, listen_address.port);
}

Result<std::unique_ptr<DaemonService>> create_service(const DaemonContext& context) {
  OriginOptions options = context.config.origin;
  options.faces = context.faces;
  options.trust_store = context.config.trust_store;
  options.witness_directory = kWitnessDirectory;
  options.label = make_label(context.listen_address);
  options.get_unix_time = [](TimePoint /*now*/) { return get_unix_timestamp(); };
  Result<std::unique_ptr<OriginNode>> origin =
      OriginNode::open(std::move(options), context.file_system, context.executor);
  RANKCAST_RETURN_IF_ERROR(origin);
  return std::make_unique<OriginService>(std::move(*origin));
}

}  // namespace

Result<> run_origin_daemon(const DaemonArguments& arguments) {
  return run_daemon(Role::kOrigin, arguments, create_service);
}

}  // namespace rankcast
