// The C API, as a wrapper of the C++ API. No exception leaves this file.
#include <cstring>

#include "library/c_boundary.hpp"
#include "rankcast/publish.h"
#include "rankcast/publish.hpp"

namespace studio = rankcast::studio;
using rankcast::client::catch_errors;
using rankcast::client::check_argument;
using rankcast::client::check_pointer;
using rankcast::client::convert_list;
using rankcast::client::convert_optional_text;

struct rankcast_publisher : studio::Publisher {
  using Publisher::Publisher;
};

struct rankcast_token_issuer : studio::TokenIssuer {
  using TokenIssuer::TokenIssuer;
};

namespace {

/// A program that was compiled with an earlier header has only `earlier_size_bytes` of the fields.
template <class Struct>
Struct check_struct(const Struct* pointer, const char* parameter_name,
                    size_t earlier_size_bytes = sizeof(Struct)) {
  const size_t size_bytes = check_pointer(pointer, parameter_name)->struct_size;
  check_argument(size_bytes == sizeof(Struct) || size_bytes == earlier_size_bytes,
                 "{}->struct_size is {}, but this library expects {}; use the initializer macro",
                 parameter_name, size_bytes, sizeof(Struct));
  Struct extended{};
  std::memcpy(&extended, pointer, size_bytes);
  return extended;
}

studio::Options convert_publisher_options(const rankcast_publisher_options& options) {
  studio::Options converted{.origins = convert_list(options.origins),
                            .private_key_path = check_pointer(options.private_key_path, "private_key_path"),
                            .identity_path = convert_optional_text(options.identity_path),
                            .network_key_path = convert_optional_text(options.network_key_path)};
  if (options.timeout_s != 0) converted.timeout = std::chrono::duration<double>(options.timeout_s);
  if (options.on_progress != nullptr) {
    converted.on_progress = [options](const studio::Progress& progress) {
      const rankcast_publish_progress converted_progress{progress.phase.c_str(), progress.completed_bytes,
                                                         progress.total_bytes, progress.stall_reason.c_str()};
      return options.on_progress(options.user_data, &converted_progress);
    };
  }
  if (options.on_warning != nullptr) {
    converted.on_warning = [options](const std::string& message) {
      options.on_warning(options.user_data, message.c_str());
    };
  }
  return converted;
}

studio::Request convert_request(const rankcast_publish_request* given_request) {
  const auto request = check_struct(given_request, "request", offsetof(rankcast_publish_request, product));
  return {.source_path = check_pointer(request.source_path, "source_path"),
          .name = check_pointer(request.name, "name"),
          .base_names = convert_list(request.base_names),
          .is_embargoed = request.is_embargoed,
          .compression_level =
              request.compression_level == 0 ? std::nullopt : std::optional(request.compression_level),
          .trusted_key_files = convert_list(request.trusted_key_files),
          .product = convert_optional_text(request.product),
          .component = convert_optional_text(request.component),
          .adopted_names = convert_list(request.adopted_names),
          .priority = request.priority == nullptr ? std::nullopt : std::optional(*request.priority),
          .excluded_patterns = convert_list(request.excluded_patterns)};
}

std::optional<std::chrono::system_clock::time_point> convert_release_time(uint64_t release_time_us) {
  using Clock = std::chrono::system_clock;
  constexpr uint64_t kMaxTimeUs = Clock::duration::max() / std::chrono::microseconds(1);
  check_argument(release_time_us <= kMaxTimeUs, "release_time_us is {}, but must be at most {}",
                 release_time_us, kMaxTimeUs);
  if (release_time_us == 0) return std::nullopt;
  return Clock::time_point(std::chrono::microseconds(release_time_us));
}

uint64_t count_microseconds(std::optional<std::chrono::system_clock::time_point> time) {
  return time ? time->time_since_epoch() / std::chrono::microseconds(1) : 0;
}

}  // namespace

const char* rankcast_get_publisher_error_message() { return rankcast::client::last_error_message.data(); }

rankcast_status rankcast_create_publisher(const rankcast_publisher_options* options,
                                          rankcast_publisher** publisher) {
  return catch_errors([&] {
    *check_pointer(publisher, "publisher") = nullptr;
    *publisher = new rankcast_publisher(convert_publisher_options(check_struct(options, "options")));
  });
}

void rankcast_destroy_publisher(rankcast_publisher* publisher) { delete publisher; }

rankcast_status rankcast_publish_version(const rankcast_publisher* publisher,
                                         const rankcast_publish_request* request,
                                         rankcast_publication* publication) {
  return catch_errors([&] {
    const studio::Publication result =
        check_pointer(publisher, "publisher")->publish_version(convert_request(request));
    if (publication == nullptr) return;
    *publication = {.size_bytes = result.size_bytes,
                    .stored_bytes = result.stored_bytes,
                    .update_bytes = result.update_bytes};
    result.content_id.copy(publication->content_id, sizeof publication->content_id - 1);
  });
}

rankcast_status rankcast_unpublish_name(const rankcast_publisher* publisher, const char* name) {
  return catch_errors(
      [&] { check_pointer(publisher, "publisher")->unpublish_name(check_pointer(name, "name")); });
}

rankcast_status rankcast_force_unpublish_name(const rankcast_publisher* publisher, const char* name) {
  return catch_errors(
      [&] { check_pointer(publisher, "publisher")->force_unpublish_name(check_pointer(name, "name")); });
}

rankcast_status rankcast_release_name(const rankcast_publisher* publisher, const char* name,
                                      uint64_t release_time_us) {
  return catch_errors([&] {
    check_pointer(publisher, "publisher")
        ->release_name(check_pointer(name, "name"), convert_release_time(release_time_us));
  });
}

rankcast_status rankcast_set_channel(const rankcast_publisher* publisher, const char* channel,
                                     const char* name, uint64_t* channel_version) {
  return catch_errors([&] {
    const uint64_t version =
        check_pointer(publisher, "publisher")
            ->set_channel(check_pointer(channel, "channel"), check_pointer(name, "name"));
    if (channel_version != nullptr) *channel_version = version;
  });
}

rankcast_status rankcast_set_channel_at_release(const rankcast_publisher* publisher, const char* channel,
                                                const char* name, uint64_t* channel_version) {
  return catch_errors([&] {
    const uint64_t version =
        check_pointer(publisher, "publisher")
            ->set_channel_at_release(check_pointer(channel, "channel"), check_pointer(name, "name"));
    if (channel_version != nullptr) *channel_version = version;
  });
}

rankcast_status rankcast_preview_version(
    const rankcast_publisher* publisher, const rankcast_publish_request* request,
    void (*on_update)(void* user_data, const rankcast_update_preview* update), void* user_data) {
  return catch_errors([&] {
    check_argument(on_update != nullptr, "on_update is NULL");
    for (const auto& update :
         check_pointer(publisher, "publisher")->preview_version(convert_request(request))) {
      std::vector<const char*> deleted_paths(update.deleted_paths.size() + 1);
      std::ranges::transform(update.deleted_paths, deleted_paths.begin(), &std::string::c_str);
      const rankcast_update_preview converted{update.installed_name.c_str(), update.is_replaced,
                                              update.download_bytes, deleted_paths.data()};
      on_update(user_data, &converted);
    }
  });
}

rankcast_status rankcast_list_embargoed_builds(const rankcast_publisher* publisher, const char* name_prefix,
                                               void (*on_build)(void* user_data,
                                                                const rankcast_embargoed_build* build),
                                               void* user_data) {
  return catch_errors([&] {
    check_argument(on_build != nullptr, "on_build is NULL");
    for (const auto& build : check_pointer(publisher, "publisher")
                                 ->list_embargoed_builds(name_prefix != nullptr ? name_prefix : "/")) {
      const rankcast_embargoed_build converted{build.name.c_str(), build.content_id.c_str(),
                                               build.stored_bytes, count_microseconds(build.publish_time),
                                               count_microseconds(build.release_time)};
      on_build(user_data, &converted);
    }
  });
}

rankcast_status rankcast_list_channel_history(const rankcast_publisher* publisher, const char* channel,
                                              void (*on_change)(void* user_data,
                                                                const rankcast_channel_change* change),
                                              void* user_data) {
  return catch_errors([&] {
    check_argument(on_change != nullptr, "on_change is NULL");
    for (const auto& change :
         check_pointer(publisher, "publisher")->list_channel_history(check_pointer(channel, "channel"))) {
      const rankcast_channel_change converted{change.version, change.name.c_str(), change.content_id.c_str(),
                                              count_microseconds(change.set_time), change.is_scheduled};
      on_change(user_data, &converted);
    }
  });
}

rankcast_status rankcast_create_token_issuer(const char* issuer_key_path, rankcast_token_issuer** issuer) {
  return catch_errors([&] {
    *check_pointer(issuer, "issuer") = nullptr;
    *issuer = new rankcast_token_issuer(check_pointer(issuer_key_path, "issuer_key_path"));
  });
}

rankcast_status rankcast_issue_token(const rankcast_token_issuer* issuer, const char* name_prefix,
                                     const char* console_public_key, double lifetime_s, char* token) {
  return catch_errors([&] {
    const std::string text = check_pointer(issuer, "issuer")
                                 ->issue_token(check_pointer(name_prefix, "name_prefix"),
                                               check_pointer(console_public_key, "console_public_key"),
                                               std::chrono::duration<double>(lifetime_s));
    rankcast::client::copy_to_buffer(text, check_pointer(token, "token"), RANKCAST_TOKEN_SIZE);
  });
}

void rankcast_destroy_token_issuer(rankcast_token_issuer* issuer) { delete issuer; }
