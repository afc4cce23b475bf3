// Which publication is staged for an output, so that an offline commit can refuse one that the console knows
// to be withdrawn or replaced. Every function blocks.
#pragma once

#include <functional>

#include "content/name.hpp"
#include "content/name_record.hpp"
#include "update/state/staged_directories.hpp"

namespace rankcast {

struct StagedSource {
  ContentReference version;
  uint64_t sequence_number = 0;  ///< Of the name of the version.
  std::string requested_name;    ///< It differs from the name of the version if it is a channel.
  std::vector<std::filesystem::path> channel_directories;  ///< See load_all_channel_records().

  /// The channel records that were saved before the fetch. It has found the version despite them.
  std::vector<NameRecord> initial_records;
};

/// Calls record_staged_source(). It runs under the lock, before the record of the version is written to
/// `directory`, so no version is ever staged with another one's source.
using SourceRecorder = std::function<Result<>(const std::filesystem::path& directory)>;
Result<> record_staged_source(FileSystem& file_system, const std::filesystem::path& directory,
                              const StagedSource& source);

struct StagedPublication {
  StagedDirectory directory;
  ContentReference version;      ///< Its name is empty if the source is missing or damaged.
  uint64_t sequence_number = 0;  ///< 0 if an earlier release has staged it.
  std::string requested_name;
  std::filesystem::path channel_directory;
  bool is_damaged = false;
  bool is_withdrawn = false;

  /// Of the empty file that marks this source as withdrawn. A command that lacks the lock can create it.
  std::filesystem::path withdrawal_path;
};

Result<StagedPublication> read_staged_publication(FileSystem& file_system, const StagedDirectory& directory);

/// It needs no lock.
Result<std::vector<StagedPublication>> list_staged_publications(FileSystem& file_system,
                                                                const std::filesystem::path& output_path);

/// Fails with ErrorCode::kUnavailable if `known`, which the output has stored at `known_number`, is a later
/// publication of the name of `version`. That record is then an outdated router's.
Result<> check_record_order(const ContentReference& version, uint64_t sequence_number,
                            const ContentReference& known, uint64_t known_number);

/// Keeps every commit from installing `publication`. It needs no lock.
Result<> mark_withdrawn(FileSystem& file_system, const StagedPublication& publication);

/// Fails if the source in `directory` is damaged, and with ErrorCode::kNotFound if the console has since
/// saved a record that moves the channel elsewhere.
Result<> check_staged_source(FileSystem& file_system, const std::filesystem::path& output_path,
                             const std::filesystem::path& directory);

}  // namespace rankcast
