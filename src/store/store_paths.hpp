// The layout of a store directory. File names are hexadecimal digests, so no content name reaches a path.
#pragma once

#include <filesystem>

#include "content/name.hpp"

namespace rankcast {

inline std::filesystem::path get_content_directory(const std::filesystem::path& store_directory) {
  return store_directory / "content";
}

inline std::filesystem::path get_record_directory(const std::filesystem::path& store_directory) {
  return store_directory / "records";
}

/// Has a second copy of each file of the record directory.
inline std::filesystem::path get_mirror_directory(const std::filesystem::path& store_directory) {
  return store_directory / "mirror";
}

inline std::filesystem::path get_fingerprint_directory(const std::filesystem::path& store_directory) {
  return store_directory / "fingerprint";
}

/// Exists from the detection of a restore until every content has been verified.
inline std::filesystem::path get_unverified_marker_path(const std::filesystem::path& store_directory) {
  return store_directory / "unverified";
}

/// The file is a plain copy: byte i of the content is at offset i.
inline std::filesystem::path get_payload_path(const std::filesystem::path& store_directory,
                                              const ContentId& content_id) {
  return get_content_directory(store_directory) / (to_string(content_id) + ".data");
}

inline std::filesystem::path get_hash_pages_path(const std::filesystem::path& store_directory,
                                                 const ContentId& content_id) {
  return get_content_directory(store_directory) / (to_string(content_id) + ".hashes");
}

/// Has a second copy of the hash pages of a content that lacks generations, from which to rebuild them.
inline std::filesystem::path get_mirrored_pages_path(const std::filesystem::path& store_directory,
                                                     const ContentId& content_id) {
  return get_content_directory(store_directory) / (to_string(content_id) + ".mirror");
}

inline constexpr std::string_view kDamageMarkerExtension = ".damaged";

inline std::filesystem::path get_damage_marker_path(const std::filesystem::path& store_directory,
                                                    const ContentId& content_id) {
  return get_content_directory(store_directory) / to_string(content_id).append(kDamageMarkerExtension);
}

}  // namespace rankcast
