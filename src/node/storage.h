// A node's dealings with its data folder (disk/data_folder.h): it resumes from the log there, or
// makes a new one, and tells of all that goes wrong.
//
// A node with a folder leaves no proof of an end, since it may always come back: no lock,
// and no word in its record. Only `retire` and an heir end its incarnation.
#pragma once

#include <unistd.h>

#include <mutex>

#include "cluster/disk_troubles.h"
#include "disk/data_folder.h"
#include "disk/restart.h"
#include "disk/scribe.h"
#include "membership/resumption.h"
#include "membership/vouching.h"
#include "node/archive.h"
#include "node/bulletin.h"
#include "recovery/chronicle.h"

namespace farlist {

class Storage {
 public:
  // A durable node's ledger has its timeliness and its electorate behind the usual words.
  static constexpr size_t kLedgerBytes = fabric::kLedgerBytes + (size_t{8} << 10);

  // The cluster that the node joins.
  struct Venue {
    std::string cluster;
    Location location;
    std::string secret_file;
    ClusterSettings settings;
    bool trusts_disk = false;  // As in NodeOptions.
  };

  // W17. Fails if the log is of a cluster with another name, unless that has been shut down. It
  // needs no settings, so it can come before the node waits for some.
  static Answer<void> check_name(const std::string& folder, const std::string& cluster);
  static Answer<std::unique_ptr<Storage>> open(const std::string& folder, Venue venue);
  ~Storage();

  // The node whose log it is, as far as the label tells.
  std::optional<NodeInfo> owner() const;
  // W17. Fails if the options are refused. It waits instead while they may be right, and the log
  // only a copy of another node's.
  Answer<void> apply_as(disk::Applicant applicant);
  bool may_resume() const { return !starts_empty(restart()); }

  // Empty unless the folder has that of the log's incarnation.
  recovery::Report remembered() const;

  // A process that has read its log, and serves in doubt.
  struct Candidate {
    const NodeInfo& self;
    fabric::HostGate& gate;
    disk::Scribe& scribe;
    recovery::Chronicle& chronicle;
  };
  // To resume, these come in turn, for as long as it `may_resume`. The first gives null if the log
  // is damaged, and fails if a read does. The second takes as long as too few witnesses answer, or
  // etcd lacks what the node remembers. It calls `meanwhile` between its tries. The third is called
  // until it has enrolled.
  Answer<std::unique_ptr<disk::Scribe>> read_log(fabric::HostGate& gate, fabric::NodeMemory& memory,
                                                 recovery::Chronicle& chronicle);
  Answer<void> await_standing(const Candidate& node, const std::function<void()>& meanwhile);
  Answer<void> tend_enrolment(const Candidate& node);
  Beat resumed_beat() const { return resumer_.beat; }
  // G12. It may be repeated.
  Answer<void> end_doubt(const NodeInfo& self, fabric::HostGate& gate, disk::Scribe& scribe);

  // To start empty, these do. The node takes its id before the last. The first takes as long
  // as etcd has lost the cluster. The second gives the id of the log's owner, unless the process at
  // `endpoint` is to be another node.
  Answer<void> await_settings();
  std::optional<NodeId> id_to_keep(const std::string& endpoint);
  // For one that has neither an id nor a log, and may be a known node whose drive is late.
  Answer<void> await_council();
  Answer<std::unique_ptr<disk::Scribe>> draft_log(NodeId id, fabric::HostGate& gate,
                                                  fabric::NodeMemory& memory);
  Answer<void> install_log(const NodeInfo& self, disk::Log& log);
  // Fails if a node that is waiting to join is to give up: on a signal, or since the folder is no
  // longer as it was found.
  Answer<void> check_may_wait();
  // Tells others why it does not serve from its log (membership/waiting.h). An empty reason says
  // that it waits no more, or has nothing that anybody could lose.
  void tell_wait(std::string reason);
  // For one that waits for its id: what else an operator can do, if anything, as a sentence.
  std::string way_back() const;

  // To be called every so often. Fails once the drive has, and otherwise gives whether it works.
  Answer<bool> watch(disk::Scribe& scribe);
  // W14. To be called every so often, by any thread, once the log has been read or installed.
  void note_vouching(const fabric::Gate& gate);
  // For the keeper's thread.
  void save_electorate(const Electorate& electorate, disk::Log& log);
  // To be called after each reading of the node's record, once it has enrolled.
  void tend_records(const NodeInfo& record, const recovery::Chronicle& chronicle, disk::Log& log);
  // For the log of a cluster that has been shut down.
  void discard_log();

 private:
  Storage(std::string folder, Venue venue) : folder_(std::move(folder)), venue_(std::move(venue)) {}

  disk::Restart restart() const { return decide_restart(applicant_, evidence_); }
  Answer<void> find_log();
  disk::Label label_for(const NodeInfo& self) const;
  std::string right_options() const;
  bool names_another_node();
  std::string reason_to_wait(const std::string& obstacle) const;
  Answer<disk::Standing> find_standing(const Candidate& node);
  void answer_recover(const Candidate& node);
  bool is_old_log_spare();
  std::filesystem::path path_of(const char* name) const {
    return std::filesystem::path(folder_) / name;
  }
  Answer<void> put_back(disk::File& removed);
  void watch_room();
  void report(const std::string& trouble);
  void send_report();

  const std::string folder_;
  const Venue venue_;
  std::unique_ptr<ClusterDirectory> directory_;
  std::unique_ptr<disk::Drive> drive_;
  Archive archive_;
  std::unique_ptr<disk::File> found_file_;
  disk::Applicant applicant_;
  disk::Evidence evidence_;
  std::string damage_;
  bool was_named_ = false;  // The directory had the old log's incarnation, and not as retired.
  bool remembers_founding_ = false;
  bool may_be_founded_ = false;  // The chronicle may be too old to remember it, and etcd lost.
  std::unique_ptr<ClusterDirectory> unvouched_;
  std::unique_ptr<Ledgers> ledgers_;
  Resumer resumer_;
  Signature signature_;
  Answer<void> may_be_here_;  // W18, as of the latest try.
  // What its witnesses have shown when `recover` last asked (W15).
  Answer<disk::Standing> standing_alone_ = disk::Standing::kUnknown;
  std::unique_ptr<Bulletin> bulletin_;  // From the finding of a log until the node has joined.
  Wait wait_;
  disk::Place place_;  // Of the log.
  std::optional<disk::Place> draft_;
  Electorate electorate_;      // As the log has it.
  uint64_t confirmed_at_ = 0;  // The revision of the node's record (W16).
  const ProcessIdentity process_ = ProcessIdentity::of(getpid());
  Nanos timely_until_ = 0;  // As the log has it.

  std::mutex vouching_mutex_;         // For the next three.
  Vouching vouching_;                 // As the log has it.
  disk::Log* written_log_ = nullptr;  // Null until the doubt has ended.
  bool has_reload_file_ = false;

  NodeId id_ = 0;
  Nanos stalled_for_ = 0;
  std::optional<bool> lacks_room_;  // As last reported, by this process or an earlier one.
  std::optional<DiskTrouble> unsent_;
};

}  // namespace farlist
