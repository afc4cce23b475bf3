// A caching, recoding router with one Node per worker thread.
// Worker 0 owns the authenticated faces, routing, the PIT and the upstream fetches. Client faces are spread
// over all workers. A cache hit stays on its worker; a miss and its answer cross through mailboxes.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "base/metric.hpp"
#include "base/node.hpp"
#include "control_plane/service_error.hpp"
#include "forwarder/router_options.hpp"
#include "names/catalog_listing.hpp"

namespace rankcast {

class TrustStore;

inline constexpr size_t kMaxRouterWorkers = 64;
inline constexpr uint64_t kMinCacheSizeBytes = uint64_t{1} << 20;

/// Only the worker's own thread calls these methods.
class RouterWorker : public Node {
 public:
  /// The sum over all workers describes the router.
  virtual void collect_metrics(MetricList& metrics) const = 0;
  virtual void set_identity(const IdentityPointer& identity) = 0;

  /// The next poll() closes the worker's faces, so that consumers move their demand at once.
  virtual void shut_down() = 0;
};

/// Except for get_worker() and get_worker_count(), only the thread of worker 0 calls a running router.
class Router {
 public:
  /// Fails if an option is out of range or a directory cannot be opened. It blocks on the disk.
  static Result<std::unique_ptr<Router>> create(const RouterOptions& options, const TrustStore& trust_store);
  ~Router();

  [[nodiscard]] size_t get_worker_count() const;
  [[nodiscard]] RouterWorker& get_worker(size_t worker_index) const;

  /// Replaces the configured neighbors.
  void set_peers(const std::vector<SocketAddress>& peers, size_t unresolved_count = 0);
  void set_trust_store(const TrustStore& trust_store);

  /// Changes the capacity of the memory cache, and evicts what no longer fits.
  void set_cache_size(uint64_t size_bytes);

  /// Describes the faces, routes, PIT and cache of the whole router.
  [[nodiscard]] nlohmann::json get_status() const;
  [[nodiscard]] std::vector<ServiceError> list_service_errors() const;

  /// Adds the series of the most used names that `audience` may list. It searches the caches.
  void collect_name_metrics(TimePoint now, ListingAudience audience, MetricList& metrics) const;

 private:
  struct State;
  explicit Router(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace rankcast
