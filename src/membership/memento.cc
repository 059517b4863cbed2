#include "membership/memento.h"

#include <fcntl.h>
#include <unistd.h>

#include <utility>

#include "base/files.h"
#include "base/log.h"
#include "base/thread.h"
#include "base/trust.h"

namespace farlist {
namespace {

// The variable may list several folders.
std::filesystem::path memento_path(fabric::ClusterId cluster, NodeId node) {
  const std::string folders = environment("STATE_DIRECTORY");
  const std::filesystem::path folder =
      folders.empty() ? "/var/tmp" : folders.substr(0, folders.find(':'));
  return folder / fmt::format("farlist-mark-{:016x}-{}", cluster, node);
}

// A file that stays behind would consent to an old etcd, so none is better.
Answer<void> write_memento(const std::filesystem::path& path, const Memento& memento) {
  const Answer<Descriptor> file = open_own_file(path, O_WRONLY | O_CREAT);
  FARLIST_TRY(file);
  if (pwrite(file->get(), &memento, sizeof memento, 0) == sizeof memento && fsync(file->get()) == 0)
    return {};
  const auto complaint = system_failure("cannot write {}", path.string());
  unlink(path.c_str());
  return complaint;
}

}  // namespace

std::optional<Memento> Memento::read(fabric::ClusterId cluster, NodeId node) {
  const Answer<Descriptor> file = open_own_file(memento_path(cluster, node), O_RDONLY);
  Memento memento;
  if (!file || pread(file->get(), &memento, sizeof memento, 0) != sizeof memento)
    return std::nullopt;
  return memento;
}

MementoWriter::MementoWriter(fabric::ClusterId cluster, const NodeInfo& self)
    : path_(memento_path(cluster, self.id)), self_(self.incarnation) {}

void MementoWriter::note(Mark mark) {
  if (writing_.valid()) {
    if (writing_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
    const Answer<void> done = writing_.get();
    if (!done) written_.reset();
    if (!done && !std::exchange(has_warned_, true)) {
      log::warn("After a reboot this node may need `farlist retire`: {}.", done.error());
    }
  }
  if (std::exchange(written_, mark.word) == mark.word) return;
  writing_ = answer_soon(
      [path = path_, memento = Memento{self_, mark}] { return write_memento(path, memento); });
}

void MementoWriter::remove() {
  if (writing_.valid()) writing_.wait_for(std::chrono::seconds(1));
  unlink(path_.c_str());
}

}  // namespace farlist
