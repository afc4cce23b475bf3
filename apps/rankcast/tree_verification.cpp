#include "apps/rankcast/tree_verification.hpp"

#include "apps/rankcast/publisher_support.hpp"
#include "cli/progress_bar.hpp"
#include "io/posix_file_system.hpp"
#include "update/tree_verifier.hpp"

namespace rankcast {

Verification verify_tree(OutputFetcher fetcher, const Manifest& manifest, const std::filesystem::path& path) {
  ProgressBar progress_bar(detect_progress_style());
  fetcher.handle_tick = [&](TimePoint now, FetchNode& node) {
    const FetchProgress progress = node.get_progress();
    progress_bar.add_sample(now, {"hashing", progress.verified_bytes, progress.size_bytes.value_or(0)});
  };
  PosixFileSystem file_system;
  std::shared_ptr<TreeVerifier> verifier;
  get_or_throw(fetcher.fetch_content(to_string(get_reference(manifest)), [&](Executor& executor) {
    return verifier = std::make_shared<TreeVerifier>(file_system, executor, path);
  }));

  const TreeIndex& index = verifier->get_index();
  Verification result{.report = describe_tree(manifest, summarize_tree(index.files, index.file_hash))};
  const bool is_updating = verifier->is_update_in_progress();
  result.report["update_in_progress"] = is_updating;
  if (is_updating) result.differences = "\n  update in progress";
  nlohmann::json& damaged = result.report["damaged"] = nlohmann::json::array();
  for (const auto& [entry_path, reason] : verifier->list_damaged_entries()) {
    damaged.push_back({{"path", entry_path}, {"reason", reason}});
    result.differences += fmt::format("\n  {}: {}", reason, entry_path);
  }
  result.report["matches"] = result.differences.empty();
  if (!result.differences.empty()) result.differences += "\n  run `rankcast fetch` to repair it";
  return result;
}

}  // namespace rankcast
