// One fetch: resolves a name over a ClientConnection, and delivers its verified content to a FetchOutput.
#pragma once

#include <set>

#include "client/client_connection.hpp"
#include "client/fetch_output.hpp"
#include "client/lookup_repeater.hpp"
#include "client/mirror_set.hpp"

namespace rankcast {

/// FetchNode describes the methods that it forwards.
class FetchJob final : private FetchOutputListener, private MirrorListener {
 public:
  FetchJob(ClientConnection& connection, const FetchOptions& options, FetchOutput& output);
  FetchJob(const FetchJob&) = delete;
  FetchJob& operator=(const FetchJob&) = delete;

  /// Also polls the connection's paths, resolver and consumer, until there is a result.
  TimePoint poll(TimePoint now);
  void reset_timeout(TimePoint now);
  void cancel_fetch();

  void handle_suspension(TimePoint now);

  /// Makes the consumer forget every content of this fetch.
  void cancel_requests();

  [[nodiscard]] const std::optional<Result<>>& get_result() const { return result_; }
  [[nodiscard]] bool is_cancelled() const { return is_cancelled_; }
  [[nodiscard]] bool is_committing() const { return phase_ == Phase::kCommitting; }
  [[nodiscard]] const std::shared_ptr<const Manifest>& get_manifest() const { return manifest_; }
  [[nodiscard]] const Resolution& get_resolution() const { return resolution_; }
  [[nodiscard]] std::optional<ContentReference> find_withdrawn_reference() const {
    return resolver_->find_withdrawn_reference();
  }
  [[nodiscard]] FetchProgress get_progress() const;
  [[nodiscard]] uint64_t get_mirror_bytes() const { return mirror_bytes_; }
  [[nodiscard]] std::string describe_path_error(PathIndex index) const;
  [[nodiscard]] PathStatistics get_path_statistics(PathIndex index) const;

 private:
  [[nodiscard]] std::string describe_source_error(PathIndex index) const;
  enum class Phase : uint8_t {
    kTransferring,  ///< Includes the first resolution of the name.
    kConfirming,    ///< The output is verified or has failed, but a path can still show a newer record.
    kCommitting,    ///< The content can become visible at any time, so only the output can end the fetch.
    kWaiting,       ///< For the release of the committed content, or for another content.
  };

  void handle_generation(TimePoint now, const GenerationKey& key,
                         std::shared_ptr<const Generation> generation);
  void handle_mirror_generation(TimePoint now, const GenerationKey& key,
                                std::shared_ptr<const Generation> generation) override;
  void handle_mirror_rejection(const ContentId& content_id) override;
  void cancel_content(const ContentId& content_id);
  [[nodiscard]] bool has_optional_request(const ContentId& content_id) const;
  void request_range(GenerationIndex begin, GenerationIndex end) override;
  void watch_scarcity(const ContentId& content_id, const ScarcityHandler& handler) override;
  void request_content_range(const std::shared_ptr<const Manifest>& content, GenerationIndex begin,
                             GenerationIndex end) override;
  void request_optional_generation(const std::shared_ptr<const Manifest>& content,
                                   GenerationIndex index) override;
  void look_up_name(const std::string& name, const RecordHandler& handler) override;
  void look_up_required_name(const std::string& name, const RecordHandler& handler) override {
    lookup_repeater_.look_up_name(name, handler);
  }
  void attempt_lookup(const std::string& name, const LookupRepeater::AttemptHandler& handler);
  [[nodiscard]] bool overrides_stored_record() const override { return overrides_stored_record_; }
  [[nodiscard]] uint64_t get_sequence_number() const override {
    return resolver_->get_resolution().sequence_number;
  }
  void announce_requests(const ContentId& /*content_id*/, size_t generation_count) override {
    announced_count_ = announced_count_.value_or(0) + generation_count;
  }
  [[nodiscard]] uint64_t get_downloaded_bytes() const override { return progress_.downloaded_bytes; }
  void request_hash_page(GenerationIndex index) override;
  [[nodiscard]] size_t get_window_size() const override;
  void handle_output_progress(TimePoint now, uint64_t resumed_bytes) override;
  void handle_output_verified(TimePoint now) override;
  void handle_output_result(TimePoint now, Result<> result) override;
  void resolve_name(ResolveOptions options);

  /// Runs for the first record of the name, and again for each newer one.
  void handle_record(TimePoint now, Result<std::shared_ptr<const Manifest>> manifest);
  /// Keeps the timeout and the failover from running while the fetch expects no Data.
  void update_idle_state(TimePoint now, bool expects_only_record);
  [[nodiscard]] bool is_waiting_at_router() const;
  TimePoint poll_transfer(TimePoint now);
  TimePoint poll_name_requests(TimePoint now);
  TimePoint poll_requests(TimePoint now);

  /// Discards the paths' answers and the running waits for them, after a time in which the fetch has not
  /// listened.
  void repeat_name_requests();

  /// Gives up the optional requests once routers that reach the origins have only rejected them for a while.
  TimePoint check_optional_requests(TimePoint now);
  void begin_content(TimePoint now);
  void finish_content(TimePoint now);
  void count_requests(size_t generation_count);
  void apply_back_pressure();
  TimePoint check_timeout(TimePoint now);
  TimePoint check_deadline(TimePoint now);
  void fail_as_unavailable(const std::string& cause);
  void fail_fetch(ErrorCode code, std::string message);

  std::string name_;
  Duration timeout_;
  std::optional<Duration> deadline_;
  FetchOutput* output_;
  std::function<void(const Manifest&, uint64_t sequence_number)> prepare_output_;
  TokenPresenter* presenter_;
  Resolver* resolver_;
  NameLookup* lookup_;
  Consumer* consumer_;
  PathSet* paths_;
  MirrorSet mirrors_;
  LookupRepeater lookup_repeater_{std::bind_front(&FetchJob::attempt_lookup, this)};

  std::shared_ptr<const Manifest> manifest_;
  Resolution resolution_;
  GenerationIndex data_generation_count_ = 0;
  size_t requested_count_ = 0;             ///< Generations that the output has requested and not received.
  uint64_t received_bytes_ = 0;            // Of all contents.
  uint64_t mirror_bytes_ = 0;              ///< The part of those from mirrors.
  std::optional<size_t> announced_count_;  ///< Generations that it has announced and not requested.
  std::set<ContentId> requested_contents_;
  std::set<GenerationKey> optional_requests_;
  std::set<ContentId> started_optional_contents_;  ///< A generation of each has arrived.
  std::set<ContentId> unavailable_contents_;       ///< Their optional requests fail at once.
  FetchProgress progress_;
  Phase phase_ = Phase::kTransferring;
  std::optional<Error> output_error_;
  std::optional<Result<>> result_;
  std::optional<TimePoint> start_time_;
  TimePoint last_progress_time_;
  bool was_idle_ = true;  ///< The fetch expected no Data at the previous poll.
  bool has_probed_routers_ = false;
  bool overrides_stored_record_ = false;
  bool are_all_routers_isolated_ = false;  ///< At the last lookup.
  bool is_preloading_ = false;             ///< A commit under embargo does not end the fetch.
  bool is_cancelled_ = false;
  bool was_backlogged_ = false;
  bool was_paused_ = false;
  bool was_suspended_ = false;  ///< Since the last request for the name.
  int repetition_count_ = 0;    ///< Of that request, because of suspensions.

  // A commit defers these, and they apply if it does not end the fetch.
  bool is_cancel_requested_ = false;
  std::optional<Error> record_error_;
};

}  // namespace rankcast
