#include "node/vote_folder.h"

#include "base/files.h"
#include "base/host_port.h"
#include "base/log.h"
#include "mirror/geometry.h"

namespace farlist {
namespace {

// The variable may list several folders.
std::filesystem::path folder_of_votes(fabric::ClusterId cluster, NodeId node) {
  const std::string folders = environment("STATE_DIRECTORY");
  const std::filesystem::path place =
      folders.empty() ? "/var/tmp" : folders.substr(0, folders.find(':'));
  return place / fmt::format("farlist-votes-{:016x}-{}", cluster, node);
}

void warn_of_reboots(NodeId id, const std::string& trouble) {
  log::warn("Node {} keeps no votes on disk, so after a crash it may need `farlist retire`: {}.",
            id, trouble);
}

}  // namespace

std::unique_ptr<VoteFolder> VoteFolder::open(fabric::ClusterId cluster, const NodeInfo& self,
                                             std::string_view host, Coroner& coroner,
                                             fabric::HostGate& gate, fabric::NodeMemory& regions) {
  auto folder = std::make_unique<VoteFolder>();
  folder->cluster_ = cluster;
  folder->path_ = folder_of_votes(cluster, self.id);
  Answer<std::unique_ptr<disk::Drive>> drive = disk::open_drive(folder->path_);
  if (!drive) {
    warn_of_reboots(self.id, drive.error());
    return nullptr;
  }

  Answer<std::optional<disk::VoteLog::Found>> found = disk::VoteLog::read(**drive);
  if (!found) log::warn("The votes in {} are lost: {}.", folder->path_.string(), found.error());
  if (std::optional<disk::VoteLog::Found> votes = found.value_or(std::nullopt)) {
    const auto& [label, beat, ledger] = *votes;
    // At another address it is a copy, whose original may well live. That can only object (V1).
    const bool is_at_home = HostPort::parse(label.endpoint.string()).value_or(HostPort()).host ==
                            without_brackets(host);
    coroner.note_votes_on_disk(is_at_home ? label.incarnation : 0,
                               {Remains::Lock::kReleased, Beat{beat}, ledger});
  }

  folder->make_log(std::move(*drive), gate, regions);
  return folder;
}

std::unique_ptr<VoteFolder> VoteFolder::open_beside(const LifeLock& lock, fabric::ClusterId cluster,
                                                    NodeId self, fabric::HostGate& gate,
                                                    fabric::NodeMemory& regions) {
  const Answer<std::filesystem::path> path = lock.name_folder_of_votes();
  Answer<std::unique_ptr<disk::Drive>> drive = path.and_then(disk::open_drive);
  if (!drive) {
    warn_of_reboots(self, drive.error());
    return nullptr;
  }
  auto folder = std::make_unique<VoteFolder>();
  folder->cluster_ = cluster;
  folder->path_ = *path;
  folder->make_log(std::move(*drive), gate, regions);
  folder->log_->leave_out_beats();
  return folder;
}

void VoteFolder::make_log(std::unique_ptr<disk::Drive> drive, fabric::HostGate& gate,
                          fabric::NodeMemory& regions) {
  log_ = std::make_unique<disk::VoteLog>(std::move(drive), regions, gate.ledger(), [&gate] {
    gate.keepers_bell().ring();
    gate.servers_bell().ring();
  });
  gate.use(*log_, /*is_in_doubt=*/false);
}

void VoteFolder::begin_log(const NodeInfo& self) {
  const Answer<void> started = log_->start(label_of(cluster_, self));
  if (!started) warn_of_reboots(self.id, started.error());
}

void VoteFolder::remove() {
  if (std::error_code ignored; log_->discard()) remove_all(path_, ignored);
}

disk::Label label_of(fabric::ClusterId cluster, const NodeInfo& self) {
  return {.cluster = cluster,
          .node = self.id,
          .incarnation = self.incarnation,
          .ledger = self.ledger,
          .layout_version = kLayoutVersion,
          .wire_version = fabric::kWireVersion,
          .machine = disk::Label::Text::of(self.machine),
          .endpoint = disk::Label::Text::of(self.endpoint)};
}

}  // namespace farlist
