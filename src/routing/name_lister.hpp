// Lists the published names page by page, each from the path that answers first.
#pragma once

#include "routing/directory_client.hpp"

namespace rankcast {

class NameLister final : public DirectoryClient {
 public:
  using DirectoryClient::DirectoryClient;

  /// Delivers the trusted publications and channels under `name_prefix`, ordered by name and content ID.
  void list_names(const std::string& name_prefix, ListingHandler handler);

 private:
  Result<> accept_rows(const DirectoryReply& reply) override;
  [[nodiscard]] bool is_trusted(const NameRecord& record) const;
  TimePoint report_result(TimePoint now) override;

  ListingHandler handler_;
  std::vector<PublicationInfo> publications_;
  bool is_complete_ = false;
};

}  // namespace rankcast
