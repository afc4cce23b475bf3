// The C++ API of librankcast-publish: publishes versions, and changes their names. It needs C++17.
//
//   rankcast::studio::Options options;
//   options.origins = {"192.0.2.1:6363", "192.0.2.2:6363"};
//   options.private_key_path = "publisher.key";
//   options.identity_path = "build-server.identity";
//   const rankcast::studio::Publisher publisher(options);
//   publisher.publish_version({"build", "/cilverne/starfall/1.2", {"/cilverne/starfall/1.1"}});
//   publisher.set_channel("/cilverne/starfall/stable", "/cilverne/starfall/1.2");
#pragma once

#include <rankcast/fetch.hpp>

#pragma GCC visibility push(default)
namespace rankcast::studio {

// Both are defined in their header, so a program needs no librankcast for them. Status::kMismatch means
// that a name has other content, or is of another kind.
using client::Exception;
using client::Status;

struct Progress {
  std::string phase;  ///< For display, such as "compressing". Each phase has its own byte counts.
  std::uint64_t completed_bytes = 0;
  std::uint64_t total_bytes = 0;  ///< 0 if unknown.
  std::string stall_reason;       ///< Empty unless the operation waits for an origin.
};

struct Options {
  /// HOST:PORT each. A publish needs two, as does an unpublish that adds deltas. See also
  /// set_channel_at_release().
  std::vector<std::string> origins;
  std::filesystem::path private_key_path;

  // Exactly one of these is required.
  std::filesystem::path identity_path;
  std::filesystem::path network_key_path;

  std::chrono::duration<double> timeout = std::chrono::seconds(60);  ///< The longest time without progress.

  // The callbacks run on the thread that has called the operation, and must not throw.

  /// Ten times per second, and at the start of each upload and of its vote. False cancels the call.
  std::function<bool(const Progress&)> on_progress;
  std::function<void(const std::string& message)> on_warning;
};

struct Request {
  std::filesystem::path source_path;  ///< A file or a directory.
  std::string name;
  std::vector<std::string> base_names{};  ///< The previous version, and then older ones that get a delta.
  bool is_embargoed = false;
  std::optional<int> compression_level{};        ///< From 1 to 19; default 9.
  std::vector<std::string> trusted_key_files{};  ///< Public keys of bases that another key has signed.

  // A directory with `base_names` needs both labels. It replaces the other versions with the same two.
  std::string product{};
  std::string component{};
  std::vector<std::string> adopted_names{};  ///< Earlier versions of the component that have no statement.

  /// Of the components that list a file, the one with the highest priority supplies it. The default is that
  /// of the base, or 0.
  std::optional<int> priority{};

  std::vector<std::string> excluded_patterns{};  ///< As for --exclude.
};

/// For a console that has fetched one of the bases or adopted versions by name.
struct UpdatePreview {
  std::string installed_name;
  bool is_replaced = false;  ///< Otherwise the new version is installed beside it.
  std::uint64_t download_bytes = 0;

  /// Without `is_replaced`, only a console that fetches both by one channel deletes them.
  std::vector<std::string> deleted_paths;
};

struct Publication {
  std::string content_id;        ///< Hexadecimal.
  std::uint64_t size_bytes = 0;  ///< Of the files.
  std::uint64_t stored_bytes = 0;
  std::uint64_t update_bytes = 0;  ///< The index and all deltas, or 0 without a base.
};

struct EmbargoedBuild {
  std::string name;
  std::string content_id;
  std::uint64_t stored_bytes = 0;
  std::chrono::system_clock::time_point publish_time;
  std::optional<std::chrono::system_clock::time_point> release_time;  ///< Empty unless it is scheduled.
};

struct ChannelChange {
  std::uint64_t version = 0;
  std::string name;  ///< Of the target. It and `content_id` are empty if the channel was unpublished.
  std::string content_id;
  std::optional<std::chrono::system_clock::time_point> set_time;  ///< Empty for a switch at the release.
  bool is_scheduled = false;                                      ///< The switch has not happened yet.
};

/// The methods block until a majority of the origins has committed the change, and throw Exception otherwise.
/// They are thread-safe. A call that has failed can still take effect, and is safe to repeat.
class Publisher {
 public:
  /// Reads the keys, and resolves the addresses of the origins, as each call does again. Throws Exception.
  explicit Publisher(const Options& options);

  Publication publish_version(const Request& request) const;

  /// Packs the version, but publishes nothing.
  [[nodiscard]] std::vector<UpdatePreview> preview_version(const Request& request) const;

  // Each `name` below is NAME or NAME@CONTENT_ID.

  /// Withdraws a published name or a channel. It fails with Status::kMismatch if the name is public and the
  /// target of a channel.
  void unpublish_name(const std::string& name) const;

  /// Also withdraws the target of a channel. Fetches of that channel then fail until set_channel().
  void force_unpublish_name(const std::string& name) const;

  /// Ends an embargo now or, with `release_time`, has the origins end it then. That replaces an earlier
  /// schedule.
  void release_name(const std::string& name,
                    std::optional<std::chrono::system_clock::time_point> release_time = std::nullopt) const;

  /// Returns the new version of the channel. An older `name` is a rollback.
  std::uint64_t set_channel(const std::string& channel, const std::string& name) const;

  /// Has the origins set the channel at the release of `name`, or now if that is public. Returns the version
  /// that the channel will then have. It needs two origins. Any later change of the channel cancels the
  /// switch.
  std::uint64_t set_channel_at_release(const std::string& channel, const std::string& name) const;

  /// Returns the names under embargo that this publisher's key has signed.
  [[nodiscard]] std::vector<EmbargoedBuild> list_embargoed_builds(const std::string& name_prefix = "/") const;

  /// Returns the oldest change first, and any scheduled switch last.
  [[nodiscard]] std::vector<ChannelChange> list_channel_history(const std::string& channel) const;

 private:
  struct __attribute__((visibility("hidden"))) Context;
  std::shared_ptr<const Context> context_;
};

/// Issues the tokens of a restricted prefix, for a login service. It needs no network, and is thread-safe.
class TokenIssuer {
 public:
  /// Reads the issuer.key of `rankcast keygen --restrict`. It takes about 0.1 s, so keep the object. Throws
  /// Exception.
  explicit TokenIssuer(const std::filesystem::path& issuer_key_path);

  /// Returns a token for the names under `name_prefix`. Only the console that has sent `console_public_key`
  /// can use it. `lifetime` is from 1 s to 366 days. Throws Exception.
  [[nodiscard]] std::string issue_token(const std::string& name_prefix, const std::string& console_public_key,
                                        std::chrono::duration<double> lifetime) const;

 private:
  struct __attribute__((visibility("hidden"))) Key;
  std::shared_ptr<const Key> key_;
};

}  // namespace rankcast::studio
#pragma GCC visibility pop
