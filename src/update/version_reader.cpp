#include "update/version_reader.hpp"

#include <utility>

namespace rankcast {

void VersionReader::fetch_footer(const Pack& pack, const DiskTasks::Completion& completion) {
  pack_ = {.content = pack.content, .key = pack.key, .is_optional = true};
  raw_pack_ = {.content = pack.content, .is_raw = true, .is_optional = true};
  footer_.reset();
  const auto parse_footer = [this](size_t /*request_index*/, ByteSpan bytes) {
    if (auto footer = parse_tree_footer(bytes, pack_.content->size_bytes)) footer_ = std::move(*footer);
    return Result<>();
  };
  remote_->get_fetcher().fetch_frames({{&raw_pack_, get_footer_range(pack.content->size_bytes)}},
                                      parse_footer, completion);
}

void VersionReader::fetch_index(const ContentReference& version, const IndexHandler& handler) {
  const auto report_index = [this, handler](TimePoint /*now*/) {
    handler(Pack(pack_), std::exchange(encoded_index_, {}));
  };
  const auto store_index = [this](size_t /*request_index*/, ByteSpan bytes) {
    encoded_index_.assign(bytes.begin(), bytes.end());
    return Result<>();
  };
  const auto fetch_index_frame = [=, this](TimePoint now) {
    footer_ ? remote_->get_fetcher().fetch_frames({{&pack_, footer_->index_frame}}, store_index, report_index)
            : report_index(now);
  };
  remote_->get_rollback().look_up_content(
      version.name, [=, this](const std::shared_ptr<const Manifest>& content) {
        if (!content || (version.content_id && content->content_id != version.content_id) ||
            content->format != ContentFormat::kTree || content->is_embargoed() || content->size_bytes == 0) {
          // Through a task, because a lookup must not start inside the handler of another.
          tasks_->run_task(DiskQueue::kScanAndCommit, [] { return Result<>(); }, report_index);
          return;
        }
        fetch_footer({.content = content, .key = content->get_release_key()}, fetch_index_frame);
      });
}

void VersionReader::fetch_base_hashes(const Pack& pack, const HashesHandler& handler) {
  const auto report_hashes = [this, handler](TimePoint /*now*/) { handler(std::exchange(base_hashes_, {})); };
  const auto parse_plan = [this](size_t /*request_index*/, ByteSpan bytes) {
    const PreloadPlan plan = parse_preload_plan(bytes, *footer_).value_or(PreloadPlan());
    for (const BaseDelta& delta : plan.deltas) base_hashes_.insert(delta.base_hash);
    return Result<>();
  };
  // A plan is never encrypted, so the pack needs no key.
  fetch_footer({.content = pack.content}, [=, this](TimePoint now) {
    footer_ && footer_->preload_frame
        ? remote_->get_fetcher().fetch_frames({{&pack_, *footer_->preload_frame}}, parse_plan, report_hashes)
        : report_hashes(now);
  });
}

}  // namespace rankcast
