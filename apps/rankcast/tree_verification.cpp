#include "apps/rankcast/tree_verification.hpp"

#include "apps/rankcast/publisher_support.hpp"
#include "cli/progress_bar.hpp"
#include "io/posix_file_system.hpp"
#include "update/outputs/verifying_output.hpp"

namespace rankcast {

Verification verify_tree(OutputFetcher fetcher, const Manifest& manifest, const std::filesystem::path& path) {
  ProgressBar progress_bar(detect_progress_style());
  fetcher.handle_tick = [&](TimePoint now, FetchNode& node) {
    const FetchProgress progress = node.get_progress();
    progress_bar.add_sample(now, {"hashing", progress.verified_bytes, progress.size_bytes.value_or(0)});
  };
  PosixFileSystem file_system;
  VerificationReport report;
  get_or_throw(fetcher.fetch_content(to_string(get_reference(manifest)), [&](Executor& executor) {
    return make_verifying_output(file_system, executor, path, report);
  }));

  Verification result{describe_tree(manifest, report.summary), report.describe_differences()};
  result.report["update_in_progress"] = report.is_update_in_progress;
  nlohmann::json& damaged = result.report["damaged"] = nlohmann::json::array();
  for (const auto& [entry_path, reason] : report.damaged_entries) {
    damaged.push_back({{"path", entry_path}, {"reason", reason}});
  }
  result.report["matches"] = result.differences.empty();
  if (!result.differences.empty()) result.differences += "\n  run `rankcast fetch` to repair it";
  return result;
}

}  // namespace rankcast
