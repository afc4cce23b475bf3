#include "content/trust_store.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "content/trust_file.hpp"

namespace rankcast {
namespace {

bool is_issuer(const PublicKey& key, const Restriction& restriction) {
  return key == restriction.issuer_key || key == restriction.publisher_key;
}

}  // namespace

void TrustStore::add_key(const PublicKey& public_key, std::string name_prefix) {
  entries_.push_back({.public_key = public_key, .name_prefix = std::move(name_prefix)});
}

void TrustStore::add_restriction(const Restriction& restriction) {
  restrictions_.emplace(restriction.name_prefix, restriction);
  add_key(restriction.publisher_key, restriction.name_prefix);
}

Result<> TrustStore::add_keys_pem(std::string_view text, const std::string& name_prefix) {
  return parse_trust_file(text).and_then([&](const TrustFile& file) -> Result<> {
    for (const Restriction& restriction : file.restrictions) {
      if (!has_name_prefix(restriction.name_prefix, name_prefix)) {
        return make_error(ErrorCode::kInvalidArgument, "the file restricts {}, and cannot be limited to {}",
                          restriction.name_prefix, name_prefix);
      }
      add_restriction(restriction);
    }
    for (const PublicKey& root_key : file.root_keys) root_entries_.push_back({root_key, name_prefix});
    for (const PublicKey& root_key : file.default_root_keys)
      default_root_entries_.push_back({root_key, name_prefix});
    if (file.publisher_key) add_key(*file.publisher_key, name_prefix);
    return {};
  });
}

void TrustStore::add_alternative_root_key(const PublicKey& root_key) {
  for (const Entry& entry : std::vector(default_root_entries_))
    default_root_entries_.push_back({root_key, entry.name_prefix});
}

std::vector<PublicKey> TrustStore::select_root_keys(
    const std::function<bool(std::string_view)>& matches_prefix) const {
  std::vector<PublicKey> root_keys;
  for (const std::vector<Entry>* entries : {&root_entries_, &default_root_entries_}) {
    for (const Entry& entry : *entries) {
      if (matches_prefix(entry.name_prefix)) root_keys.push_back(entry.public_key);
    }
    if (!root_keys.empty()) break;
  }
  return root_keys;
}

std::vector<PublicKey> TrustStore::list_root_keys(std::string_view name) const {
  return select_root_keys([&](std::string_view prefix) { return has_name_prefix(name, prefix); });
}

std::vector<PublicKey> TrustStore::list_overlapping_root_keys(std::string_view name_prefix) const {
  std::vector<PublicKey> root_keys = list_root_keys(name_prefix);
  if (!root_keys.empty()) return root_keys;
  return select_root_keys([&](std::string_view prefix) { return has_name_prefix(prefix, name_prefix); });
}

std::vector<std::string> TrustStore::describe_keys() const {
  std::vector<std::string> descriptions;
  descriptions.reserve(entries_.size());
  for (const Entry& entry : entries_)
    descriptions.push_back(format_hex(entry.public_key.bytes) + "=" + entry.name_prefix);
  return descriptions;
}

bool TrustStore::is_key_trusted(const PublicKey& public_key, std::string_view name) const {
  if (public_key == own_key_) return true;
  if (const Restriction* restriction = find_restriction(name)) {
    const auto [begin, end] = restrictions_.equal_range(restriction->name_prefix);
    return std::any_of(begin, end, [&](const auto& item) { return item.second.publisher_key == public_key; });
  }
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    return entry.public_key == public_key && has_name_prefix(name, entry.name_prefix);
  });
}

std::set<std::string> TrustStore::list_restricted_prefixes(std::string_view name_prefix) const {
  std::set<std::string> prefixes;
  for (const auto& [prefix, restriction] : restrictions_) {
    if (prefix != name_prefix && has_name_prefix(prefix, name_prefix)) prefixes.insert(prefix);
  }
  return prefixes;
}

const Restriction* TrustStore::find_restriction(std::string_view name) const {
  while (!restrictions_.empty()) {
    if (const auto item = restrictions_.find(name); item != restrictions_.end()) return &item->second;
    if (name.size() <= 1 || !name.starts_with('/')) break;
    name = name.substr(0, std::max<size_t>(name.rfind('/'), 1));
  }
  return nullptr;
}

bool TrustStore::is_restricted_from(std::string_view name, std::string_view other_name) const {
  const Restriction* restriction = find_restriction(name);
  return restriction != nullptr && restriction != find_restriction(other_name);
}

bool TrustStore::has_issuer(const PublicKey& issuer_key) const {
  return std::ranges::any_of(restrictions_,
                             [&](const auto& item) { return is_issuer(issuer_key, item.second); });
}

bool TrustStore::is_issuer_trusted(const PublicKey& issuer_key, std::string_view name) const {
  const Restriction* restriction = find_restriction(name);
  if (restriction == nullptr) return false;
  const auto [begin, end] = restrictions_.equal_range(restriction->name_prefix);
  return std::any_of(begin, end, [&](const auto& item) { return is_issuer(issuer_key, item.second); });
}

Result<> TrustStore::verify_manifest(const Manifest& manifest) const {
  RANKCAST_RETURN_IF_ERROR(verify_key(manifest.publisher_key, manifest.name));
  if (has_valid_signature(manifest)) return {};
  return make_error(ErrorCode::kUntrusted, "the manifest of {} has an invalid signature", manifest.name);
}

Result<> TrustStore::verify_record(const NameRecord& record, RecordStage stage) const {
  RANKCAST_RETURN_IF_ERROR(verify_key(record.get_ordering_key(), record.get_name()));
  if (has_valid_signatures(record, stage)) return {};
  return make_error(ErrorCode::kUntrusted, "the record of {} has an invalid signature", record.get_name());
}

Result<> TrustStore::verify_key(const PublicKey& public_key, std::string_view name) const {
  if (is_key_trusted(public_key, name)) return {};
  if (const Restriction* restriction = find_restriction(name)) {
    return make_error(ErrorCode::kUntrusted, "{} is not signed with the key of the restricted prefix {}",
                      name, restriction->name_prefix);
  }
  std::vector<std::string_view> prefixes;
  for (const Entry& entry : entries_) {
    if (entry.public_key == public_key) prefixes.emplace_back(entry.name_prefix);
  }
  if (prefixes.empty()) {
    return make_error(ErrorCode::kUntrusted, "{} is signed with the untrusted key {} (see --trust)", name,
                      format_hex(public_key.bytes));
  }
  return make_error(ErrorCode::kUntrusted, "{} is signed with a key that is trusted only for {}", name,
                    fmt::join(prefixes, ", "));
}

}  // namespace rankcast
