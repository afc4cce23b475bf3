#include "studio_operations/content_upload.hpp"

#include "io/posix_file_system.hpp"
#include "runtime/thread_pool_executor.hpp"

namespace rankcast {
namespace {

/// The sample follows the second most advanced origin, because that one decides when the name is published.
ProgressSample make_progress_sample(const PublishProgress& progress) {
  if (progress.phase == PublishPhase::kHashing) {
    return {.label = "hashing", .completed_bytes = progress.hashed_bytes, .total_bytes = progress.size_bytes};
  }
  ProgressSample sample{.label = "uploading", .total_bytes = progress.size_bytes};
  uint64_t highest_bytes = 0;
  for (const OriginStatus& origin : progress.origins) {
    sample.paths.push_back({origin.label, origin.sent_bytes});
    sample.completed_bytes = std::max(sample.completed_bytes, std::min(highest_bytes, origin.stored_bytes));
    highest_bytes = std::max(highest_bytes, origin.stored_bytes);
  }
  const auto stalled_count =
      static_cast<size_t>(std::ranges::count(progress.origins, true, &OriginStatus::is_stalled));
  if (progress.origins.size() - stalled_count < kRequiredStoreCount && stalled_count > 0) {
    sample.note = describe_stalled_origin(progress.origins);
  } else if (progress.phase == PublishPhase::kVoting) {
    sample.label = "waiting for a majority of the origins";
  } else if (progress.phase == PublishPhase::kCommitted) {
    sample.label = "committed; finishing the remaining origins";
  }
  return sample;
}

class VersionUpload {
 public:
  VersionUpload(const PublisherContext& context, const PublisherOptions& options,
                VotePreparation prepare_vote)
      : context_(&context), prepare_vote_(std::move(prepare_vote)), node_(options, file_system_, executor_) {
    add_default_socket(loop_);
    loop_.add_periodic_task(kProgressInterval, [this](TimePoint /*now*/) { report_progress(); });
  }
  VersionUpload(const VersionUpload&) = delete;
  VersionUpload& operator=(const VersionUpload&) = delete;
  ~VersionUpload() { executor_.stop_threads(); }

  UploadOutcome run_upload() {
    context_->check_cancellation();
    loop_.run_node(node_, [this] {
      if (node_.get_result()) return true;
      // The caller can thus cancel each phase, however short it is.
      if (const PublishPhase phase = node_.get_phase(); std::exchange(reported_phase_, phase) != phase)
        report_progress();
      if (node_.is_vote_deferred() && !preparation_.valid())
        preparation_ = std::async(std::launch::async, &VersionUpload::run_preparation, this,
                                  get_reference(*node_.get_manifest()));
      return false;
    });
    if (preparation_.valid() && !*node_.get_result()) context_->wait_for_call(preparation_);
    return {get_or_throw(*node_.get_result()), node_.get_progress().origins, node_.get_replaced_manifest()};
  }

 private:
  void report_progress() {
    if (context_->report_progress(make_progress_sample(node_.get_progress()))) return;
    node_.cancel_publish();
    loop_.post_task([](TimePoint /*now*/) {});  // Polls the node.
  }

  /// Meanwhile, the loop keeps the sessions of the upload open.
  void run_preparation(const ContentReference& version) {
    try {
      const std::optional<AliasOutcome> aliases = prepare_vote_(context_->copy_without_handlers(), version);
      loop_.post_task([this, aliases](TimePoint now) { node_.allow_vote(now, aliases); });
    } catch (const std::exception&) {
      loop_.post_task([this](TimePoint /*now*/) { node_.cancel_publish(); });
      throw;
    }
  }

  const PublisherContext* context_;
  VotePreparation prepare_vote_;
  std::optional<PublishPhase> reported_phase_;
  EventLoop loop_;
  PosixFileSystem file_system_;
  ThreadPoolExecutor executor_{loop_, kPublisherQueueCount};
  PublisherNode node_;
  std::future<void> preparation_;
};

}  // namespace

UploadOutcome upload_content(const PublisherContext& context, const PublisherOptions& options,
                             VotePreparation prepare_vote) {
  return VersionUpload(context, options, std::move(prepare_vote)).run_upload();
}

}  // namespace rankcast
