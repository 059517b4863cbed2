#include "cluster/folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>

#include "directory/files.h"
#include "directory/location.h"

namespace farlist {
namespace {

constexpr std::string_view kShmNameFile = "shm-name";
constexpr std::string_view kProcesses = "processes";
constexpr std::string_view kEtcdData = "etcd";
constexpr std::string_view kLogs = "logs";
// In the order in which they are removed.
constexpr std::array kOurs = {Location::kStoreAddressFile, Location::kSecretFile, kEtcdData,
                              kProcesses, kShmNameFile};

std::string prefix_of(Role role) {
  constexpr std::array kPrefixes = {"node-", "janitor-", "etcd-"};
  return kPrefixes[static_cast<size_t>(role)];
}

std::string name_of(Role role, size_t index) { return prefix_of(role) + std::to_string(index); }

}  // namespace

Folder::Folder(const std::filesystem::path& path) : path_(absolute(path).lexically_normal()) {}

std::filesystem::path Folder::secret_file() const { return path_ / Location::kSecretFile; }
std::filesystem::path Folder::etcd_data() const { return path_ / kEtcdData; }
std::filesystem::path Folder::log(Role role, size_t index) const {
  return path_ / kLogs / (name_of(role, index) + ".log");
}

Answer<void> Folder::exclusively(const std::function<Answer<void>()>& work) const {
  const int folder = open(path_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (folder < 0) return system_failure("cannot open the folder {}", path_.string());
  const absl::Cleanup closer = [folder] {
    flock(folder, LOCK_UN);  // A child that has not got as far as exec shares the lock.
    close(folder);
  };
  if (flock(folder, LOCK_EX) != 0) return system_failure("cannot lock {}", path_.string());
  return work();
}

Answer<std::string> Folder::shm_name() const {
  if (std::error_code error; !exists(path_ / kShmNameFile, error) && !error) {
    return failure("there is no cluster in {}", path_.string());
  }
  return read_file(path_ / kShmNameFile);
}

Answer<void> Folder::occupy(const std::string& shm_name) const {
  for (const std::string_view name : kOurs) {
    if (std::error_code error; exists(path_ / name, error)) {
      return failure("{} is in the way; choose another folder", (path_ / name).string());
    }
  }
  FARLIST_TRY(write_private_file(path_ / kShmNameFile, shm_name));
  FARLIST_TRY(make_private_folder(path_ / kProcesses));
  return make_private_folder(path_ / kLogs);
}

void Folder::vacate() const {
  std::error_code ignored;
  for (const std::string_view name : kOurs) remove_all(path_ / name, ignored);
}

Answer<void> Folder::record(Role role, size_t index, const Process& process) const {
  return write_private_file(path_ / kProcesses / name_of(role, index),
                            process.identity().to_string());
}

Process Folder::process(Role role, size_t index) const {
  const std::string text = read_file(path_ / kProcesses / name_of(role, index)).value_or("");
  return Process(ProcessIdentity::parse(text).value_or(ProcessIdentity{}));
}

std::map<size_t, Process> Folder::processes(Role role) const {
  std::map<size_t, Process> found;
  const std::string prefix = prefix_of(role);
  std::error_code none_there;
  for (const auto& file : std::filesystem::directory_iterator(path_ / kProcesses, none_there)) {
    const std::string name = file.path().filename();
    size_t index = 0;
    if (name.starts_with(prefix) && absl::SimpleAtoi(name.substr(prefix.size()), &index)) {
      found.emplace(index, process(role, index));
    }
  }
  return found;
}

std::vector<Process> Folder::all_processes() const {
  std::vector<Process> all;
  for (const Role role : {Role::kJanitor, Role::kNode, Role::kEtcd}) {
    for (const auto& [index, process] : processes(role)) all.push_back(process);
  }
  return all;
}

}  // namespace farlist
