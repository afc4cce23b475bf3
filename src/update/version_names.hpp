// Finds the version numbers in names.
#pragma once

#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace rankcast {

/// Replaces the last version number with "*". That is a whole component such as "7" or "v7", or a number with
/// a period in one.
std::string make_name_pattern(std::string_view name);

/// Returns whether the names differ only in their last version number.
bool have_common_pattern(std::string_view left, std::string_view right);

/// Returns whether the last version number has a period, which the number of an expansion lacks.
bool has_dotted_number(std::string_view name);

/// Also holds if the names differ only from the start of their last number on, as "build-7" and "build-8" or
/// "2.0" and "2.0-hotfix" do.
bool are_numbered_alike(std::string_view left, std::string_view right);

/// Holds for "build-7" and "build-8", but not for "2.0" and "2.0-hotfix".
bool differ_only_in_numbers(std::string_view left, std::string_view right);

/// Returns whether `name` or one of `other_names` has a version number, and `name` differs from each of them
/// in more than numbers and a suffix. That holds for "moon/1" and "game/1", but not for "alpha" and "beta".
bool is_named_as_other_product(std::string_view name, std::span<const std::string> other_names);

/// Compares the numbers in the names, from the first one on. If they are equal, the shorter name is lower.
bool has_lower_number(std::string_view left, std::string_view right);

/// Returns the longest directory, with its final slash, that contains both names.
std::string_view get_common_directory(std::string_view left, std::string_view right);

/// Returns whether the names with a version number below their common directory are not all numbered alike.
/// That holds for "440/1.0" and "441/1.0", and for "game-7" and "moon-3", but not for "440/1.0" and
/// "440/stable".
bool have_separate_series(std::vector<std::string_view> names);

/// Returns likely names of the versions before `name`, with the nearest first.
std::vector<std::string> list_preceding_names(const std::string& name);

/// Returns likely names of the versions after `name`, in ascending order.
std::vector<std::string> list_succeeding_names(const std::string& name);

/// Also lists names that are only numbered alike, such as "build-7" for "build-8", and "2.0" for "2.0-hotfix"
/// or "2.0.1".
std::vector<std::string> list_likely_base_names(const std::string& name);

}  // namespace rankcast
