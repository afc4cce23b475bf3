// A private directory under $TMPDIR that is removed, with its contents, by the destructor.
#pragma once

#include <cstdlib>
#include <filesystem>

namespace rankcast {

class TemporaryDirectory {
 public:
  /// Throws std::system_error if the directory cannot be created.
  explicit TemporaryDirectory(const std::string& name_prefix = "rankcast") {
    std::error_code error;
    std::string path = std::filesystem::temp_directory_path(error) / (name_prefix + "-XXXXXX");
    if (error) throw std::system_error(error, "cannot use the temporary directory (TMPDIR)");
    if (::mkdtemp(path.data()) == nullptr)
      throw std::system_error(errno, std::generic_category(), "cannot create " + path + " (TMPDIR)");
    path_ = path;
  }

  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;

  ~TemporaryDirectory() {
    std::error_code ignored_error;
    std::filesystem::remove_all(path_, ignored_error);
  }

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  std::filesystem::path path_;
};

}  // namespace rankcast
