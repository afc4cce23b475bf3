#include "testbed/simulator/packed_tree.hpp"

#include "coding/generation.hpp"
#include "testbed/disk/simulated_file_system.hpp"
#include "testbed/workload/object_files.hpp"

namespace rankcast::testbed {
namespace {

class PayloadRestorer final : public FetchOutput {
 public:
  PayloadRestorer(std::unique_ptr<FetchOutput> output, ByteSpan content)
      : output_(std::move(output)), content_(content) {}

  void begin_content(TimePoint now, std::shared_ptr<const Manifest> manifest,
                     FetchOutputListener& listener) override {
    output_->begin_content(now, std::move(manifest), listener);
  }

  void handle_generation(TimePoint now, const GenerationKey& key,
                         std::shared_ptr<const Generation> generation) override {
    output_->handle_generation(
        now, key,
        Generation::copy_from(content_.subspan(key.index * kGenerationBytes, generation->get_size())));
  }

  void commit_content(TimePoint now) override { output_->commit_content(now); }
  void discard_content(TimePoint now) override { output_->discard_content(now); }
  [[nodiscard]] bool is_backlogged() const override { return output_->is_backlogged(); }
  [[nodiscard]] bool has_pending_work() const override { return output_->has_pending_work(); }
  [[nodiscard]] std::optional<FetchProgress> get_progress() const override { return output_->get_progress(); }

 private:
  std::unique_ptr<FetchOutput> output_;
  ByteSpan content_;
};

}  // namespace

Result<Bytes> pack_object(const ContentObject& object) {
  SimulatedFileSystem disk;
  RANKCAST_RETURN_IF_ERROR(write_object(disk, "/source", object));
  const auto output = disk.open_file("/content", OpenMode::kReadWriteOrCreate);
  RANKCAST_RETURN_IF_ERROR(output);
  RANKCAST_RETURN_IF_ERROR(pack_directory(disk, "/source", **output, 1));
  return disk.read_file("/content");
}

std::unique_ptr<FetchOutput> restore_payload(std::unique_ptr<FetchOutput> output, ByteSpan content) {
  return std::make_unique<PayloadRestorer>(std::move(output), content);
}

}  // namespace rankcast::testbed
