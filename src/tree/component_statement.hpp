// What a publisher states about a directory: the component of which it is a version. See docs/components.md.
#pragma once

#include "base/result.hpp"
#include "tree/file_table.hpp"

namespace rankcast {

inline constexpr size_t kMaxComponentLabelBytes = 64;
inline constexpr size_t kMaxAdoptedTableCount = 1024;
inline constexpr size_t kMaxPredecessorCount = 256;
inline constexpr int kMaxComponentPriority = 1'000'000;

struct ComponentStatement {
  std::string product;
  std::string component;
  int priority = 0;  ///< From -kMaxComponentPriority to kMaxComponentPriority.

  /// hash_file_table() of each version without a statement that belongs to the component.
  std::vector<ShortHash> adopted_tables;

  /// VersionIdentity::hash of the earlier versions from which this one descends, with the nearest first.
  std::vector<ShortHash> predecessors;

  bool operator==(const ComponentStatement&) const = default;

  /// Returns PRODUCT/COMPONENT, which identifies the component.
  [[nodiscard]] std::string get_name() const { return product + '/' + component; }

  [[nodiscard]] bool has_same_component(const ComponentStatement& other) const {
    return product == other.product && component == other.component;
  }

  /// Returns whether this component supplies a file that `other` lists too.
  [[nodiscard]] bool overrides_component(const ComponentStatement& other) const {
    return priority != other.priority ? priority > other.priority : get_name() > other.get_name();
  }
};

/// Returns whether `label` can name a product or a component.
bool is_valid_component_label(std::string_view label);

ShortHash hash_file_table(const FileTable& files);

void write_component_statement(ByteWriter& writer, const ComponentStatement& statement);

/// A failure invalidates `reader`.
ComponentStatement read_component_statement(ByteReader& reader);

void write_short_hashes(ByteWriter& writer, const std::vector<ShortHash>& hashes);
std::vector<ShortHash> read_short_hashes(ByteReader& reader, size_t max_count);

}  // namespace rankcast
