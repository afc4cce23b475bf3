#include "studio_operations/output_fetcher.hpp"

#include "client/file_output.hpp"
#include "config/key_files.hpp"
#include "runtime/platform.hpp"
#include "runtime/thread_pool_executor.hpp"
#include "studio_operations/publisher_context.hpp"

namespace rankcast {

Result<std::shared_ptr<const Manifest>> OutputFetcher::fetch_content(const std::string& name,
                                                                     const OutputFactory& make_output) const {
  FetchOptions options{.faces = make_face_options(Role::kClient),
                       .name = name,
                       .trust_store = trust_store,
                       .timeout = timeout,
                       .resolve = {embargo_policy},
                       .credentials = credentials};
  for (const OriginEndpoint& endpoint : endpoints) {
    options.paths.push_back({.routers = {{.remote = endpoint.address}}, .label = endpoint.label});
  }
  EventLoop loop;
  add_default_socket(loop);
  loop.set_proxy(proxy);
  for (const OriginEndpoint& endpoint : endpoints) loop.set_server_name(endpoint.address, endpoint.label);
  Result<std::shared_ptr<FetchOutput>> output;  // It outlives the threads of the executor.
  ThreadPoolExecutor executor(loop, kFileOutputQueueCount);
  output = make_output(executor);
  RANKCAST_RETURN_IF_ERROR(output);
  FetchNode node(options, **output);
  loop.add_periodic_task(100ms, [&](TimePoint now) { handle_tick(now, node); });
  loop.run_node(node, [&] { return node.get_result().has_value(); });
  return node.get_result()->map([&] { return node.get_manifest(); });
}

std::shared_ptr<Credentials> make_publisher_credentials(const PrivateKey& publisher_key) {
  auto credentials =
      std::make_shared<Credentials>(ConsoleKey{generate_random_seed()}, TokenUse::kAfterRefusal);
  // The token ends with the process, which has the only copy of its console key.
  credentials->finish_renewal(
      IssuerKey(publisher_key).issue_token("/", credentials->get_public_key(), UINT64_MAX));
  return credentials;
}

}  // namespace rankcast
