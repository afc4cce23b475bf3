// The functions for components, through the C APIs, which call the C++ ones.
#include "rankcast/publish.h"
#include "tests/library/phase_fixture.hpp"

namespace rankcast {
namespace {

class ComponentLibraryTest : public PhaseFixture {
 protected:
  [[nodiscard]] std::vector<std::string> list_components() const {
    std::vector<std::string> rows;
    const auto add_row = [](void* list, const rankcast_installed_component* component) {
      static_cast<std::vector<std::string>*>(list)->push_back(
          fmt::format("{} {} {} {}", component->name, component->version_name, component->priority,
                      component->overridden_count));
    };
    EXPECT_EQ(rankcast_list_installed_components(output_path.c_str(), add_row, &rows), RANKCAST_OK);
    return rows;
  }
};

TEST_F(ComponentLibraryTest, UninstallRestoresTheOverriddenFile) {
  studio::Publisher(publisher_options)
      .publish_version({.source_path = new_path,
                        .name = "/pack/1",
                        .product = "starfall",
                        .component = "detail",
                        .priority = 3});
  for (const char* name : {"/pack/1", kOldName}) ASSERT_EQ(install_version(name), client::Status::kOk);
  EXPECT_EQ(read_text_file(output_path / "data").value(), read_text_file(new_path / "data").value());
  EXPECT_THAT(list_components(),
              testing::ElementsAre("starfall/game /game/1 0 1", "starfall/detail /pack/1 3 0"));
  EXPECT_EQ(rankcast_uninstall_component(output_path.c_str(), "starfall/detail"), RANKCAST_OK);
  EXPECT_TRUE(is_installed(old_path));
  EXPECT_EQ(rankcast_uninstall_component(output_path.c_str(), "starfall/detail"), RANKCAST_NOT_FOUND);
}

TEST_F(ComponentLibraryTest, PreviewListsTheDeletionsAndAnEarlierRequestLacksItsComponent) {
  const std::array<const char*, 3> origins{publisher_options.origins[0].c_str(),
                                           publisher_options.origins[1].c_str()};
  const rankcast_publisher_options options{.struct_size = sizeof options,
                                           .origins = origins.data(),
                                           .private_key_path = publisher_options.private_key_path.c_str(),
                                           .network_key_path = publisher_options.network_key_path.c_str()};
  rankcast_publisher* handle = nullptr;
  ASSERT_EQ(rankcast_create_publisher(&options, &handle), RANKCAST_OK);
  const std::shared_ptr<rankcast_publisher> publisher(handle, rankcast_destroy_publisher);
  const std::array<const char*, 2> base_names{kOldName};
  const std::array<const char*, 2> patterns{"d?ta"};
  rankcast_publish_request request{.struct_size = sizeof request,
                                   .source_path = new_path.c_str(),
                                   .name = kNewName,
                                   .base_names = base_names.data(),
                                   .product = "starfall",
                                   .component = "game",
                                   .excluded_patterns = patterns.data()};
  std::vector<std::string> deleted_paths;
  const auto add_paths = [](void* list, const rankcast_update_preview* update) {
    for (const char* const* path = update->deleted_paths; *path != nullptr; ++path)
      static_cast<std::vector<std::string>*>(list)->emplace_back(*path);
  };
  EXPECT_EQ(rankcast_preview_version(handle, &request, add_paths, &deleted_paths), RANKCAST_OK);
  EXPECT_THAT(deleted_paths, testing::ElementsAre("data", "file-1"));

  request.struct_size = offsetof(rankcast_publish_request, product);
  EXPECT_EQ(rankcast_publish_version(handle, &request, nullptr), RANKCAST_INVALID_ARGUMENT);
  EXPECT_THAT(rankcast_get_publisher_error_message(), testing::HasSubstr("--component"));
  EXPECT_EQ(install_version(kNewName), client::Status::kNotFound);
}

}  // namespace
}  // namespace rankcast
