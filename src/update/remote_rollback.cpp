#include "update/remote_rollback.hpp"

#include <utility>

#include "content/name_record.hpp"
#include "tree/delta_codec.hpp"

namespace rankcast {

void RemoteRollback::fetch_footer(const VersionIdentity& installed, const DiskTasks::Completion& completion) {
  const std::string name = get_rollback_name(get_reference(*target_->content), installed);
  if (std::exchange(name_, name) == name || !validate_name(name)) {
    fetcher_->fetch_frames({}, {}, completion);
    return;
  }
  footer_.reset();
  fetcher_->get_listener().look_up_name(name, [=, this](TimePoint now, const RecordPointer& record) {
    const std::shared_ptr<const Manifest> content = record ? share_manifest(record) : nullptr;
    if (!content) {
      completion(now);
      return;
    }
    pack_ = {.content = content, .key = derive_rollback_key(*target_, installed), .is_optional = true};
    raw_pack_ = {.content = content, .is_raw = true, .is_optional = true};
    const auto parse_footer = [this](size_t /*index*/, ByteSpan bytes) {
      return parse_tree_footer(bytes, pack_.content->size_bytes).map([this](const TreeFooter& footer) {
        footer_ = footer;
      });
    };
    fetcher_->fetch_frames({{&raw_pack_, get_footer_range(content->size_bytes)}}, parse_footer, completion);
  });
}

void RemoteRollback::fetch_index(const TreeIndex& target_index, DiskTasks::Completion completion) {
  const auto parse_index = [this, &target_index](size_t /*index*/, ByteSpan patch) {
    return apply_patch(patch, encode_tree_index(target_index))
        .and_then(parse_tree_index)
        .map([this](TreeIndex index) { index_ = std::move(index); });
  };
  fetcher_->fetch_frames({{&pack_, footer_->index_frame}}, parse_index, std::move(completion));
}

}  // namespace rankcast
