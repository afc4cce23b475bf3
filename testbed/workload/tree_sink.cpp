#include "testbed/workload/tree_sink.hpp"

#include "testbed/workload/object_files.hpp"
#include "update/reader/tree_output.hpp"

namespace rankcast::testbed {
namespace {

bool has_object_files(const FileTable& table, const ContentObject& object) {
  return table.get_stream_size() == object.size_bytes &&
         std::ranges::all_of(list_tree_files(object), [&](const ObjectFile& file) {
           const std::optional<size_t> index = table.find_entry(file.path);
           return index && table.get_entries()[*index].range.offset == file.offset;
         });
}

class TreeSink final : public TreeOutput {
 public:
  TreeSink(const ContentObject& object, Executor& executor, ClientRecord& record)
      : TreeOutput(executor), object_(&object), record_(&record) {}

  [[nodiscard]] std::optional<FetchProgress> get_progress() const override {
    return FetchProgress{.size_bytes = object_->size_bytes, .verified_bytes = compared_bytes_};
  }

 private:
  [[nodiscard]] bool needs_whole_tree() const override { return true; }

  void read_tree(RemoteTree& tree, DiskTasks& /*tasks*/, DiskTasks::Completion completion) override {
    compared_bytes_ = 0;
    if (!has_object_files(tree.get_index().files, *object_)) record_->has_corrupt_output = true;
    tree.fetch_layout([this, &tree, completion = std::move(completion)](TimePoint /*now*/) {
      tree.fetch_stream(std::array{ByteRange{0, object_->size_bytes}},
                        std::bind_front(&TreeSink::compare_bytes, this), completion);
    });
  }

  Result<> compare_bytes(uint64_t offset, ByteSpan bytes) {
    if (!matches_object_bytes(*object_, offset, bytes)) record_->has_corrupt_output = true;
    compared_bytes_ += bytes.size();
    return {};
  }

  Result<> commit_tree() override {
    if (compared_bytes_ != object_->size_bytes) record_->has_partial_output = true;
    return {};
  }

  const ContentObject* object_;
  ClientRecord* record_;
  uint64_t compared_bytes_ = 0;
};

}  // namespace

std::unique_ptr<FetchOutput> make_tree_sink(const ContentObject& object, Executor& executor,
                                            ClientRecord& record) {
  return std::make_unique<TreeSink>(object, executor, record);
}

}  // namespace rankcast::testbed
