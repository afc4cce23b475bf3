// Interface enumeration on a directory that imitates /sys, and the router cache.
#include "library/interface_paths.hpp"

#include <gmock/gmock.h>

#include <fstream>
#include <set>

#include "io/network_interfaces.hpp"
#include "io/posix_file_system.hpp"
#include "io/temporary_directory.hpp"
#include "library/router_cache.hpp"

namespace rankcast::client {
namespace {

using testing::ElementsAre;

class InterfacePathsTest : public testing::Test {
 public:
  void append_text(const std::filesystem::path& path, const std::string& text) const {
    std::filesystem::create_directories((root.get_path() / path).parent_path());
    std::ofstream(root.get_path() / path, std::ios::app) << text;
  }

  void add_interface(const std::string& name, const std::string& properties = "") {
    routed_names.insert(name);
    append_text("sys/class/net/" + name + "/type", "1\n");
    append_text("sys/class/net/" + name + "/uevent", properties);
  }

  [[nodiscard]] std::vector<NetworkInterface> list_interfaces() const {
    std::vector<NetworkInterface> interfaces;
    interfaces.reserve(routed_names.size());
    for (const std::string& name : routed_names)
      interfaces.push_back(describe_network_interface(name, root.get_path()));
    return interfaces;
  }

  InterfacePaths expand_path(std::string_view text) {
    paths = {parse_path(text)};
    return {paths, [this] { return list_interfaces(); }};
  }

  TemporaryDirectory root;
  std::set<std::string> routed_names;
  std::vector<Path> paths;
};

TEST_F(InterfacePathsTest, OnlyWiredEthernetIsUnmetered) {
  add_interface("eth0");
  add_interface("wlan0", "DEVTYPE=wlan\n");
  add_interface("usb0");
  append_text("sys/class/net/usb0/device/uevent", "");
  std::filesystem::create_symlink("../drivers/rndis_host",
                                  root.get_path() / "sys/class/net/usb0/device/driver");
  routed_names.insert("ppp0");
  using Interface = NetworkInterface;
  EXPECT_THAT(list_interfaces(), ElementsAre(Interface{"eth0", false}, Interface{"ppp0"}, Interface{"usb0"},
                                             Interface{"wlan0"}));
}

TEST_F(InterfacePathsTest, MeteredLinkNeedsConsentAndAloneGetsTheBudget) {
  add_interface("wlan0", "DEVTYPE=wlan\n");
  EXPECT_THROW(expand_path("192.0.2.1:1,interface=auto"), Exception);
  add_interface("eth0");
  expand_path("192.0.2.1:1,interface=all,budget=1MB");
  ASSERT_EQ(paths.size(), 2);
  EXPECT_EQ(paths[0].budget_bytes, std::nullopt);
  EXPECT_EQ(paths[1].interface_name, "wlan0");
  EXPECT_EQ(paths[1].budget_bytes, 1'000'000);
}

TEST_F(InterfacePathsTest, AddsNewInterfacesAndRemovesOneThatBecomesMetered) {
  add_interface("eth0");
  InterfacePaths interface_paths = expand_path("192.0.2.1:1,interface=auto");
  add_interface("eth1");
  add_interface("wlan0", "DEVTYPE=wlan\n");
  append_text("sys/class/net/eth0/uevent", "DEVTYPE=wwan\n");
  testing::MockFunction<size_t(const Path&)> add_path;
  testing::MockFunction<void(size_t)> remove_path;
  EXPECT_CALL(add_path, Call(testing::Field(&Path::interface_name, "eth1")));
  EXPECT_CALL(remove_path, Call(0));
  for (int count = 0; count < 2; ++count)
    interface_paths.update_paths(add_path.AsStdFunction(), remove_path.AsStdFunction());
}

TEST(RouterCacheTest, KeepsTheRoutersOfEachPathAndNeverReplacesAnotherFile) {
  const TemporaryDirectory directory;
  Path first{.routers = {"192.0.2.1:1"}, .router_cache_path = directory.get_path() / "cache/routers"};
  Path second = first;
  second.interface_name = "eth1";
  const SocketAddress ipv4_router{IpAddress::from_ipv4(0xC0000202), 2};
  const SocketAddress ipv6_router{{{0x20, 0x01, 0x0D, 0xB8}}, 3};
  store_remembered_routers(first, {ipv6_router, ipv4_router});
  store_remembered_routers(second, {ipv6_router});
  store_remembered_routers(second, {ipv4_router});
  EXPECT_THAT(load_remembered_routers(first), ElementsAre(ipv6_router, ipv4_router));
  EXPECT_THAT(load_remembered_routers(second), ElementsAre(ipv4_router));

  std::ofstream(first.router_cache_path) << "other data";
  store_remembered_routers(first, {ipv4_router});
  EXPECT_EQ(read_text_file(first.router_cache_path).value(), "other data");
  EXPECT_THAT(load_remembered_routers(first), testing::IsEmpty());
}

}  // namespace
}  // namespace rankcast::client
