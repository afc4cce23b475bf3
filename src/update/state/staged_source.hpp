// Which publication is staged for an output, so that an offline commit can refuse one that the console knows
// to be withdrawn or replaced. Every function blocks.
#pragma once

#include <functional>

#include "content/name.hpp"
#include "content/name_record.hpp"
#include "update/state/state_directory.hpp"

namespace rankcast {

struct StagedSource {
  ContentReference version;
  uint64_t sequence_number = 0;  ///< Of the name of the version.
  std::string requested_name;    ///< It differs from the name of the version if it is a channel.
  std::vector<std::filesystem::path> channel_directories;  ///< See load_all_channel_records().

  /// The channel records that were saved before the fetch. It has found the version despite them.
  std::vector<NameRecord> initial_records;
};

/// Calls record_staged_source(). It runs under the lock, after the previous version has ceased to be staged
/// and before the new one is, so no version is ever staged with another one's source.
using SourceRecorder = std::function<Result<>()>;
Result<> record_staged_source(FileSystem& file_system, const std::filesystem::path& output_path,
                              const StagedSource& source);

/// It is also true if the record is damaged.
bool has_staged_source(FileSystem& file_system, const std::filesystem::path& output_path);

struct StagedPublication {
  ContentReference version;
  uint64_t sequence_number = 0;     ///< 0 if an earlier release has staged it.
  std::filesystem::path directory;  ///< It holds the source.
  bool is_parked = false;           ///< See parked_versions.hpp.
};

std::vector<StagedPublication> list_staged_publications(FileSystem& file_system,
                                                        const std::filesystem::path& output_path);

/// Fails with ErrorCode::kUnavailable if `known`, which the output has stored at `known_number`, is a later
/// publication of the name of `version`. That record is then an outdated router's.
Result<> check_record_order(const ContentReference& version, uint64_t sequence_number,
                            const ContentReference& known, uint64_t known_number);

/// Returns the path of the empty file that marks the current source as withdrawn, if there is a source. A
/// command that lacks the lock can create it.
std::optional<std::filesystem::path> find_withdrawal_path(FileSystem& file_system,
                                                          const std::filesystem::path& state_path);
bool is_staged_source_withdrawn(FileSystem& file_system, const std::filesystem::path& state_path);

/// Creates that file. It ignores errors.
void create_withdrawal_file(FileSystem& file_system, const std::filesystem::path& path);

/// Fails with ErrorCode::kNotFound if the source is marked as withdrawn, or if the console has since saved a
/// record that moves the channel elsewhere.
/// `directory` holds the source.
Result<> check_staged_source(const StateDirectory& state, const std::filesystem::path& directory);
Result<> remove_staged_source(const StateDirectory& state);

}  // namespace rankcast
