// The running transfers of an origin, and the Consumer through which they fetch.
#pragma once

#include "origin/inventory.hpp"
#include "origin/origin_options.hpp"
#include "origin/transfer.hpp"

namespace rankcast {

/// One reason for a transfer. Destroying the last handle of a transfer cancels it.
struct TransferHandle {
  std::shared_ptr<Transfer> transfer;
  std::optional<FaceId> publisher_face_id;
};

class TransferManager final : public ConsumerDelegate {
 public:
  TransferManager(const OriginOptions& options, FaceTable& faces, RoutingAgent& routing, Inventory& inventory,
                  const Store& store, Executor& executor);

  /// Starts a transfer of the content, or joins the one that is running, and records the upload in the
  /// inventory. Generations come from all of its publishers and from the origins that hold it.
  std::shared_ptr<TransferHandle> start_transfer(const std::shared_ptr<const Manifest>& manifest,
                                                 std::optional<FaceId> publisher_face_id);

  /// Adapts a running transfer of the content to the entries of the inventory.
  void update_generations(const ContentId& content_id);

  /// Returns the unfinished transfer of the content, or nullptr.
  [[nodiscard]] std::shared_ptr<Transfer> find_transfer(const ContentId& content_id) const;

  /// Returns whether every source of the running transfer has answered that it does not serve the content.
  [[nodiscard]] bool is_transfer_refused(const ContentId& content_id) const;

  /// Applies the results of finished transfers to the inventory. Call it before the holders of handles read
  /// those results.
  void collect_results();

  /// Call it after the holders of handles, and before FaceTable::poll(). Returns the next deadline.
  TimePoint poll(TimePoint now);
  void handle_routes_changed() { next_check_time_ = TimePoint(); }

  HashPageExchange& get_page_exchange() { return page_exchange_; }

  [[nodiscard]] nlohmann::json get_status() const;
  void collect_metrics(MetricList& metrics) const;

  Route get_route(const ContentId& content_id) override;
  void handle_generation(TimePoint now, const GenerationKey& key,
                         std::shared_ptr<const Generation> generation) override;
  void handle_quarantine(TimePoint now, FaceId face_id, TimePoint end_time) override;

 private:
  struct RunningTransfer {
    std::weak_ptr<Transfer> transfer;
    std::vector<std::weak_ptr<TransferHandle>> handles;
    std::vector<std::weak_ptr<const Inventory::Entry>> entries;  ///< The files exist while one of them does.
    Route route;
    TimePoint suspend_time = kNoDeadline;
    uint64_t step_count = 0;
    TimePoint progress_time;  ///< When `step_count` last changed, or the route was last empty.
    bool is_refused = false;
  };

  using MarkerUpdate = Result<> (*)(const Store& store, const ContentId& content_id);

  /// Omits what only an abandoned upload or an untrusted name has, because no origin serves that.
  [[nodiscard]] GenerationSet get_required_generations(const ContentId& content_id) const;

  /// Does nothing unless the inventory has the content as damaged.
  void update_damage_marker(const ContentId& content_id, MarkerUpdate update);
  [[nodiscard]] bool is_untrusted(const std::weak_ptr<const Inventory::Entry>& weak_entry) const;
  [[nodiscard]] bool is_face_up(FaceId face_id) const;
  void check_sources(TimePoint now, const ContentId& content_id, RunningTransfer& running);

  /// Ends the withdrawal of a damaged content whose sources are damaged too, so that they can repair first.
  void check_rejections(TimePoint now, const ContentId& content_id, RunningTransfer& running);

  const OriginOptions* options_;
  FaceTable* faces_;
  RoutingAgent* routing_;
  Inventory* inventory_;
  Consumer consumer_;
  HashPageExchange page_exchange_;
  TransferContext context_;
  TaskScope tasks_;
  std::map<ContentId, RunningTransfer> transfers_;
  size_t started_count_ = 0;
  TimePoint next_check_time_;
};

}  // namespace rankcast
