// `rankcast verify` for a tree.
#pragma once

#include <nlohmann/json.hpp>

#include "studio_operations/output_fetcher.hpp"

namespace rankcast {

struct Verification {
  nlohmann::json report;
  std::string differences;  ///< An indented line for each, after a line break. Empty if `path` matches.
};

/// Compares the directory or file at `path` with the version that `manifest` describes.
Verification verify_tree(OutputFetcher fetcher, const Manifest& manifest, const std::filesystem::path& path);

}  // namespace rankcast
