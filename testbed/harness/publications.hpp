// Puts the scenario's objects on their origins, in setup or at their scheduled times.
#pragma once

#include <list>

#include "testbed/emulator/emulator.hpp"
#include "testbed/harness/run_context.hpp"
#include "testbed/import/store_import.hpp"

namespace rankcast::testbed {

class Publications {
 public:
  Publications(RunContext& context, const Emulator& emulator);

  /// Writes the source files. Contents that `rankcast publish` cannot place in setup go directly into the
  /// stores, so call it before the origins start.
  void prepare_contents();

  /// Starts the publishes that are due at the scenario time `time`, which is negative in setup. Returns the
  /// contents whose last scheduled publish has just succeeded. Throws if a publish of the setup fails.
  std::vector<size_t> poll_publishes(Duration time);

  /// Returns whether every publish that starts by `time` has ended.
  [[nodiscard]] bool is_finished(Duration time) const;

  /// Returns the files in which the origin stores the bytes of the content's published objects.
  [[nodiscard]] std::vector<std::filesystem::path> list_payload_paths(size_t origin_index,
                                                                      size_t content_index) const;

  /// Returns the scheduled publishes, and the publishers that have crashed.
  [[nodiscard]] const RunRecord& get_record() const { return record_; }

 private:
  struct Publish {
    Publish(size_t index, Command command) : object_index(index), process(std::move(command)) {}

    size_t object_index;
    HostProcess process;
  };

  [[nodiscard]] const ContentGroup& get_content(size_t object_index) const;
  [[nodiscard]] std::filesystem::path get_source_path(size_t object_index) const;
  void import_content(const ContentGroup& content);
  ImportRequest make_import_request(size_t object_index);
  void write_source(size_t object_index);
  void start_publish(size_t object_index);

  /// Returns the result once the process has ended.
  std::optional<PublishRecord> poll_result(Publish& publish, Duration time);

  RunContext* context_;
  const Emulator* emulator_;
  const Scenario* scenario_;
  std::multimap<Duration, size_t> waiting_objects_;  ///< By start time.
  std::list<Publish> running_publishes_;
  std::vector<std::optional<ContentId>> content_ids_;  ///< By object.
  std::vector<size_t> success_counts_;                 ///< By content.
  RunRecord record_;
};

/// The time that poll_publishes() and is_finished() take during setup.
inline constexpr Duration kSetupTime = -1s;

}  // namespace rankcast::testbed
