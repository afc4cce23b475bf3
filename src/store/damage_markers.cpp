#include "store/damage_markers.hpp"

#include "store/store_paths.hpp"

namespace rankcast {

Result<> create_damage_marker(const Store& store, const ContentId& content_id) {
  RANKCAST_RETURN_IF_ERROR(store.get_file_system().open_file(
      get_damage_marker_path(store.get_directory(), content_id), OpenMode::kReadWriteOrCreate));
  return {};
}

Result<> remove_damage_marker(const Store& store, const ContentId& content_id) {
  return store.get_file_system().remove_file(get_damage_marker_path(store.get_directory(), content_id));
}

Result<std::vector<ContentId>> list_damage_markers(const Store& store) {
  const auto file_names =
      store.get_file_system().list_directory(get_content_directory(store.get_directory()));
  RANKCAST_RETURN_IF_ERROR(file_names);
  std::vector<ContentId> content_ids;
  for (const std::string& file_name : *file_names) {
    if (!file_name.ends_with(kDamageMarkerExtension)) continue;
    if (const auto content_id = parse_content_id(std::filesystem::path(file_name).stem().string()))
      content_ids.push_back(*content_id);
  }
  return content_ids;
}

}  // namespace rankcast
