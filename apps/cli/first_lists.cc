#include "cli/first_lists.h"

#include "client/connect.h"
#include "directory/location.h"

namespace farlist::cli {

void FirstLists::add_option(CLI::App& command) {
  command.add_option("--restore", file_,
                     "What `down --save` or `dump` wrote. Clients are let in once it is loaded");
}

Answer<Phase> FirstLists::load() {
  if (!file_) return phase_;
  as_loaded_.emplace(*file_);
  Answer<Dump> dump = load_dump(*file_, Progress(stderr));
  FARLIST_TRY(dump);
  dump_ = std::move(*dump);
  return phase_ = {Phase::kRestoring, fabric::draw_id()};
}

Answer<void> FirstLists::restore_into(const std::string& cluster,
                                      const std::string& secret_file) const {
  if (!file_) return {};
  const auto directory = open_directory(cluster, secret_file);
  FARLIST_TRY(directory);
  Answer<AsyncClient> client =
      connect_for(Purpose::kPassClosure, cluster, {.secret_file = secret_file});
  FARLIST_TRY(client);
  const Answer<ClusterSettings> settings = (*directory)->required_settings();
  FARLIST_TRY(settings);
  if (settings->phase != phase_) return failure("another `init` has founded the cluster");
  // While this command stalled before the founding, another cluster may have been saved there.
  if (as_loaded_->is_overtaken()) return failure("{} has been replaced meanwhile", *file_);
  const Answer<Restored> restored = restore(*client, dump_, RestoreMode::kIntoNewCluster);
  FARLIST_TRY(restored);
  if (!restored->lost.empty()) return failure("homes were lost while the lists were restored");
  fmt::print("Restored {} entries to {} lists.\n", dump_.entries(), dump_.lists.size());
  return {};
}

}  // namespace farlist::cli
