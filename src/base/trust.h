// Reaching files without letting another user of this machine choose which.
//
// A user who can write a folder can plant a symbolic or a hard link in it, and can swap any folder
// below it for another. So these functions follow a path one name at a time, open each without
// following it, and examine what they opened. They follow a symbolic link only if it belongs to the
// caller or to root.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>

#include "base/answer.h"
#include "base/descriptor.h"

namespace farlist {

enum class IfMissing : uint8_t { kFail, kCreate };

// Returns the folder's absolute path, free of symbolic links, if only the caller and root can
// change the folder or the way to it. A parent may be open to all if it is sticky, as /tmp is,
// since others then cannot rename what is in it. Nobody else can make the answer untrue, so the
// path is safe to use from then on. A folder that this creates is for its owner alone.
Answer<std::filesystem::path> trusted_folder(const std::filesystem::path& path,
                                             IfMissing if_missing = IfMissing::kFail);

// Opens a file that the caller made, in a trusted folder or a sticky one such as /dev/shm. Refuses
// anything but a regular file with one name that only the caller and root can write. `flags` are
// those of open(2); a file that O_CREAT creates is for its owner alone.
Answer<Descriptor> open_own_file(const std::filesystem::path& path, int flags);
Answer<std::string> read_own_file(const std::filesystem::path& path);

// Opens the caller's file in /dev/shm likewise, to read and write. systemd deletes those when their
// owner logs out (RemoveIPC), so it is also looked for among the caller's processes' open files.
Answer<Descriptor> open_shared_memory(const std::filesystem::path& path);

// Whether what `user` owns may be relied on: the caller's own, or the system's.
bool is_caller_or_system(uid_t user);

// Opens a folder for use with openat(2). Unlike a trusted folder it may be anybody's.
Answer<Descriptor> open_folder(const std::filesystem::path& path);

// Creates or empties a file that the user named for a command's output, in anybody's folder. It may
// be a device, or a stream such as /dev/stdout. Refuses another user's file, and a hard link.
Answer<Descriptor> open_output(const std::filesystem::path& path);

struct OutputPlace {
  std::filesystem::path file;   // Free of symbolic links. Empty for a device, a pipe or a stream.
  bool is_replaceable = false;  // Another file can be renamed to it.
};
// Fails if `open_output` would, and changes nothing.
Answer<OutputPlace> check_output(const std::filesystem::path& path);

}  // namespace farlist
