// The C++ API of librankcast: fetches one name into one file or directory, in the background. It needs C++17.
//
//   rankcast::client::Options options;
//   options.name = "/cilverne/starfall/patch-1.2";
//   options.output_path = "patch.bin";
//   options.trusted_key_files = {"publisher.pub"};
//   options.paths = {rankcast::client::parse_path("192.0.2.1:6363,interface=eth0")};
//   rankcast::client::Fetch fetch(options);
//   const rankcast::client::Outcome outcome = fetch.wait_for_outcome();
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#pragma GCC visibility push(default)
namespace rankcast::client {

/// The values up to kIoError are the exit codes of `rankcast fetch`.
enum class Status {
  kOk = 0,
  kOtherError = 1,
  kInvalidArgument = 2,
  kUnavailable = 3,  ///< The timeout or the deadline has expired. A later fetch resumes.
  kNotFound = 4,     ///< The name does not exist, or has been withdrawn during the fetch.
  kUntrusted = 5,    ///< No trusted key has signed the name, or it is under embargo.
  kIoError = 6,      ///< A local file operation has failed, or another fetch has the same output.
  kMismatch = 7,     ///< The output differs from the name (Mode::kVerify), or is not a whole version.
  kCancelled = 8,
  kNotEntitled = 10,  ///< The name is restricted, and the token is missing or refused. The command exits 8.
};

/// Thrown for the errors that a call detects before it returns.
class Exception : public std::runtime_error {
 public:
  Exception(Status status, const std::string& message) : std::runtime_error(message), status_(status) {}
  [[nodiscard]] Status get_status() const { return status_; }

 private:
  Status status_;
};

/// One local link. A fetch uses all of its paths at once.
struct Path {
  /// HOST:PORT each. The path starts with the first router. It uses the others, and those to which they refer
  /// it, if they raise its goodput. A mirror's path has only https://HOST/PREFIX.
  std::vector<std::string> routers;

  /// If not empty, the path uses only this network interface. In Options::paths, "auto" stands for one path
  /// per wired Ethernet interface with a default route, present or later. "all" adds the interfaces that can
  /// be metered, and applies `is_backup` and `budget_bytes` only to each of those.
  std::string interface_name;
  std::string source_address;  ///< If not empty, the path uses only this local IP address.
  std::string label;       ///< For messages. The default is the first router, or the text of parse_path().
  bool is_backup = false;  ///< A backup path is used only while no other path delivers data.

  /// The path is closed before its IP bytes, in both directions, exceed this value.
  std::optional<std::uint64_t> budget_bytes;
  bool is_pinned = false;  ///< The path ignores referrals, and uses only `routers`.

  /// If not empty, the file in which the path remembers the routers that it was referred to. Paths can share
  /// it.
  std::filesystem::path router_cache_path;

#ifdef __cpp_impl_three_way_comparison
  bool operator==(const Path&) const = default;
#endif
};

/// Parses the syntax of --via:
/// ADDRESS[,ADDRESS]...[,interface=NAME][,source=IP][,budget=SIZE][,backup][,pinned][,cache=FILE][,label=TEXT]
Path parse_path(std::string_view text);

struct TrustedKey {
  std::string pem;                ///< A publisher's Ed25519 public key, the output of `export-key`, or both.
  std::string name_prefix = "/";  ///< The key is trusted only for the names under this prefix.
};

enum class PathState {
  kConnecting,
  kActive,
  kSilent,   ///< The router has stopped responding.
  kStandby,  ///< A backup path that is not needed, or any path of a paused or finished fetch.
  kBudgetExhausted,
  kRemoved,
};

struct PathProgress {
  std::string label;
  PathState state = PathState::kConnecting;
  bool uses_tcp = false;  ///< The path has fallen back from UDP.
  std::string router;     ///< The numeric address of the router in use. Empty until it is resolved.
  std::string problem;    ///< Why the path delivers nothing, such as "no response". Empty if it works.
  std::uint64_t bytes_received = 0;  ///< UDP or TLS payload.
  std::uint64_t bytes_sent = 0;
};

/// What the name resolves to.
struct Release {
  std::string name;  ///< The published name, which is the target of a channel. Empty until it is known.
  std::uint64_t channel_version = 0;  ///< 0 unless the name is a channel. A rollback also increases it.
  bool is_embargoed = false;
  std::optional<std::uint64_t> release_time_us;  ///< Since the Unix epoch, if a release was scheduled.
  bool is_waiting = false;  ///< For the end of the embargo, or for a later version of the channel.
  std::chrono::duration<double> wait_time{};  ///< The part of Progress::elapsed_time until that wait ended.
};

enum class Phase {
  kResolving,  ///< The name, or a wait for its release.
  kScanning,   ///< Reads the output, and plans the update.
  kDownloading,
  kVerifying,   ///< Syncs and reads back the staged files, and confirms that the record is current.
  kCommitting,  ///< Also the phase of a finished fetch.
};

struct Progress {
  // Empty until the name is resolved. They change, and the byte counts restart, if the name gets other
  // content.
  std::optional<std::uint64_t> size_bytes;
  std::string content_id;  ///< Hexadecimal.
  std::string sha256;      ///< Hexadecimal.

  std::uint64_t verified_bytes = 0;
  std::uint64_t resumed_bytes = 0;  ///< The part of `verified_bytes` that an earlier fetch has left on disk.
  std::uint64_t slices_received = 0;
  std::uint64_t slices_non_innovative = 0;
  std::uint64_t slices_corrupt = 0;
  std::chrono::duration<double> elapsed_time{};
  std::vector<PathProgress> paths;  ///< In the order of their addition. A removed path keeps its index.
  Release release;
  Phase phase = Phase::kResolving;

  // Mode::kEstimate ends with both. Other modes have those that they know.
  std::optional<std::uint64_t> download_bytes;  ///< Without packet headers and repairs.
  std::optional<std::uint64_t> disk_bytes;      ///< The free space that the installation needs.

  /// After a success: false if too few origins were reachable, so that the name can have a newer record.
  bool is_confirmed_by_origins = false;

  /// The part of `download_bytes` that has arrived. In an update, it shows the progress of
  /// Phase::kDownloading better than `verified_bytes` does.
  std::uint64_t downloaded_bytes = 0;

  bool is_queued = false;  ///< Its Queue has paused the fetch for another one.

  /// The verified content bytes that mirrors have supplied. A change of the content does not restart it.
  std::uint64_t mirror_bytes = 0;
};

/// A router whose port is full serves a few fetches at their full rate, while the others wait.
struct Turn {
  /// A router has asked the fetch to wait, and no other one delivers. The timeout does not run meanwhile.
  bool is_waiting = false;

  // Both count from the snapshot, and can change as other fetches start.
  std::chrono::duration<double> start_delay{};  ///< Is 0 unless the fetch waits.
  std::chrono::duration<double> finish_delay{};
};

/// Describes the files of a version. Progress has its content ID and its Release.
struct NameInfo {
  std::uint64_t publish_time_us = 0;  ///< Since the Unix epoch.
  std::string publisher_key;          ///< Hexadecimal.

  // These are unknown under embargo.
  std::optional<std::uint64_t> size_bytes;  ///< As installed.
  std::uint64_t entry_count = 0;            ///< Files, directories and links.
  bool is_directory = false;
  std::string sha256;  ///< Hexadecimal. Empty for a directory.
};

/// With Status::kOk, the output is complete, verified and durable.
struct Outcome {
  Status status = Status::kOk;
  std::string message;  ///< Empty on success. It can have several lines.

  /// With Status::kMismatch: the paths in the output directory that are missing or differ, or the name of a
  /// single file. It is empty if only an update is in progress.
  std::vector<std::string> damaged_paths;

  /// With Status::kOk: the new paths of the files that were in the version's way, and that can be the user's.
  std::vector<std::string> displaced_paths;

  std::optional<NameInfo> info;                           ///< With Mode::kInspect and Status::kOk.
  std::shared_ptr<const std::vector<std::uint8_t>> data;  ///< With Mode::kMemory and Status::kOk.

  /// Not empty if Options::keeps_later_version has left this version installed or staged.
  std::string later_version_name;
};

enum class Mode {
  kInstall,  ///< Creates, updates or repairs the output.
  kVerify,   ///< Compares the output with the name, and leaves it unchanged.
  kPreload,  ///< Downloads what kInstall will need, also under embargo, and leaves the output unchanged.
  kResolve,  ///< Only fills in Progress::release, also under embargo. Options::output_path can be empty.

  // Options::output_path can be empty.
  kInspect,  ///< Fills in Outcome::info, also under embargo.
  kMemory,   ///< Fetches a single file into Outcome::data.

  /// Like kInstall, but leaves the output unchanged until commit_output(). The program can run meanwhile.
  kStage,

  /// Fills in Progress::download_bytes and Progress::disk_bytes for kInstall or, under embargo, for kPreload.
  /// It changes nothing.
  kEstimate,
};

/// Returns whether an interrupted fetch has left parts of two versions in the directory `output_path`. A
/// launcher must then call recover_output() before it starts the program. It does not use the network.
bool is_update_in_progress(const std::filesystem::path& output_path);

/// Deletes what unfinished fetches and preloads have stored for `output_path`, after it has done what
/// recover_output() does. It blocks, and needs no network. Throws like recover_output(), also while a fetch
/// runs.
void discard_partial_fetch(const std::filesystem::path& output_path);

enum class RecoveryAction {
  kNone,        ///< No update was in progress.
  kCompleted,   ///< The output has the new version.
  kRolledBack,  ///< The output has the previous version.
};

struct Recovery {
  RecoveryAction action = RecoveryAction::kNone;
  std::vector<std::string> displaced_paths;  ///< See Outcome.
};

/// Completes or rolls back an interrupted update, without the network. It blocks while it reads the changed
/// files. Throws Exception: Status::kMismatch if only a fetch can make the output whole, or Status::kIoError.
Recovery recover_output(const std::filesystem::path& output_path);

/// Installs what a fetch with Mode::kStage has staged, without the network. It blocks while it reads the
/// staged files. The status is kNotFound if nothing is staged, and kIoError if a listed file has changed
/// since.
Outcome commit_output(const std::filesystem::path& output_path);

struct InstalledComponent {
  /// PRODUCT/COMPONENT or, without a statement, its name. If a release before 0.5.0 has installed it, each
  /// name that it can have, separated by " or ".
  std::string name;
  std::string version_name;  ///< Empty if a release before 0.5.0 has installed it.
  std::string channel;       ///< Of its last fetch. Empty if that was by name.
  bool has_statement = false;
  int priority = 0;
  std::uint64_t size_bytes = 0;
  std::uint64_t overridden_count = 0;  ///< Of its files that another component overrides.
};

/// Returns the components in the directory `output_path`. Each overrides the files of those before it. It
/// blocks, needs no network and no lock, and throws Exception.
std::vector<InstalledComponent> list_installed_components(const std::filesystem::path& output_path);

/// Deletes the unmodified files that only the component `name` lists, and restores those that it has
/// overridden. It blocks, and needs no network. The status is kNotFound if `name` is not installed, and
/// kMismatch if a fetch must repair the output first.
Outcome uninstall_component(const std::filesystem::path& output_path, const std::string& name);

/// Returns a new secret for Options::console_key.
std::string generate_console_key();

/// Returns what a login service needs to issue a token for that secret. Throws Exception.
std::string derive_console_public_key(std::string_view console_key);

class __attribute__((visibility("hidden"))) FetchQueue;

/// Runs several fetches under one rate limit, and with one budget for each Path::label. One of them downloads
/// at a time: that with the highest Options::priority, and among those the oldest. The others are paused,
/// unless they verify, commit or wait for a release. A change takes effect within about 200 ms. It is
/// thread-safe, its copies share their state, and it may be destroyed before its fetches.
class Queue {
 public:
  Queue();

  /// nullopt removes the limit. A fetch's own limit applies too. Throws Exception for a value below the
  /// minimum.
  void set_rate_limit(std::optional<double> rate_limit_bps);

 private:
  friend class Fetch;
  std::shared_ptr<FetchQueue> state_;
};

struct Options {
  std::string name;  ///< NAME, NAME@CONTENT_ID or a channel.
  std::filesystem::path output_path;
  std::vector<Path> paths;  ///< Can be empty if Fetch::add_path() follows.

  // At least one key is required.
  std::vector<TrustedKey> trusted_keys;
  std::vector<std::string> trusted_key_files;  ///< FILE or FILE=/NAME_PREFIX each.

  std::chrono::duration<double> timeout = std::chrono::seconds(60);  ///< The longest time without progress.
  std::optional<std::chrono::duration<double>> deadline;  ///< The longest total time, pauses included.
  std::optional<double> rate_limit_bps;  ///< IP bits per second over all paths; at least 100,000.
  bool is_background = false;            ///< See Fetch::set_background().

  // The callbacks run on the fetch's thread, one at a time. They must return quickly, and must not throw,
  // destroy the fetch or wait for it. They can run before the constructor of Fetch has returned.
  std::function<void(const Progress&)> on_progress;  ///< Ten times per second, and once at the end.
  std::function<void(const Outcome&)> on_outcome;    ///< Exactly once, as the last callback.

  Mode mode = Mode::kInstall;

  // The timeout does not run during either wait, but the deadline does. The progress is updated once per
  // second.
  bool waits_for_release = false;           ///< Otherwise an embargo gives Status::kUntrusted.
  std::uint64_t after_channel_version = 0;  ///< The fetch waits until a channel has a higher version.

  /// Keeps the newest version of each channel, so that no later fetch accepts an older one. The default is
  /// .rankcast-channels beside the output.
  std::filesystem::path state_directory;

  /// Limits the memory for data in flight, which otherwise follows the paths' bandwidth-delay product. The
  /// default is 256 MiB, and the minimum is 1 MiB.
  std::optional<std::uint64_t> window_limit_bytes;

  /// With Mode::kMemory, a larger file gives Status::kInvalidArgument before its download.
  std::uint64_t max_memory_bytes = std::uint64_t{64} << 20;

  /// For a channel of preloads: the fetch changes nothing if the channel's target precedes an installed or
  /// staged version, unless this channel has led to that one. It also applies to Mode::kPreload.
  bool keeps_later_version = false;

  /// An update of a directory does not read the files that it keeps, if they still have the size and the
  /// modification time of their last verification. Its time then depends only on the changed files: 19.5
  /// instead of 29.7 s for 367 of 987 MB on a modelled hard disk (journal/disk-pipeline.md). It is off
  /// because Status::kOk then does not vouch for the kept files: a failing disk, or a program that restores
  /// the time, can have changed them. Turn it on for small patches of a large game on a slow disk, if the
  /// launcher also offers a repair, which is a fetch without it.
  bool trusts_unchanged_files = false;

  std::optional<Queue> queue;
  int priority = 0;  ///< In `queue`.

  /// Returns a token for `name` from the studio's login service, which needs `console_public_key` to issue
  /// it. It is called only if a trusted key restricts the name: at the start, and again before the token
  /// expires. It runs on a thread of its own, and may block, but the outcome waits for it. After an
  /// exception, the fetch continues while its previous token is valid.
  std::function<std::string(const std::string& console_public_key)> get_token;

  /// A result of generate_console_key(), with which a token serves several fetches. The default is a new key.
  std::string console_key;

  /// The HTTP proxy of TCP connections to routers and mirrors: http://[USER:PASSWORD@]HOST:PORT, or "none".
  /// The default is the environment variable https_proxy or all_proxy. no_proxy applies to both.
  std::string proxy;
};

class __attribute__((visibility("hidden"))) ConnectionPool;

/// Keeps the connection of a successful fetch open for 30 s. A later fetch with equal paths and proxy
/// continues on it, without a DNS lookup, a handshake or a slow start. It is thread-safe, its copies share
/// their connections, and it may be destroyed before its fetches.
class Client {
 public:
  Client();

 private:
  friend class Fetch;
  std::shared_ptr<ConnectionPool> pool_;
};

/// A running fetch. All methods are thread-safe, and have no effect after the fetch has ended.
class Fetch {
 public:
  /// Reads the keys, locks the staging file and starts the fetch. It never waits for the network.
  /// A fetch with the output path of an interrupted one resumes it, and first does what recover_output()
  /// does. Throws Exception.
  explicit Fetch(Options options);

  /// The same, on an idle connection of `client` if it has one for these paths.
  Fetch(const Client& client, Options options);

  /// Cancels the fetch and waits for its thread.
  ~Fetch();

  /// Returns the path's index in Progress::paths. Throws Exception for an invalid path. A missing interface
  /// or a failed DNS lookup is not an error: the path reports it as its problem, and retries.
  std::size_t add_path(const Path& path);

  /// Throws Exception if `index` has never been a path.
  void remove_path(std::size_t index);

  /// nullopt removes the limit. Throws Exception for a value below the minimum.
  void set_rate_limit(std::optional<double> rate_limit_bps);

  /// Replaces Options::priority.
  void set_priority(int priority);

  /// In the background, the fetch uses only the capacity that other traffic leaves on its links.
  void set_background(bool is_background);

  /// Stops all traffic, all use of the disk and the timeout until resume_transfer(). A commit that has begun
  /// still ends.
  void pause_transfer();
  void resume_transfer();

  /// Ends the fetch with Status::kCancelled, unless it is already complete. The staged data stays.
  void cancel_transfer();

  /// Returns a snapshot that is at most 100 ms old, or the final one.
  [[nodiscard]] Progress get_progress() const;

  /// Returns what the routers expect, from the same snapshot. Is empty unless they order their service.
  [[nodiscard]] std::optional<Turn> get_turn() const;

  Outcome wait_for_outcome() const;

  /// Returns nullopt if the fetch still runs after `timeout`.
  std::optional<Outcome> wait_for_outcome(std::chrono::milliseconds timeout) const;

 private:
  Fetch(const std::shared_ptr<ConnectionPool>& pool, Options options);

  class __attribute__((visibility("hidden"))) Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace rankcast::client
#pragma GCC visibility pop
