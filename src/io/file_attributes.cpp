#include "io/file_attributes.hpp"

#include <endian.h>
#include <fcntl.h>
#include <linux/fs.h>
#include <linux/fscrypt.h>
#include <linux/limits.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <sstream>

#include "io/file_descriptor.hpp"
#include "io/file_error.hpp"

namespace rankcast {
namespace {

constexpr const char* kAclAttribute = "system.posix_acl_access";

/// These certify the bytes of the source, or grant them privileges.
constexpr std::array<std::string_view, 3> kContentAttributes{"security.capability", "security.evm",
                                                             "security.ima"};

constexpr auto kUnchangedId = static_cast<uid_t>(-1);

/// Returns whether the file has the same value as `source` afterwards, or both have none.
bool copy_extended_attribute(const std::filesystem::path& source, int descriptor, const char* name) {
  std::string value(XATTR_SIZE_MAX, '\0');
  const ssize_t size_bytes = ::getxattr(source.c_str(), name, value.data(), value.size());
  if (size_bytes >= 0) return ::fsetxattr(descriptor, name, value.data(), size_bytes, 0) == 0;
  if (errno != ENODATA) return errno == ENOTSUP || errno == ENOSYS;
  ::fremovexattr(descriptor, name);
  return ::fgetxattr(descriptor, name, nullptr, 0) < 0;
}

/// Skips those that the process may not read or set.
void copy_attributes_except_acl(const std::filesystem::path& source, int descriptor) {
  std::string names(XATTR_LIST_MAX, '\0');
  names.resize(std::max<ssize_t>(0, ::listxattr(source.c_str(), names.data(), names.size())));
  std::istringstream stream(names);
  for (std::string name; std::getline(stream, name, '\0');) {
    if (name != kAclAttribute && std::ranges::count(kContentAttributes, name) == 0) {
      copy_extended_attribute(source, descriptor, name.c_str());
    }
  }
}

std::string read_access_acl(const std::filesystem::path& path) {
  std::string value(std::max<ssize_t>(0, ::getxattr(path.c_str(), kAclAttribute, nullptr, 0)), '\0');
  if (!value.empty()) ::getxattr(path.c_str(), kAclAttribute, value.data(), value.size());
  return value;
}

/// Returns the permissions, as the bits for others, that `acl` grants every user except the owner.
mode_t get_common_acl_bits(const std::string& acl) {
  mode_t bits = S_IRWXO;
  posix_acl_xattr_entry entry{};
  for (size_t offset = sizeof(posix_acl_xattr_header); offset + sizeof entry <= acl.size();
       offset += sizeof entry) {
    std::memcpy(&entry, &acl[offset], sizeof entry);
    if (le16toh(entry.e_tag) != ACL_USER_OBJ) bits &= le16toh(entry.e_perm);
  }
  return bits;
}

/// Returns the bits that a directory may grant the group and the other users, if it holds data of an entry
/// with `mode`.
mode_t get_permitted_directory_bits(mode_t mode) {
  mode_t permitted_bits = 0;
  for (const int shift : {0, 3}) {
    const mode_t bits = mode >> shift;
    if ((bits & (S_ISDIR(mode) ? S_IXOTH : S_IROTH)) != 0)
      permitted_bits |= (S_IXOTH | S_IWOTH | (bits & S_IROTH)) << shift;
  }
  return permitted_bits;
}

/// Limits the group and the other users to the permissions that both have.
mode_t intersect_group_and_other(mode_t mode) {
  const mode_t common_bits = mode & (mode >> 3) & S_IRWXO;
  return (mode & ~(S_ISGID | S_IRWXG | S_IRWXO)) | (common_bits << 3) | common_bits;
}

}  // namespace

// A file system without one of these features fails the call, which leaves its fields zero.
std::string read_inherited_attributes(int descriptor) {
  struct statx status{};
  ::statx(descriptor, "", AT_EMPTY_PATH, STATX_GID | STATX_MODE | STATX_MNT_ID, &status);
  fsxattr project{};
  ::ioctl(descriptor, FS_IOC_FSGETXATTR, &project);
  fscrypt_get_policy_ex_arg encryption{.policy_size = sizeof encryption.policy};
  ::ioctl(descriptor, FS_IOC_GET_ENCRYPTION_POLICY_EX, &encryption);
  std::string attributes = fmt::format(
      "{} {} {} {} {} {} {} {}", status.stx_dev_major, status.stx_dev_minor, status.stx_mnt_id,
      status.stx_gid, status.stx_mode & S_ISGID, project.fsx_projid,
      project.fsx_xflags & (FS_XFLAG_PROJINHERIT | FS_XFLAG_APPEND),
      std::string_view(reinterpret_cast<const char*>(&encryption.policy), sizeof encryption.policy));
  for (const char* name : {"system.posix_acl_default", "system.nfs4_acl", "security.selinux"}) {
    std::string value(std::max<ssize_t>(0, ::fgetxattr(descriptor, name, nullptr, 0)), '\0');
    if (!value.empty()) ::fgetxattr(descriptor, name, value.data(), value.size());
    attributes += fmt::format(" {} {}", value.size(), value);
  }
  return attributes;
}

Result<> copy_file_attributes(const std::filesystem::path& source, int descriptor,
                              const std::filesystem::path& path, AttributeCopyMode copy_mode) {
  struct stat source_status{};
  if (::stat(source.c_str(), &source_status) != 0) {
    return errno == ENOENT ? Result<>{} : make_file_error("stat", source);
  }
  // The file is private while its group, ACL and mode do not match each other.
  ::fchmod(descriptor, S_IRUSR | S_IWUSR);
  copy_attributes_except_acl(source, descriptor);

  mode_t mode = source_status.st_mode & ALLPERMS;
  if (copy_mode == AttributeCopyMode::kExact) {
    std::ignore = ::fchown(descriptor, source_status.st_uid, kUnchangedId);
  } else {
    mode = (mode & ACCESSPERMS) | S_IRUSR | S_IWUSR;
  }
  std::ignore = ::fchown(descriptor, kUnchangedId, source_status.st_gid);
  struct stat status{};
  if (::fstat(descriptor, &status) != 0) return make_file_error("stat", path);
  if (status.st_uid != source_status.st_uid) mode &= ~S_ISUID;
  const bool has_same_group = status.st_gid == source_status.st_gid;
  if (!has_same_group) mode = intersect_group_and_other(mode);
  // Without its ACL, or with another owning group, the mode could admit users whom the ACL excludes.
  const bool is_acl_applicable = has_same_group || ::getxattr(source.c_str(), kAclAttribute, nullptr, 0) < 0;
  if (!is_acl_applicable || !copy_extended_attribute(source, descriptor, kAclAttribute)) {
    mode &= ~(S_IRWXG | S_IRWXO);
  }

  // A file system with fixed modes, such as FAT, refuses every change.
  if (::fchmod(descriptor, mode) == 0 || (status.st_mode & ~mode & (S_IRWXG | S_IRWXO)) == 0) return {};
  return make_file_error("restrict the permissions of", path);
}

void restrict_directory_permissions(const std::filesystem::path& directory,
                                    const std::filesystem::path& reference) {
  const FileDescriptor descriptor(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  struct stat status{};
  struct stat reference_status{};
  if (::fstat(descriptor.get(), &status) != 0 || ::stat(reference.c_str(), &reference_status) != 0) return;
  // Root must not lock out the user who owns both the reference and the parent of the directory.
  if (struct stat parent{}; status.st_uid == 0 && reference_status.st_uid != 0 &&
                            ::fstatat(descriptor.get(), "..", &parent, 0) == 0 &&
                            parent.st_uid == reference_status.st_uid)
    std::ignore = ::fchown(descriptor.get(), reference_status.st_uid, kUnchangedId);

  mode_t permitted_bits = get_permitted_directory_bits(reference_status.st_mode);
  const std::string acl = read_access_acl(reference);
  if (status.st_gid != reference_status.st_gid || acl != read_access_acl(directory)) {
    // The two group classes have different members, and an ACL can exclude any user.
    const mode_t acl_bits = get_common_acl_bits(acl);
    permitted_bits = intersect_group_and_other(
        get_permitted_directory_bits(reference_status.st_mode & (S_IFMT | (acl_bits << 3) | acl_bits)));
  }
  const mode_t excess_bits = status.st_mode & (S_IRWXG | S_IRWXO) & ~permitted_bits;
  if (excess_bits != 0) ::fchmod(descriptor.get(), status.st_mode & ALLPERMS & ~excess_bits);
}

}  // namespace rankcast
