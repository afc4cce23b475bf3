#include "daemon/router_daemon.hpp"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <climits>
#include <cmath>
#include <nlohmann/json.hpp>
#include <thread>

#include "coding/coding_buffer.hpp"
#include "config/units.hpp"
#include "daemon/daemon_runner.hpp"
#include "daemon/memory_limits.hpp"
#include "forwarder/router.hpp"
#include "io/cgroups.hpp"
#include "io/system.hpp"

namespace rankcast {
namespace {

constexpr Duration kMemoryLimitCheckInterval = 1s;

// Worker 0 cannot receive more than this many threads hash. Their queues follow those of the disk cache.
constexpr size_t kMaxHashThreadCount = 4;
constexpr size_t kFirstHashQueueIndex = 32;
constexpr size_t kScheduleQueueIndex = kFirstHashQueueIndex + kMaxHashThreadCount;

// Two threads receive and authenticate more than worker 0 decodes.
constexpr size_t kMaxReceiveThreadCount = 2;

// Worker 0 cannot run the protocol for more than these send.
constexpr size_t kMaxSendThreadCount = 12;

// The default buffer holds 6 ms at 20 Gbit/s, which is less than the queue that congestion control builds.
// The memory reserve has one buffer per worker, and only that of worker 0 receives Data.
constexpr size_t kMaxIngestBufferFactor = 4;

// In a virtual machine, the first use of a page can take longer than receiving its bytes.
constexpr size_t kMaxExtraPrefaultThreadCount = 3;

class RouterService final : public DaemonService {
 public:
  RouterService(std::unique_ptr<Router> router, ListingAudience metric_audience)
      : router_(std::move(router)), metric_audience_(metric_audience) {
    while (prefault_threads_.size() < std::min(router_->get_worker_count() / 2, kMaxExtraPrefaultThreadCount))
      prefault_threads_.emplace_back(prefault_coding_buffers);
  }

  Node& get_node(size_t worker_index) override { return router_->get_worker(worker_index); }
  void shut_down(size_t worker_index) override { router_->get_worker(worker_index).shut_down(); }
  void set_peers(const std::vector<SocketAddress>& peers, size_t unresolved_count) override {
    router_->set_peers(peers, unresolved_count);
  }
  void set_trust_store(const TrustStore& trust_store) override { router_->set_trust_store(trust_store); }
  nlohmann::json get_status() override { return router_->get_status(); }
  std::vector<ServiceError> list_service_errors() override { return router_->list_service_errors(); }

  void collect_metrics(size_t worker_index, MetricList& metrics) override {
    router_->get_worker(worker_index).collect_metrics(metrics);
    if (worker_index == 0) router_->collect_name_metrics(get_current_time(), metric_audience_, metrics);
  }

  void set_identity(size_t worker_index, const IdentityPointer& identity) override {
    router_->get_worker(worker_index).set_identity(identity);
  }

 private:
  std::unique_ptr<Router> router_;
  ListingAudience metric_audience_;
  std::vector<std::jthread> prefault_threads_;
};

/// Returns the cache size that the current memory limits allow, and logs a change from `previous_bytes`.
uint64_t update_cache_size(const RouterOptions& options, uint64_t previous_bytes) {
  const MemoryLimits limits = read_memory_limits();
  limit_heap_arenas(limits);
  const uint64_t size_bytes = fit_cache_size(options, limits);
  if (size_bytes != previous_bytes) {
    spdlog::warn(
        "using {} of --cache-size ({}), because the machine, a cgroup or ulimit limits the memory to {}",
        format_size(size_bytes), format_size(options.cache_size_bytes),
        format_size(std::min(limits.resident_bytes, limits.virtual_bytes)));
  }
  return size_bytes;
}

/// The limits can change while the router runs, as with `systemctl set-property`.
Result<std::unique_ptr<Router>> create_router_within_limits(const RouterOptions& options,
                                                            const DaemonContext& context) {
  RouterOptions fitted_options = options;
  fitted_options.cache_size_bytes = update_cache_size(options, options.cache_size_bytes);
  Result<std::unique_ptr<Router>> result = Router::create(fitted_options, context.config.trust_store);
  RANKCAST_RETURN_IF_ERROR(result);
  reserve_coding_buffers(std::min(context.config.reserved_cache_bytes, fitted_options.cache_size_bytes));
  context.loop.add_periodic_task(
      kMemoryLimitCheckInterval,
      [options, router = result->get(), size_bytes = fitted_options.cache_size_bytes](TimePoint) mutable {
        size_bytes = update_cache_size(options, size_bytes);
        router->set_cache_size(size_bytes);
      });
  return result;
}

/// A restarted router thereby owns the same generations, which its disk tier may still hold.
NodeId derive_member_id(const SocketAddress& listen_address) {
  std::array<char, HOST_NAME_MAX + 1> host_name{};
  ::gethostname(host_name.data(), HOST_NAME_MAX);
  const std::string text = fmt::format("{} {}", host_name.data(), listen_address.to_string());
  const Digest digest = compute_sha256(Bytes(text.begin(), text.end()));
  return NodeId{ByteReader(digest).read_integer<uint64_t>()};
}

RouterOptions make_router_options(const DaemonContext& context) {
  RouterOptions options = context.config.router;
  options.has_dedicated_forwarder = has_dedicated_forwarder(context.config);
  options.worker_count = count_router_workers(context.config);
  options.faces = context.faces;
  options.faces.member_id = derive_member_id(context.listen_address);
  options.discovery.get_thread_cpu_time = get_thread_cpu_time;
  if (const double quota = read_cpu_quota(); std::isfinite(quota))
    options.discovery.get_quota_time = [quota] {
      return from_seconds(to_seconds(get_process_cpu_time()) / quota);
    };
  options.wake_worker = context.wake_worker;
  options.run_in_background = [&loop = context.loop,
                               &executor = context.executor](std::function<void()> task) {
    loop.post_task([&executor, task = std::move(task)](TimePoint /*now*/) {
      executor.submit_task(kScheduleQueueIndex, task, {});
    });
  };
  options.hash_executor.executor = &context.executor;
  for (size_t index = 0; index < std::min(options.worker_count - 1, kMaxHashThreadCount); ++index)
    options.hash_executor.queue_indexes.push_back(kFirstHashQueueIndex + index);
  if (options.disk_cache) {
    options.disk_cache->file_system = &context.file_system;
    options.disk_cache->executor = &context.executor;
  }
  if (options.state_directory) {
    options.state_directory->file_system = &context.file_system;
    options.state_directory->executor = &context.executor;
  }
  return options;
}

void add_socket_threads(const DaemonContext& context, size_t worker_count) {
  if (worker_count == 1) return;
  context.loop.set_send_threads(std::min(worker_count - 1, kMaxSendThreadCount));
  const size_t buffer_bytes =
      std::min(worker_count, kMaxIngestBufferFactor) * context.config.socket.buffer_bytes;
  context.loop.add_receive_threads(0, {.thread_count = std::min(worker_count / 2, kMaxReceiveThreadCount),
                                       .receive_buffer_bytes = buffer_bytes});
}

}  // namespace

Result<> run_router_daemon(const DaemonArguments& arguments,
                           const std::function<void(RouterOptions&)>& modify_options) {
  const auto create_service = [&](const DaemonContext& context) -> Result<std::unique_ptr<DaemonService>> {
    RouterOptions options = make_router_options(context);
    if (modify_options) modify_options(options);
    if (const size_t cpu_count = count_usable_cpus(); context.config.router.worker_count > cpu_count) {
      spdlog::warn("--threads is {}, but the CPU affinity and quota allow only {}; use --threads auto",
                   context.config.router.worker_count, cpu_count);
    }
    Result<std::unique_ptr<Router>> router = create_router_within_limits(options, context);
    RANKCAST_RETURN_IF_ERROR(router);
    add_socket_threads(context, options.worker_count);
    return std::make_unique<RouterService>(std::move(*router), context.has_shared_admin_port
                                                                   ? ListingAudience::kClient
                                                                   : ListingAudience::kPublisher);
  };
  return run_daemon(Role::kRouter, arguments, create_service);
}

}  // namespace rankcast
