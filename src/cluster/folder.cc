#include "cluster/folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <random>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/files.h"
#include "base/folder_lock.h"
#include "base/wait_until.h"
#include "directory/location.h"

namespace farlist {
namespace {

constexpr std::string_view kShmNameFile = Location::kShmNameFile;
constexpr std::string_view kProcesses = Location::kProcessesFolder;
constexpr std::string_view kEtcdData = "etcd";
constexpr std::string_view kDurableData = "durable";
constexpr std::string_view kLogs = "logs";
constexpr std::string_view kSharedNameFile = "shared-name";
// A line each for the cluster's name and the step, and then the path of the final dump.
constexpr std::string_view kPendingFile = ".farlist-pending";
constexpr std::array<std::string_view, 4> kSteps = {"", "founding", "opening", "removal"};

constexpr std::string_view kUsualPrefix = "farlist-";
// Earlier releases refuse such a name. Some would otherwise take the lists for a dead cluster's.
constexpr std::string_view kDurablePrefix = "durable-";
// In the order in which they are removed.
constexpr std::array kClusterFiles = {
    kDurableData, Location::kStoreAddressFile, Location::kSecretFile, kEtcdData, kProcesses,
    kShmNameFile};

std::string prefix_of(Role role) {
  constexpr std::array kPrefixes = {"node-", "janitor-", "etcd-"};
  return kPrefixes[static_cast<size_t>(role)];
}

std::string name_of(Role role, size_t index) { return prefix_of(role) + std::to_string(index); }

std::string draw_name(std::string_view prefix) {
  std::random_device entropy("/dev/urandom");
  return fmt::format("{}{:016x}", prefix, std::uniform_int_distribution<uint64_t>()(entropy));
}

// `down` removes the files of this name, which must therefore stay within /dev/shm.
Answer<std::string> read_name(const std::filesystem::path& file) {
  Answer<std::string> name = read_own_file(file);
  FARLIST_TRY(name);
  const bool has_prefix = name->starts_with(kUsualPrefix) || name->starts_with(kDurablePrefix);
  if (has_prefix && name->find('/') == std::string::npos) return name;
  return failure("{} is damaged", file.string());
}

// A process takes its lock just after it starts, and loses it just before it ends.
constexpr Nanos kTimeWithoutLock = 5 * kSecond;

// Unlike std::filesystem::exists, true of a symbolic link that points nowhere.
bool is_taken(const std::filesystem::path& name) {
  std::error_code error;
  return symlink_status(name, error).type() != std::filesystem::file_type::not_found;
}

// A folder that others could once write may still hold what they planted.
Answer<void> check_inner_folder(const std::filesystem::path& path) {
  if (std::error_code error; is_symlink(path, error)) {
    return failure("{} is a symbolic link, where a folder of the cluster's own should be",
                   path.string());
  }
  if (!is_taken(path)) return {};
  return trusted_folder(path).map([](const auto&) {});
}

// Replaces the file, so that an earlier process's lock no longer counts.
Answer<Descriptor> make_process_file(const std::filesystem::path& path, std::string_view text) {
  FARLIST_TRY(write_private_file(path, text));
  return open_own_file(path, O_WRONLY);
}

// Returns nullopt if the file names a living process that does not hold the lock.
Answer<std::optional<Member>> read_process_file(const std::filesystem::path& path) {
  if (!is_taken(path)) return Member{};
  const Answer<Descriptor> file = open_own_file(path, O_RDONLY);
  FARLIST_TRY(file);
  const Answer<std::string> text = read_all(file->get(), path);
  FARLIST_TRY(text);
  const ProcessIdentity named = ProcessIdentity::parse(*text).value_or(ProcessIdentity{});
  const Process pid_only(ProcessIdentity{.pid = named.pid});

  while (const std::optional<pid_t> holder = lock_holder(file->get())) {
    const ProcessIdentity identity = ProcessIdentity::of(*holder);
    // Had the holder ended meanwhile, its pid could have passed to another process.
    if (lock_holder(file->get()) != holder) continue;
    if (*holder == 0 || identity.state() == ProcessIdentity::State::kUnknown) {
      return Member{Member::State::kHidden, pid_only, named};
    }
    return Member{Member::State::kRunning, Process(identity), named};
  }
  if (Process(named).alive()) return std::nullopt;
  return Member{Member::State::kEnded, pid_only, named};
}

}  // namespace

Answer<Folder> Folder::open(const std::filesystem::path& path, IfMissing if_missing) {
  const Answer<std::filesystem::path> trusted = trusted_folder(path, if_missing);
  FARLIST_TRY(trusted);
  for (const std::string_view name : {kProcesses, kLogs}) {
    FARLIST_TRY(check_inner_folder(*trusted / name));
  }
  return Folder(*trusted);
}

std::filesystem::path Folder::secret_file() const { return path_ / Location::kSecretFile; }
std::filesystem::path Folder::etcd_data() const { return path_ / kEtcdData; }
std::filesystem::path Folder::durable_data() const { return path_ / kDurableData; }
std::filesystem::path Folder::processes() const { return path_ / kProcesses; }
std::filesystem::path Folder::log(Role role, size_t index) const {
  return path_ / kLogs / (name_of(role, index) + ".log");
}

std::filesystem::path Folder::note_of_data(size_t id) const {
  return processes() / fmt::format("data-{}", id);
}

Answer<std::filesystem::path> Folder::data_of_node(size_t id) const {
  if (!is_taken(note_of_data(id))) return durable_data() / name_of(Role::kNode, id);
  return read_own_file(note_of_data(id)).map([&](const std::string& data) { return path_ / data; });
}

// One within this folder is noted by the way from here, since this folder may be moved.
Answer<void> Folder::note_data_of_node(size_t id, const std::filesystem::path& data) const {
  const Answer<std::filesystem::path> whole = trusted_folder(data);
  FARLIST_TRY(whole);
  if (data_of_node(id) == whole) return {};
  const std::filesystem::path inside = whole->lexically_relative(path_);
  return write_synced_file(note_of_data(id), (*inside.begin() == ".." ? *whole : inside).string());
}

std::filesystem::path Folder::process_file(Role role, size_t index) const {
  return path_ / kProcesses / name_of(role, index);
}

Answer<void> Folder::exclusively(const std::function<Answer<void>()>& work) const {
  return FolderLock::take(path_).and_then([&](const auto& /*held*/) { return work(); });
}

bool Folder::holds_cluster() const { return is_taken(path_ / kShmNameFile); }

std::string Folder::occupant() const { return read_own_file(path_ / kShmNameFile).value_or(""); }

Answer<void> Folder::check_no_successor() const {
  if (const std::string now = occupant(); now.empty() || now == own_) return {};
  return failure("another cluster has been started in {} meanwhile, and is left alone",
                 path_.string());
}

Answer<std::string> Folder::shm_name() const {
  if (!holds_cluster()) return failure("there is no cluster in {}", path_.string());
  Answer<std::string> name = read_name(path_ / kShmNameFile);
  FARLIST_TRY(check_no_successor());
  return name;
}

Answer<std::string> Folder::identity() const {
  const std::filesystem::path file = path_ / kShmNameFile;
  struct stat status {};
  if (lstat(file.c_str(), &status) != 0) return system_failure("cannot read {}", file.string());
  return fmt::format("{} {}", status.st_dev, status.st_ino);
}

// The name alone does not tell it of a folder that 0.3.0 has made.
bool Folder::is_durable() const {
  return holds_cluster() && (occupant().starts_with(kDurablePrefix) || is_taken(durable_data()));
}

Answer<std::string> Folder::shared_name() const {
  Answer<std::string> name = shm_name();
  if (!name || !is_taken(processes() / kSharedNameFile)) return name;
  return read_name(processes() / kSharedNameFile);
}

Answer<void> Folder::draw_shared_name() const {
  FARLIST_TRY(trusted_folder(processes(), IfMissing::kCreate));
  return write_synced_file(processes() / kSharedNameFile, draw_name(kUsualPrefix));
}

Answer<Descriptor> Folder::initialize(bool is_durable) {
  for (const std::string_view name : kClusterFiles) {
    if (is_taken(path_ / name)) {
      return failure("{} is in the way; choose another folder", (path_ / name).string());
    }
  }
  own_ = draw_name(is_durable ? kDurablePrefix : kUsualPrefix);
  FARLIST_TRY(set_pending({Pending::Step::kFounding}));
  Answer<Descriptor> founder = open_own_file(path_ / kPendingFile, O_RDONLY);
  FARLIST_TRY(founder);
  if (flock(founder->get(), LOCK_EX) != 0) return system_failure("cannot lock {}", path_.string());
  FARLIST_TRY(write_synced_file(path_ / kShmNameFile, own_));
  FARLIST_TRY(trusted_folder(path_ / kProcesses, IfMissing::kCreate));
  FARLIST_TRY(trusted_folder(path_ / kLogs, IfMissing::kCreate));
  if (!is_durable) return founder;
  FARLIST_TRY(trusted_folder(durable_data(), IfMissing::kCreate));
  FARLIST_TRY(draw_shared_name());
  return founder;
}

bool Folder::has_founder() const {
  const Answer<Descriptor> file = open_own_file(path_ / kPendingFile, O_RDONLY);
  return file && flock(file->get(), LOCK_SH | LOCK_NB) != 0;
}

Answer<Pending> Folder::pending() const {
  const std::filesystem::path file = path_ / kPendingFile;
  const Answer<std::string> text = read_own_file(file);
  if (!text && !is_taken(file)) return Pending();
  FARLIST_TRY(text);
  std::vector<std::string> lines = absl::StrSplit(*text, absl::MaxSplits('\n', 2));
  lines.resize(3);
  const auto* const step = std::ranges::find(kSteps, lines[1]);
  if (step == kSteps.end()) return failure("{} is damaged, or of a later release", file.string());
  // A program that does not know the file may have put another cluster here.
  if (holds_cluster() && occupant() != lines[0]) return Pending();
  return Pending{static_cast<Pending::Step>(step - kSteps.begin()), lines[2]};
}

Answer<void> Folder::set_pending(const Pending& pending) const {
  const std::filesystem::path file = path_ / kPendingFile;
  if (pending.step != Pending::Step::kNone) {
    const std::string_view step = kSteps[static_cast<size_t>(pending.step)];
    return write_synced_file(file,
                             fmt::format("{}\n{}\n{}", own_, step, pending.saved_to.string()));
  }
  if (unlink(file.c_str()) != 0 && errno != ENOENT)
    return system_failure("cannot remove {}", file.string());
  return sync_names_in(path_);
}

Answer<void> Folder::clear() const {
  for (const std::string_view name : kClusterFiles) {
    std::error_code error;
    remove_all(path_ / name, error);
    if (error) return failure("cannot remove {}: {}", (path_ / name).string(), error.message());
  }
  FARLIST_TRY(sync_names_in(path_));
  return set_pending({});
}

bool Folder::owns(const std::filesystem::path& file) const {
  std::error_code ignored;
  const std::filesystem::path inside = relative(absolute(file, ignored), path_, ignored);
  return !inside.empty() && std::ranges::count(kClusterFiles, inside.begin()->string()) != 0;
}

Answer<Process> Folder::launch(Role role, size_t index, const std::vector<std::string>& command,
                               ChildLifetime lifetime) const {
  // A log stays from cluster to cluster, so it may be older than the folder's privacy.
  FARLIST_TRY(open_own_file(log(role, index), O_WRONLY | O_CREAT));
  const std::filesystem::path path = process_file(role, index);
  const Answer<Descriptor> file = make_process_file(path, "");
  FARLIST_TRY(file);
  Answer<Process> process = Process::spawn(command, log(role, index), lifetime, file->get());
  FARLIST_TRY(process);
  if (const Answer<void> named = write_all(file->get(), process->identity().to_string(), path);
      !named) {
    std::ignore = kill_all({*process});  // It may not hold its lock yet, so `down` could miss it.
    return tl::unexpected(named.error());
  }
  return process;
}

Answer<void> Folder::register_self(Role role, size_t index) const {
  const std::filesystem::path path = process_file(role, index);
  Answer<Descriptor> file = make_process_file(path, ProcessIdentity::of(getpid()).to_string());
  FARLIST_TRY(file);
  if (!take_lock(file->get())) return system_failure("cannot lock {}", path.string());
  file->keep_open();
  return {};
}

Answer<Member> Folder::member(Role role, size_t index) const {
  const std::filesystem::path path = process_file(role, index);
  Answer<std::optional<Member>> found;
  const bool settled = wait_until(kTimeWithoutLock, [&] {
    found = read_process_file(path);
    return !found || found->has_value();
  });
  FARLIST_TRY(check_no_successor());
  FARLIST_TRY(found);
  if (settled) return **found;
  return failure(
      "{} names a running process that this version of farlist did not start from this folder; "
      "stop that process by other means, or remove the file",
      path.string());
}

Answer<std::map<size_t, Member>> Folder::members(Role role) const {
  std::map<size_t, Member> found;
  const std::string prefix = prefix_of(role);
  std::error_code none_there;
  for (const auto& file : std::filesystem::directory_iterator(path_ / kProcesses, none_there)) {
    const std::string name = file.path().filename();
    size_t index = 0;
    if (!name.starts_with(prefix) || !absl::SimpleAtoi(name.substr(prefix.size()), &index))
      continue;
    const Answer<Member> one = member(role, index);
    FARLIST_TRY(one);
    found.emplace(index, *one);
  }
  return found;
}

Answer<std::vector<Member>> Folder::all_members() const {
  std::vector<Member> all;
  for (const Role role : {Role::kJanitor, Role::kNode, Role::kEtcd}) {
    const Answer<std::map<size_t, Member>> in_role = members(role);
    FARLIST_TRY(in_role);
    for (const auto& [index, member] : *in_role) all.push_back(member);
  }
  return all;
}

}  // namespace farlist
