#include "daemon/router_daemon.hpp"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <nlohmann/json.hpp>

#include "cli/units.hpp"
#include "daemon/daemon_runner.hpp"
#include "forwarder/router.hpp"

namespace rankcast {
namespace {

class RouterService final : public DaemonService {
 public:
  explicit RouterService(std::unique_ptr<Router> router) : router_(std::move(router)) {}

  Node& get_node(size_t worker_index) override { return router_->get_worker(worker_index); }
  void shut_down(size_t worker_index) override { router_->get_worker(worker_index).shut_down(); }
  void set_peers(const std::vector<SocketAddress>& peers) override { router_->set_peers(peers); }
  void set_trust_store(const TrustStore& trust_store) override { router_->set_trust_store(trust_store); }
  nlohmann::json get_status() override { return router_->get_status(); }

  void collect_metrics(size_t worker_index, MetricList& metrics) override {
    router_->get_worker(worker_index).collect_metrics(metrics);
  }

  void set_network_key(size_t worker_index, const NetworkKey& network_key) override {
    router_->get_worker(worker_index).set_network_key(network_key);
  }

 private:
  std::unique_ptr<Router> router_;
};

void check_cache_size(uint64_t cache_size_bytes) {
  const auto memory_bytes = static_cast<uint64_t>(::sysconf(_SC_PHYS_PAGES) * ::sysconf(_SC_PAGESIZE));
  if (cache_size_bytes < memory_bytes) return;
  spdlog::warn(
      "--cache-size ({}) exceeds this machine's memory ({}); the router can be killed as its cache fills",
      format_size(cache_size_bytes), format_size(memory_bytes));
}

RouterOptions make_router_options(const DaemonContext& context) {
  RouterOptions options = context.config.router;
  options.faces = context.faces;
  options.wake_worker = context.wake_worker;
  if (options.disk_cache) {
    options.disk_cache->file_system = &context.file_system;
    options.disk_cache->executor = &context.executor;
  }
  return options;
}

}  // namespace

Result<> run_router_daemon(const DaemonArguments& arguments,
                           const std::function<void(RouterOptions&)>& modify_options) {
  const auto create_service = [&](const DaemonContext& context) -> Result<std::unique_ptr<DaemonService>> {
    RouterOptions options = make_router_options(context);
    if (modify_options) modify_options(options);
    check_cache_size(options.cache_size_bytes);
    Result<std::unique_ptr<Router>> router = Router::create(options, context.config.trust_store);
    RANKCAST_RETURN_IF_ERROR(router);
    return std::make_unique<RouterService>(std::move(*router));
  };
  return run_daemon(Role::kRouter, arguments, create_service);
}

}  // namespace rankcast
