// Fetches the generations of a list of frames through the window of the fetch, and decodes each frame in the
// background.
#pragma once

#include <map>
#include <set>

#include "client/disk_tasks.hpp"
#include "client/file_output.hpp"
#include "content/generation_set.hpp"
#include "tree/byte_range.hpp"
#include "tree/frame.hpp"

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
  /// in roughly the order of `requests`. A long batch skips to the frames that a scarce router has, and wraps
  /// around.
  void fetch_frames(std::vector<FrameRequest> requests, FrameHandler handle_frame,
                    DiskTasks::Completion completion);

  /// `observer` receives the requests of each later batch.
  void set_request_observer(std::function<void(const FrameRequest&)> observer) {
    request_observer_ = std::move(observer);
  }

  /// Requests the generations of `range` outside of any batch, and keeps them for the later batches.
  void prefetch_range(const Pack& pack, ByteRange range);
  void handle_generation(const GenerationKey& key, std::shared_ptr<const Generation> generation);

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
    size_t user_count = 0;  ///< Started frames that are not yet decoded.
  };

  struct Availability {
    ContentId content_id;
    GenerationSet generations;  ///< Cleared when no unstarted frame is in it.
  };

  [[nodiscard]] std::vector<GenerationKey> list_generations(size_t request_index) const;
  void announce_requests();
  void watch_availability();
  [[nodiscard]] bool is_available(size_t request_index) const;
  void skip_to_available_frame();
  void start_frames(size_t max_slot_count = SIZE_MAX);
  void start_frame(size_t request_index);
  void process_frame(size_t request_index);
  void finish_frame(TimePoint now, size_t request_index);

  DiskTasks* tasks_;
  FetchOutputListener* listener_;
  std::function<void(const FrameRequest&)> request_observer_;
  std::map<GenerationKey, Slot> slots_;
  std::set<ContentId> unavailable_contents_;
  size_t idle_slot_count_ = 0;  ///< Slots that only a later frame uses.
  std::array<size_t, kFileOutputQueueCount> queued_frame_counts_{};

  std::vector<FrameRequest> requests_;
  FrameHandler handle_frame_;
  DiskTasks::Completion completion_;
  std::vector<size_t> start_order_;  ///< Request indexes.
  size_t started_count_ = 0;
  std::map<size_t, size_t> missing_counts_;  ///< Of generations, for each frame that is in progress.

  /// How often an unstarted request starts or ends in each generation.
  std::map<GenerationKey, size_t> later_use_counts_;

  /// A router's answer can arrive after the batch or this object has ended.
  std::shared_ptr<Availability> availability_;
};

}  // namespace rankcast
