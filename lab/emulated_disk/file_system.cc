#include "file_system.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <cerrno>
#include <cstdio>
#include <limits>
#include <string>
#include <utility>
#include <vector>

namespace emulated_disk {
namespace {

// The kernel caches names, as it would for a real disk, and neither attributes nor data.
constexpr double kNameCacheS = 3600;
constexpr uint64_t kSectorBytes = 512;
constexpr int kEmulatedFlags = O_DIRECT | O_SYNC | O_DSYNC | O_APPEND;
constexpr unsigned kMaxAsynchronousRequests = 1024;

enum class Effect { kNone, kChange, kCreate };

FileSystem& GetFileSystem(fuse_req_t request) {
  return *static_cast<FileSystem*>(fuse_req_userdata(request));
}

pid_t GetThreadId(fuse_req_t request) { return fuse_req_ctx(request)->pid; }

std::filesystem::path GetPath(fuse_req_t request, fuse_ino_t inode) {
  return GetFileSystem(request).inodes.GetPath(inode);
}

// Replies with the error of the current fault, if it has one for a call with `effect`.
bool RejectCall(fuse_req_t request, Effect effect) {
  const Fault fault = GetFileSystem(request).fault;
  int error = 0;
  if (fault == Fault::kFail) error = EIO;
  if (fault == Fault::kReadOnly && effect != Effect::kNone) error = EROFS;
  if (fault == Fault::kNoCreate && effect == Effect::kCreate) error = ENOSPC;
  if (error != 0) fuse_reply_err(request, error);
  return error != 0;
}

void ReplyWithStatus(fuse_req_t request, int result) {
  fuse_reply_err(request, result < 0 ? errno : 0);
}

// Replies with errno if the system call that returned `result` failed.
bool ReplyIfFailed(fuse_req_t request, int64_t result) {
  if (result < 0) fuse_reply_err(request, errno);
  return result < 0;
}

void SubmitAccess(fuse_req_t request, Operation operation, std::function<void()> complete) {
  if (RejectCall(request, operation == Operation::kCreate ? Effect::kCreate : Effect::kChange)) {
    return;
  }
  GetFileSystem(request).disk.SubmitAccess(operation, GetThreadId(request), std::move(complete));
}

void RegisterOpenFile(fuse_req_t request, fuse_ino_t inode, int descriptor, fuse_file_info& file) {
  GetFileSystem(request).inodes.AddDescriptor(inode, descriptor);
  file.fh = descriptor;
  file.direct_io = 1;
  file.noflush = 1;
}

// Replies with the directory entry `name`, and with the open file if `descriptor` is one.
void ReplyWithEntry(fuse_req_t request, fuse_ino_t parent, const std::string& name,
                    int descriptor = -1) {
  fuse_entry_param entry{.entry_timeout = kNameCacheS};
  if (ReplyIfFailed(request, lstat((GetPath(request, parent) / name).c_str(), &entry.attr))) return;
  entry.ino = GetFileSystem(request).inodes.AddLookup(parent, name, entry.attr);
  if (descriptor < 0) {
    fuse_reply_entry(request, &entry);
    return;
  }
  fuse_file_info file{};
  RegisterOpenFile(request, entry.ino, descriptor, file);
  fuse_reply_create(request, &entry, &file);
}

void Initialize(void*, fuse_conn_info* connection) {
  connection->want &= ~(FUSE_CAP_AUTO_INVAL_DATA | FUSE_CAP_ATOMIC_O_TRUNC);
  connection->max_background = kMaxAsynchronousRequests;
}

void LookUpName(fuse_req_t request, fuse_ino_t parent, const char* name) {
  if (!RejectCall(request, Effect::kNone)) ReplyWithEntry(request, parent, name);
}

void ForgetInode(fuse_req_t request, fuse_ino_t inode, uint64_t lookup_count) {
  GetFileSystem(request).inodes.RemoveLookups(inode, lookup_count);
  fuse_reply_none(request);
}

// Replies with an error unless the call is allowed and the inode still has its name.
bool LoadAttributes(fuse_req_t request, fuse_ino_t inode, Effect effect, struct stat& attributes) {
  return !RejectCall(request, effect) &&
         !ReplyIfFailed(request, GetFileSystem(request).inodes.GetAttributes(inode, attributes));
}

void GetAttributes(fuse_req_t request, fuse_ino_t inode, fuse_file_info*) {
  struct stat attributes{};
  if (LoadAttributes(request, inode, Effect::kNone, attributes)) {
    fuse_reply_attr(request, &attributes, 0);
  }
}

// Sets the size and the mode. Owners and times are not emulated.
void SetAttributes(fuse_req_t request, fuse_ino_t inode, struct stat* values, int fields,
                   fuse_file_info* file) {
  struct stat attributes{};
  if (!LoadAttributes(request, inode, Effect::kChange, attributes)) return;
  const std::filesystem::path path = GetPath(request, inode);
  int result = 0;
  if (fields & FUSE_SET_ATTR_SIZE) {
    result = file ? ftruncate(file->fh, values->st_size) : truncate(path.c_str(), values->st_size);
  }
  if (result == 0 && (fields & FUSE_SET_ATTR_MODE)) result = chmod(path.c_str(), values->st_mode);
  if (!ReplyIfFailed(request, result)) GetAttributes(request, inode, file);
}

void CreateDirectory(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode) {
  SubmitAccess(request, Operation::kCreate, [=, name = std::string(name)] {
    if (ReplyIfFailed(request, mkdir((GetPath(request, parent) / name).c_str(), mode))) return;
    ReplyWithEntry(request, parent, name);
  });
}

void CreateFile(fuse_req_t request, fuse_ino_t parent, const char* name, mode_t mode,
                fuse_file_info* file) {
  const int flags = (file->flags & ~kEmulatedFlags) | O_CREAT;
  SubmitAccess(request, Operation::kCreate, [=, name = std::string(name)] {
    const int descriptor = open((GetPath(request, parent) / name).c_str(), flags, mode);
    if (!ReplyIfFailed(request, descriptor)) ReplyWithEntry(request, parent, name, descriptor);
  });
}

void CreateLink(fuse_req_t request, fuse_ino_t inode, fuse_ino_t parent, const char* name) {
  SubmitAccess(request, Operation::kCreate, [=, name = std::string(name)] {
    const std::filesystem::path path = GetPath(request, parent) / name;
    if (ReplyIfFailed(request, link(GetPath(request, inode).c_str(), path.c_str()))) return;
    ReplyWithEntry(request, parent, name);
  });
}

void DeleteEntry(fuse_req_t request, fuse_ino_t parent, const char* name) {
  SubmitAccess(request, Operation::kDelete, [=, name = std::string(name)] {
    ReplyWithStatus(request, std::remove((GetPath(request, parent) / name).c_str()));
  });
}

void RenameEntry(fuse_req_t request, fuse_ino_t parent, const char* name, fuse_ino_t new_parent,
                 const char* new_name, unsigned flags) {
  SubmitAccess(
      request, Operation::kRename, [=, name = std::string(name), new_name = std::string(new_name)] {
        const std::filesystem::path source = GetPath(request, parent) / name;
        const std::filesystem::path target = GetPath(request, new_parent) / new_name;
        const int result = renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), flags);
        if (ReplyIfFailed(request, result)) return;
        GetFileSystem(request).inodes.UpdateName(new_parent, new_name);
        if (flags & RENAME_EXCHANGE) GetFileSystem(request).inodes.UpdateName(parent, name);
        fuse_reply_err(request, 0);
      });
}

void OpenFile(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
  const bool is_read_only = (file->flags & O_ACCMODE) == O_RDONLY;
  struct stat attributes{};
  if (!LoadAttributes(request, inode, is_read_only ? Effect::kNone : Effect::kChange, attributes)) {
    return;
  }
  const int descriptor = open(GetPath(request, inode).c_str(), file->flags & ~kEmulatedFlags);
  if (ReplyIfFailed(request, descriptor)) return;
  RegisterOpenFile(request, inode, descriptor, *file);
  fuse_reply_open(request, file);
}

void CloseFile(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
  GetFileSystem(request).inodes.RemoveDescriptor(inode, file->fh);
  ReplyWithStatus(request, close(file->fh));
}

// O_DIRECT needs whole sectors, as on a real disk.
bool RejectUnaligned(fuse_req_t request, const fuse_file_info& file, off_t offset, size_t length) {
  const bool is_unaligned = (file.flags & O_DIRECT) && (offset | length) % kSectorBytes != 0;
  if (is_unaligned) fuse_reply_err(request, EINVAL);
  return is_unaligned;
}

void ReadFile(fuse_req_t request, fuse_ino_t inode, size_t length, off_t offset,
              fuse_file_info* file) {
  struct stat attributes{};
  if (!LoadAttributes(request, inode, Effect::kNone, attributes) ||
      RejectUnaligned(request, *file, offset, length)) {
    return;
  }
  const int descriptor = file->fh;
  const Fragment fragment{Operation::kRead,
                          GetThreadId(request),
                          inode,
                          static_cast<uint64_t>(offset),
                          length,
                          static_cast<uint64_t>(attributes.st_size)};
  GetFileSystem(request).disk.SubmitTransfer(fragment, [=] {
    static std::vector<char> buffer;
    if (buffer.size() < length) buffer.resize(length);
    const ssize_t count = pread(descriptor, buffer.data(), length, offset);
    if (!ReplyIfFailed(request, count)) fuse_reply_buf(request, buffer.data(), count);
  });
}

void WriteFile(fuse_req_t request, fuse_ino_t inode, const char* bytes, size_t length, off_t offset,
               fuse_file_info* file) {
  if (RejectCall(request, Effect::kChange) || RejectUnaligned(request, *file, offset, length)) {
    return;
  }
  const ssize_t count = pwrite(file->fh, bytes, length, offset);
  if (ReplyIfFailed(request, count)) return;
  const Fragment fragment{Operation::kWrite,
                          GetThreadId(request),
                          inode,
                          static_cast<uint64_t>(offset),
                          length,
                          std::numeric_limits<uint64_t>::max()};
  std::function<void()> reply = [=] { fuse_reply_write(request, count); };
  if (file->flags & O_DSYNC) {
    reply = [=] { SubmitAccess(request, Operation::kSync, reply); };
  }
  GetFileSystem(request).disk.SubmitTransfer(fragment, reply);
}

void AllocateSpace(fuse_req_t request, fuse_ino_t, int mode, off_t offset, off_t length,
                   fuse_file_info* file) {
  if (RejectCall(request, Effect::kChange)) return;
  ReplyWithStatus(request, fallocate(file->fh, mode, offset, length));
}

void SubmitSync(fuse_req_t request) {
  SubmitAccess(request, Operation::kSync, [=] { fuse_reply_err(request, 0); });
}

// Without a reply, the kernel could not even kill the caller.
void InterruptSync(fuse_req_t request, void*) {
  if (GetFileSystem(request).hung_syncs.erase(request) > 0) fuse_reply_err(request, EINTR);
}

void SyncFile(fuse_req_t request, fuse_ino_t, int, fuse_file_info*) {
  FileSystem& file_system = GetFileSystem(request);
  if (file_system.fault != Fault::kHangSync) return SubmitSync(request);
  fuse_req_interrupt_func(request, InterruptSync, nullptr);
  file_system.hung_syncs.insert(request);
}

DIR* GetDirectoryStream(const fuse_file_info& file) {
  return reinterpret_cast<DIR*>(file.fh);  // NOLINT(performance-no-int-to-ptr)
}

void OpenDirectory(fuse_req_t request, fuse_ino_t inode, fuse_file_info* file) {
  struct stat attributes{};
  if (!LoadAttributes(request, inode, Effect::kNone, attributes)) return;
  DIR* stream = opendir(GetPath(request, inode).c_str());
  if (ReplyIfFailed(request, stream ? 0 : -1)) return;
  file->fh = reinterpret_cast<uint64_t>(stream);
  fuse_reply_open(request, file);
}

void ReadDirectory(fuse_req_t request, fuse_ino_t, size_t max_length, off_t offset,
                   fuse_file_info* file) {
  if (RejectCall(request, Effect::kNone)) return;
  DIR* stream = GetDirectoryStream(*file);
  seekdir(stream, offset);
  std::vector<char> buffer(max_length);
  size_t length = 0;
  while (const dirent* entry = readdir(stream)) {
    struct stat attributes{};
    attributes.st_ino = entry->d_ino;
    attributes.st_mode = DTTOIF(entry->d_type);
    const size_t entry_length =
        fuse_add_direntry(request, buffer.data() + length, max_length - length, entry->d_name,
                          &attributes, entry->d_off);
    if (length + entry_length > max_length) break;
    length += entry_length;
  }
  fuse_reply_buf(request, buffer.data(), length);
}

void CloseDirectory(fuse_req_t request, fuse_ino_t, fuse_file_info* file) {
  ReplyWithStatus(request, closedir(GetDirectoryStream(*file)));
}

void GetSpace(fuse_req_t request, fuse_ino_t) {
  struct statvfs space{};
  if (!RejectCall(request, Effect::kNone) &&
      !ReplyIfFailed(request, statvfs(GetPath(request, FUSE_ROOT_ID).c_str(), &space))) {
    fuse_reply_statfs(request, &space);
  }
}

}  // namespace

void FileSystem::SetFault(Fault new_fault) {
  fault = new_fault;
  if (fault == Fault::kHangSync) return;
  for (fuse_req_t request : std::exchange(hung_syncs, {})) SubmitSync(request);
}

fuse_lowlevel_ops GetOperations() {
  return {.init = Initialize,
          .lookup = LookUpName,
          .forget = ForgetInode,
          .getattr = GetAttributes,
          .setattr = SetAttributes,
          .mkdir = CreateDirectory,
          .unlink = DeleteEntry,
          .rmdir = DeleteEntry,
          .rename = RenameEntry,
          .link = CreateLink,
          .open = OpenFile,
          .read = ReadFile,
          .write = WriteFile,
          .release = CloseFile,
          .fsync = SyncFile,
          .opendir = OpenDirectory,
          .readdir = ReadDirectory,
          .releasedir = CloseDirectory,
          .fsyncdir = SyncFile,
          .statfs = GetSpace,
          .create = CreateFile,
          .fallocate = AllocateSpace};
}

}  // namespace emulated_disk
