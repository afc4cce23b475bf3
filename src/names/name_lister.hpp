// Lists the published names page by page. A page that the origins have not proven is the union of what the
// paths send, so that one router cannot omit a name.
#pragma once

#include "names/directory_client.hpp"

namespace rankcast {

class NameLister final : public DirectoryClient {
 public:
  using DirectoryClient::DirectoryClient;

  /// Delivers the trusted publications and channels under `name_prefix`, ordered by name and content ID.
  void list_names(const std::string& name_prefix, ListingHandler handler);

 private:
  struct ListedName {
    uint64_t sequence_number = 0;
    std::vector<PublicationInfo> publications;
  };

  struct Page {
    std::map<std::string, ListedName> names;
    std::string last_name;  ///< Empty for the last page.
    Freshness freshness = Freshness::kLastKnown;
  };

  Result<> accept_rows(const DirectoryReply& reply) override;
  [[nodiscard]] bool is_trusted(const NameRecord& record) const;
  TimePoint report_result(TimePoint now) override;

  /// Returns whether a path that has kept up with the listing has yet to send its version of the page.
  [[nodiscard]] bool expects_another_page() const;

  /// Appends the names that all of `pages_` cover. Returns the last of them, or nothing at the end.
  std::string merge_pages();

  ListingHandler handler_;
  std::vector<PublicationInfo> publications_;
  std::vector<Page> pages_;  ///< The replies to the current request.
  TimePoint merge_time_ = kNoDeadline;
};

}  // namespace rankcast
