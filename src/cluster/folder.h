// The files of a cluster on one machine. Only their owner can read them.
//
//   .farlist-pending       the step that `up` or `down` has begun and not ended (`Pending`)
//   shm-name               the cluster's name, which no other has, and which tells if it is durable
//   directory, secret      what a client needs (directory/location.h)
//   processes/ROLE-N       the latest process in each role: its pid and when it started
//   processes/farlist-*    a node's proof of life (membership/life_lock.h)
//   processes/shared-name  the prefix of its files in /dev/shm, if that is not its name
//   processes/data-N       where node N has its data folder, if it was given another than the usual
//   etcd/                  the members' data
//   durable/               each node's data folder
//   logs/ROLE-N.log        these stay when the cluster goes
//
// Q10: The folder says what it holds before it holds it, and that is synced. It says that a
// founding
//      is pending before it gets any other file, and stops saying so before any client is let in.
//      It says that a removal is pending before any file goes. So wherever a command or the power
//      is cut, the cluster is whole, or the next command knows that it may clear the rest away.
//
// Each process holds a lock on its file in processes/ for as long as it lives. The lock decides
// which process is the cluster's, and the file's text does not: the kernel names a lock's holder by
// the pid that it has in the asker's pid namespace, and no text can make it name another.
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "base/trust.h"
#include "cluster/control_block.h"
#include "cluster/process.h"

namespace farlist {

enum class Role : uint8_t { kNode, kJanitor, kEtcd };

// The latest process in one role of a cluster.
struct Member {
  enum class State : uint8_t {
    kEnded,    // Or there has been none, and then the pid is 0.
    kRunning,  // It is alive, and `process` can signal it.
    kHidden,   // It is alive, in a pid namespace into which this process cannot see.
  };

  bool ended() const { return state == State::kEnded; }
  // A stopped process counts as down. For a hidden one that cannot be seen.
  bool is_up() const {
    return state == State::kHidden ||
           process.identity().state() == ProcessIdentity::State::kRunning;
  }

  State state = State::kEnded;
  Process process;        // Unless kRunning, this only has a pid to show, and signals nobody.
  ProcessIdentity named;  // What its file says, which is how the process saw itself.
};

// What a command has begun to do to the folder's cluster.
struct Pending {
  enum class Step : uint8_t {
    kNone,
    kFounding,  // No client has been let in.
    kOpening,   // The cluster has all its first lists, and clients are being let in.
    kRemoval,
  };

  // Nothing is lost if the cluster is cleared away.
  bool is_dispensable() const { return step == Step::kFounding || step == Step::kRemoval; }

  Step step = Step::kNone;
  std::filesystem::path saved_to{};  // The final dump before a removal, if there was one.
};

// It stands for the cluster that the folder held when it was opened, or that `initialize` has
// begun. It shows no member of a later one, so nobody can signal or restart those through it (Q8).
class Folder {
 public:
  // Refuses a folder that another user could change (base/trust.h).
  static Answer<Folder> open(const std::filesystem::path& path,
                             IfMissing if_missing = IfMissing::kFail);

  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path secret_file() const;
  std::filesystem::path etcd_data() const;
  std::filesystem::path durable_data() const;
  // The node's last process had this one, if it had any.
  Answer<std::filesystem::path> data_of_node(size_t id) const;
  Answer<void> note_data_of_node(size_t id, const std::filesystem::path& data) const;
  std::filesystem::path processes() const;
  std::filesystem::path log(Role role, size_t index) const;

  // Runs `work` under a lock on the folder. Only starting and stopping take it, and no client does.
  Answer<void> exclusively(const std::function<Answer<void>()>& work) const;

  bool holds_cluster() const;
  // Fails if a later cluster has the folder.
  Answer<void> check_no_successor() const;
  // Fails if the folder holds no cluster, or a later one.
  Answer<std::string> shm_name() const;
  // Something that a cluster's folder keeps when it is renamed, and that a copy of it lacks.
  Answer<std::string> identity() const;
  // Whether its nodes keep their lists on disk.
  bool is_durable() const;
  // The prefix of the cluster's files in /dev/shm.
  Answer<std::string> shared_name() const;
  Answer<void> draw_shared_name() const;
  Answer<ControlBlock> control_block() const { return shared_name().and_then(ControlBlock::open); }

  // Makes this the folder of a new cluster, whose founding is then pending. Refuses to touch files
  // of the same names that are not ours. `has_founder` holds while the descriptor stays open.
  Answer<Descriptor> initialize(bool is_durable);
  bool has_founder() const;
  Answer<Pending> pending() const;
  // This and the next require the folder's lock, and have reached the disk when they return.
  Answer<void> set_pending(const Pending& pending) const;
  // Removes the cluster's files, except for the logs.
  Answer<void> clear() const;
  // Whether `clear` would remove that file.
  bool owns(const std::filesystem::path& file) const;

  // Runs a command as the member in this role, with its output in that member's log.
  Answer<Process> launch(Role role, size_t index, const std::vector<std::string>& command,
                         ChildLifetime lifetime) const;
  // Makes this process the member in this role. It must not call `member` for itself afterwards,
  // because a process loses its lock when it closes any descriptor of the file.
  Answer<void> register_self(Role role, size_t index) const;

  // Fails if the member's file names a living process that does not hold the lock.
  Answer<Member> member(Role role, size_t index) const;
  // Every member in a role, by its index.
  Answer<std::map<size_t, Member>> members(Role role) const;
  // Janitors come first, so that stopping in this order leaves none to repair the stopped nodes.
  Answer<std::vector<Member>> all_members() const;

 private:
  explicit Folder(std::filesystem::path path) : path_(std::move(path)), own_(occupant()) {}

  // The text of shm-name, which no two clusters share. Empty if there is none to read.
  std::string occupant() const;
  std::filesystem::path note_of_data(size_t id) const;
  std::filesystem::path process_file(Role role, size_t index) const;

  std::filesystem::path path_;
  std::string own_;  // The occupant for which this object stands.
};

}  // namespace farlist
