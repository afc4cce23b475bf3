// The client role: runs one fetch at a time over one connection.
#pragma once

#include "base/metric.hpp"
#include "base/node.hpp"
#include "client/fetch_options.hpp"
#include "client/fetch_output.hpp"
#include "consumer/consumer.hpp"

namespace rankcast {

class ClientConnection;
class FetchJob;
class FetchReporter;
struct DownloadedBytes;

/// A poll this late means that the process was stopped, which says nothing about the network.
inline constexpr Duration kSuspensionThreshold = 1s;

/// The fetch starts with the first poll(). Without FetchOptions::keep_alive_time, the poll() after which
/// get_result() has a value has also closed the connection, so the driver may then destroy the node.
class FetchNode final : public Node {
 public:
  /// `output` must exist until the fetch has a result, and during each call of get_progress().
  FetchNode(const FetchOptions& options, FetchOutput& output);
  ~FetchNode() override;

  void handle_datagram(TimePoint now, const NetworkPath& path, ByteSpan datagram) override;
  TimePoint poll(TimePoint now, DatagramSink& sink) override;
  [[nodiscard]] Duration get_max_input_delay() const override { return max_input_delay_; }

  // The driver calls poll() after each of these.
  PathIndex add_path(PathOptions path);
  void remove_path(PathIndex index);
  void set_rate_limit(std::optional<double> rate_limit_bps);
  void set_background(bool is_background);

  /// Counts the traffic of another fetch against the budget of the path.
  void charge_budget(PathIndex index, uint64_t size_bytes);

  /// Replaces the routers to which a path was referred. It prefers them to those that it lists later.
  void set_remembered_routers(PathIndex index, uint16_t socket_index,
                              const std::vector<SocketAddress>& routers);

  /// Returns the routers that a later process should start with, or none if the path has had no referral.
  [[nodiscard]] std::vector<SocketAddress> list_good_routers(PathIndex index) const;

  /// Replaces the routers of a path. While there are none, `error_message` says why.
  void set_path_routers(PathIndex index, const std::vector<NetworkPath>& routers,
                        std::string error_message = {});

  /// Closes all faces and stops the timeout until resume_fetch().
  void pause_fetch();
  void resume_fetch();

  /// Restarts the timeout, and asks the paths for the name again. poll() does it if it is called late.
  void handle_suspension(TimePoint now);

  /// Ends the fetch with ErrorCode::kOther, and is_cancelled() returns true. The staged data stays.
  void cancel_fetch();

  /// Replaces a fetch that has a result, and ignores `options.faces` and `options.paths`. While the
  /// connection is open, the fetch needs no handshake, and starts at the rates of the previous one.
  void start_next_fetch(const FetchOptions& options, FetchOutput& output);

  /// Ends FetchOptions::keep_alive_time early. Requires a result.
  void close_connection() { close_time_ = TimePoint::min(); }
  [[nodiscard]] bool is_connection_closed() const;

  /// Has no value while the fetch runs.
  [[nodiscard]] const std::optional<Result<>>& get_result() const;
  [[nodiscard]] bool is_cancelled() const;

  /// Once it returns true, the content can no longer change, and cancel_fetch() ends only a later wait.
  [[nodiscard]] bool is_committing() const;

  /// Returns nullptr until the name is resolved. A newer record replaces the manifest and resets the
  /// progress.
  [[nodiscard]] const std::shared_ptr<const Manifest>& get_manifest() const;
  [[nodiscard]] FetchProgress get_progress() const;

  /// See PathSet::get_service(). A fetch that has ended has no turn.
  [[nodiscard]] FaceService get_service() const;
  [[nodiscard]] Resolution get_resolution() const;

  /// Returns the name, or the target of the channel, if a trusted record has withdrawn it.
  [[nodiscard]] std::optional<ContentReference> find_withdrawn_reference() const;
  [[nodiscard]] const ConsumerCounters& get_counters() const;  ///< The totals of all fetches.
  [[nodiscard]] std::vector<PathStatistics> get_path_statistics() const;
  [[nodiscard]] PathStatistics get_path_statistics(PathIndex index) const;

  /// Returns why the path delivers nothing, such as "no response", or an empty string.
  [[nodiscard]] std::string describe_path_error(PathIndex index) const;
  void collect_metrics(MetricList& metrics) const;

 private:
  TimePoint poll_idle_connection(TimePoint now, Duration keep_alive_time);
  [[nodiscard]] DownloadedBytes count_useful_bytes() const;
  void report_fetch(TimePoint now);
  void update_max_input_delay(TimePoint now);

  std::unique_ptr<ClientConnection> connection_;
  std::unique_ptr<FetchJob> job_;
  std::unique_ptr<FetchReporter> reporter_;  ///< Null once the outcome is reported.
  Duration keep_alive_time_{};
  TimePoint close_time_ = kNoDeadline;
  TimePoint next_poll_time_ = kNoDeadline;
  Duration max_input_delay_{};
  TimePoint input_delay_update_time_ = kNoDeadline;  ///< kNoDeadline until the first poll() of a fetch.
};

}  // namespace rankcast
