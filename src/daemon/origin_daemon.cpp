#include "daemon/origin_daemon.hpp"

#include <sys/utsname.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "daemon/daemon_runner.hpp"
#include "io/native_address.hpp"
#include "io/system.hpp"
#include "origin/origin_node.hpp"

namespace rankcast {
namespace {

/// An epoch that is further ahead comes from a wrong clock.
constexpr Duration kMaxEpochWait = 5s;

/// The next restore takes its epoch from the clock, and must exceed `epoch`. That can be ahead of the clock,
/// because each origin that catches up without a read quorum raises it.
void wait_for_epoch_end(uint64_t epoch) {
  const uint64_t end_time_us = (epoch + 1) * 1'000'000;
  const uint64_t now_us = get_unix_timestamp();
  if (now_us < end_time_us && end_time_us - now_us <= static_cast<uint64_t>(kMaxEpochWait / 1us))
    std::this_thread::sleep_for(std::chrono::microseconds(end_time_us - now_us));
}

class OriginService final : public DaemonService {
 public:
  OriginService(std::unique_ptr<OriginNode> origin, uint64_t& last_epoch)
      : origin_(std::move(origin)), last_epoch_(&last_epoch) {}

  Node& get_node(size_t /*worker_index*/) override { return *origin_; }
  void shut_down(size_t /*worker_index*/) override {
    *last_epoch_ = origin_->get_round_epoch();
    origin_->shut_down();
  }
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
  uint64_t* last_epoch_;
};

/// A wildcard address is the same on every origin, so the host name replaces it.
std::string make_label(const SocketAddress& listen_address) {
  utsname system{};
  if (!is_wildcard(listen_address.ip) || ::uname(&system) != 0) return listen_address.to_string();
  return fmt::format("{}:{}", system.nodename, listen_address.port);
}

Result<std::unique_ptr<DaemonService>> create_service(const DaemonContext& context, uint64_t& last_epoch) {
  OriginOptions options = context.config.origin;
  options.faces = context.faces;
  options.trust_store = context.config.trust_store;
  options.witness_directory = "/dev/shm";
  options.label = make_label(context.listen_address);
  options.get_unix_time = [](TimePoint /*now*/) { return get_unix_timestamp(); };
  Result<std::unique_ptr<OriginNode>> origin =
      OriginNode::open(std::move(options), context.file_system, context.executor);
  RANKCAST_RETURN_IF_ERROR(origin);
  return std::make_unique<OriginService>(std::move(*origin), last_epoch);
}

}  // namespace

Result<> run_origin_daemon(const DaemonArguments& arguments) {
  uint64_t last_epoch = 0;
  Result<> result = run_daemon(Role::kOrigin, arguments, [&last_epoch](const DaemonContext& context) {
    return create_service(context, last_epoch);
  });
  wait_for_epoch_end(last_epoch);
  return result;
}

}  // namespace rankcast
