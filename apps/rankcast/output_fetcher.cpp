#include "apps/rankcast/output_fetcher.hpp"

#include "apps/rankcast/publisher_support.hpp"
#include "client/file_output.hpp"
#include "coding/generation.hpp"
#include "config/key_files.hpp"
#include "io/thread_pool_executor.hpp"

namespace rankcast {
namespace {

class FooterOutput final : public FetchOutput {
 public:
  explicit FooterOutput(Result<TreeFooter>& footer) : footer_(&footer) {}

  void begin_content(TimePoint /*now*/, std::shared_ptr<const Manifest> manifest,
                     FetchOutputListener& listener) override {
    listener_ = &listener;
    const auto index =
        static_cast<GenerationIndex>(get_footer_range(manifest->size_bytes).offset / kGenerationBytes);
    listener.request_range(index, index + 1);
  }

  void handle_generation(TimePoint now, const GenerationKey& /*key*/,
                         std::shared_ptr<const Generation> generation) override {
    *footer_ = parse_tree_footer(generation->get_bytes());
    listener_->handle_output_verified(now);
  }

  void commit_content(TimePoint now) override { listener_->handle_output_result(now, {}); }

 private:
  Result<TreeFooter>* footer_;
  FetchOutputListener* listener_ = nullptr;
};

}  // namespace

Result<std::shared_ptr<const Manifest>> OutputFetcher::fetch_content(const std::string& name,
                                                                     const OutputFactory& make_output) const {
  FetchOptions options{.faces = make_face_options(Role::kClient),
                       .name = name,
                       .trust_store = trust_store,
                       .timeout = timeout,
                       .resolve = {EmbargoPolicy::kAccept}};
  for (const OriginEndpoint& endpoint : endpoints) {
    options.paths.push_back({.routers = {{.remote = endpoint.address}}, .label = endpoint.label});
  }
  EventLoop loop;
  add_default_socket(loop);
  Result<std::shared_ptr<FetchOutput>> output;  // It outlives the threads of the executor.
  ThreadPoolExecutor executor(loop, kFileOutputQueueCount);
  output = make_output(executor);
  RANKCAST_RETURN_IF_ERROR(output);
  FetchNode node(options, **output);
  loop.add_periodic_task(100ms, [&](TimePoint now) { handle_tick(now, node); });
  loop.run_node(node, [&] { return node.get_result().has_value(); });
  return node.get_result()->map([&] { return node.get_manifest(); });
}

Result<TreeFooter> OutputFetcher::fetch_footer(const Manifest& manifest) const {
  Result<TreeFooter> footer;
  if (manifest.format != ContentFormat::kTree) return footer;
  const auto make_output = [&](Executor& /*executor*/) { return std::make_shared<FooterOutput>(footer); };
  RANKCAST_RETURN_IF_ERROR(fetch_content(to_string(get_reference(manifest)), make_output));
  return footer;
}

}  // namespace rankcast
