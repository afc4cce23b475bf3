// The first half of `rankcast publish` for a tree: it fetches the base versions, and packs the source.
#pragma once

#include "apps/rankcast/command.hpp"
#include "cli/progress_bar.hpp"
#include "io/signal_receiver.hpp"
#include "packer/tree_packer.hpp"
#include "publisher/publisher_node.hpp"

namespace rankcast {

struct TreeArguments {
  std::vector<std::string> base_names;
  std::vector<std::string> trust_specifications;
  std::optional<int> compression_level;
  bool is_embargoed = false;
};

struct PackedSource {
  TreeSummary summary;
  TreeFooter footer;
};

void add_tree_options(CLI::App& command, TreeArguments& arguments);
bool needs_packing(const TreeArguments& arguments, const std::filesystem::path& source_path);

/// Packs `options.source_path` into `temporary_directory`, and makes `options` publish the result.
PackedSource pack_source(const TreeArguments& arguments, const std::filesystem::path& temporary_directory,
                         const SignalReceiver& signals, ProgressBar& progress_bar, PublisherOptions& options);

/// If `options.name` is published as a tree with the files of `options.source_path`, makes `options` sign
/// that content again without an upload. Otherwise it returns no value.
std::optional<PackedSource> reuse_published_tree(const TreeArguments& arguments,
                                                 const SignalReceiver& signals, ProgressBar& progress_bar,
                                                 PublisherOptions& options);

}  // namespace rankcast
