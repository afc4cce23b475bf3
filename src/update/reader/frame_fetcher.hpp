// Fetches the generations of a list of frames through the window of the fetch, and decodes each frame in the
// background.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <set>

#include "client/disk_tasks.hpp"
#include "client/file_output.hpp"
#include "tree/byte_range.hpp"
#include "tree/frame.hpp"
#include "update/reader/unordered_frames.hpp"

namespace rankcast {

struct FrameRequest {
  const Pack* pack = nullptr;  ///< Must outlive the batch.
  ByteRange range;
};

class FrameFetcher {
 public:
  /// Runs in the background, concurrently for different frames.
  using FrameHandler = std::function<Result<>(size_t request_index, ByteSpan decoded_frame)>;

  FrameFetcher(DiskTasks& tasks, FetchOutputListener& listener) : tasks_(&tasks), listener_(&listener) {}

  /// Starts a batch. The previous one must be complete. Each generation is fetched once, and frames complete
  /// in roughly the order of `requests`. Behind a scarce router, the fetch orders a long batch instead.
  void fetch_frames(std::vector<FrameRequest> requests, FrameHandler handle_frame,
                    DiskTasks::Completion completion);

  /// `observer` receives the requests of each later batch.
  void set_request_observer(std::function<void(const FrameRequest&)> observer) {
    request_observer_ = std::move(observer);
  }

  /// Requests the generations of `range` outside of any batch, and keeps them for the later batches.
  void prefetch_range(const Pack& pack, ByteRange range);
  void handle_generation(const GenerationKey& key, std::shared_ptr<const Generation> generation);

  /// Returns whether the fetch must pause the generations that it orders itself.
  [[nodiscard]] bool is_backlogged() const;

  /// Returns whether a frame of the optional pack was unavailable. The handler is not called for such frames.
  [[nodiscard]] bool is_unavailable(const Pack& pack) const {
    return unavailable_contents_.contains(pack.content->content_id);
  }
  [[nodiscard]] size_t get_unavailable_count() const { return unavailable_contents_.size(); }
  [[nodiscard]] FetchOutputListener& get_listener() const { return *listener_; }

 private:
  struct Slot {
    std::shared_ptr<const Generation>
        generation;  ///< Null while it is requested, and empty if it is unavailable.
    std::vector<size_t> waiting_requests;
    size_t user_count = 0;                             ///< Started frames that are not yet decoded.
    std::list<GenerationKey>::iterator idle_position;  ///< Valid while `user_count` is 0.
  };

  [[nodiscard]] std::vector<GenerationKey> list_generations(size_t request_index) const;
  void announce_requests();
  void watch_scarcity();
  UnorderedRequest take_unstarted_frames(const ContentId& content_id);
  void handle_unordered_generation(const GenerationKey& key, std::shared_ptr<const Generation> generation);
  void add_idle_slot(const GenerationKey& key);
  void start_frames();
  void start_frame(size_t request_index);
  void process_frame(size_t request_index);
  void finish_frame(TimePoint now, size_t request_index);

  DiskTasks* tasks_;
  FetchOutputListener* listener_;
  std::function<void(const FrameRequest&)> request_observer_;
  std::map<GenerationKey, Slot> slots_;
  std::set<ContentId> unavailable_contents_;
  std::list<GenerationKey> idle_keys_;  ///< Of the slots that only a later frame uses, the oldest first.
  std::array<size_t, kWorkerQueueCount> queued_frame_counts_{};

  std::vector<FrameRequest> requests_;
  FrameHandler handle_frame_;
  DiskTasks::Completion completion_;
  std::deque<size_t> start_order_;                         ///< The indexes of the unstarted requests.
  std::map<ContentId, UnorderedFrames> unordered_frames_;  ///< The other unstarted requests.
  size_t unstarted_count_ = 0;                             ///< Of both kinds.
  size_t max_unordered_frame_slots_ = 0;
  std::map<size_t, size_t> missing_counts_;  ///< Of generations, for each frame that is in progress.

  /// How often an unstarted request starts or ends in each generation.
  std::map<GenerationKey, size_t> later_use_counts_;

  /// A router's answer can arrive after the batch or this object has ended.
  std::shared_ptr<FrameFetcher*> batch_token_;
};

}  // namespace rankcast
