#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "admin/admin_client.hpp"
#include "admin/admin_server.hpp"
#include "admin/prometheus_format.hpp"
#include "admin/status_format.hpp"
#include "runtime/address_resolution.hpp"

namespace rankcast {
namespace {

using nlohmann::json;
using testing::HasSubstr;

class ConstantSource final : public AdminSource {
 public:
  explicit ConstantSource(Result<json> status) : status_(std::move(status)) {}

  Result<MetricList> collect_metrics() override { return MetricList(); }
  Result<json> get_status() override { return status_; }
  Result<> check_liveness() override { return {}; }
  Result<> check_health() override { return {}; }

 private:
  Result<json> status_;
};

Result<json> serve_and_request_status(Result<json> status) {
  ConstantSource source(std::move(status));
  const auto server = AdminServer::start_server(resolve_address("127.0.0.1:0").value(), source).value();
  return request_status(server->get_address(), 60s);
}

TEST(AdminServerTest, ServesAStatusWithInvalidUtf8) {
  EXPECT_EQ(serve_and_request_status(json{{"label", "a\xFF"}}).value(), (json{{"label", "a\uFFFD"}}));
}

TEST(AdminServerTest, ReportsAnUnresponsiveWorkerAs503) {
  const Result<json> status = serve_and_request_status(make_error(ErrorCode::kUnavailable, "no response"));
  ASSERT_FALSE(status);
  EXPECT_THAT(status.error().message, HasSubstr("HTTP status 503"));
}

TEST(PrometheusFormatTest, SumsWorkersAndEscapesLabels) {
  MetricList list;
  for (int worker_index = 0; worker_index < 2; ++worker_index) {
    list.add_counter("b_total", "B.", 6'000'000'001, {{"name", "\"x\"\n"}});
    list.add_gauge("a", "A.", 2);
  }
  EXPECT_EQ(format_prometheus_text(list),
            "# HELP a A.\n# TYPE a gauge\na 4\n"
            "# HELP b_total B.\n# TYPE b_total counter\nb_total{name=\"\\\"x\\\"\\n\"} 12000000002\n");
}

TEST(StatusFormatTest, FormatsScalarsSectionsAndTables) {
  const json status = json::parse(R"({
    "role": "router", "uptime_s": 125, "conflicts": [], "cache": {"size_bytes": 2500000},
    "routes": [{"distance": 1, "next_hops": ["a", "b"]}, {"distance": 12}]})");
  EXPECT_EQ(format_status(status),
            "conflicts  -\nrole       router\nuptime     2 min 05 s\n\n"
            "cache\n  size  2.5 MB\n\n"
            "routes\n  distance  next hops\n  1         a, b\n  12        -");
}

}  // namespace
}  // namespace rankcast
