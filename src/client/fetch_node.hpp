// The client role: resolves one name and delivers its verified content to a FetchOutput.
#pragma once

#include "base/metric.hpp"
#include "base/node.hpp"
#include "client/fetch_output.hpp"
#include "client/path_options.hpp"
#include "consumer/consumer.hpp"
#include "routing/resolve_options.hpp"

namespace rankcast {

class TrustStore;

struct FetchOptions {
  FaceTableOptions faces;
  std::string name;  ///< NAME or NAME@CONTENT_ID.
  std::shared_ptr<const TrustStore> trust_store;
  std::vector<PathOptions> paths;
  Duration timeout = 60s;                ///< The longest time without progress.
  std::optional<Duration> deadline;      ///< The longest total time, pauses included.
  std::optional<double> rate_limit_bps;  ///< Limits the IP bits per second that all routers send.
  ResolveOptions resolve;
};

/// The fetch starts with the first poll(). The poll() after which get_result() has a value has also told the
/// routers that the faces are closed, so the driver may then destroy the node.
class FetchNode final : public Node {
 public:
  /// `output` must outlive the node.
  FetchNode(FetchOptions options, FetchOutput& output);
  ~FetchNode() override;

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override;
  TimePoint poll(TimePoint now, DatagramSink& sink) override;

  // The driver calls poll() after each of these.
  PathIndex add_path(PathOptions path);
  void remove_path(PathIndex index);
  void set_rate_limit(std::optional<double> rate_limit_bps);

  /// Replaces the routers of a path. While there are none, `error_message` says why.
  void set_path_routers(PathIndex index, const std::vector<NetworkPath>& routers,
                        std::string error_message = {});

  /// Closes all faces and stops the timeout until resume_fetch().
  void pause_fetch();
  void resume_fetch();

  /// Ends the fetch with ErrorCode::kOther, and is_cancelled() returns true. The staged data stays.
  void cancel_fetch();

  /// Has no value while the fetch runs.
  [[nodiscard]] const std::optional<Result<>>& get_result() const;
  [[nodiscard]] bool is_cancelled() const;

  /// Once it returns true, the content can no longer change, and cancel_fetch() has no effect.
  [[nodiscard]] bool is_committing() const;

  /// Returns nullptr until the name is resolved. A newer record replaces the manifest and resets the
  /// progress.
  [[nodiscard]] const std::shared_ptr<const Manifest>& get_manifest() const;
  [[nodiscard]] FetchProgress get_progress() const;
  [[nodiscard]] Resolution get_resolution() const;
  [[nodiscard]] const ConsumerCounters& get_counters() const;
  [[nodiscard]] std::vector<PathStatistics> get_path_statistics() const;
  [[nodiscard]] PathStatistics get_path_statistics(PathIndex index) const;

  /// Returns why the path delivers nothing, such as "no response", or an empty string.
  [[nodiscard]] std::string describe_path_error(PathIndex index) const;
  void collect_metrics(MetricList& metrics) const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace rankcast
