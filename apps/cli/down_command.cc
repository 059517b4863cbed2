#include <csignal>
#include <memory>

#include "base/files.h"
#include "base/remark.h"
#include "cli/commands.h"
#include "cluster/closure.h"
#include "cluster/removal.h"
#include "directory/etcd_survey.h"
#include "dump/dump.h"
#include "local/local_cluster.h"
#include "status/status.h"

namespace farlist::cli {
namespace {

struct Arguments {
  std::string cluster;
  std::string secret_file;
  // Each of these three says what is to become of the lists. None is a default, since a cluster in
  // a folder is for trials, and any other must not go by accident (journal/shutdown.md).
  std::optional<std::string> file;
  bool give_up_data = false;
  bool undo = false;

  bool has_url() const { return cluster.find("://") != std::string::npos; }
};

// A full etcd may let the cluster be closed and saved, and then refuse to remove it.
Answer<void> check_etcd_has_room(const Location& location) {
  if (!location.folder().empty()) return {};
  const EtcdStatus etcd = survey_etcd(location);
  if (!etcd.alarms || !etcd.alarms->contains("NOSPACE")) return {};
  return failure(
      "etcd has the alarm NOSPACE, and could not remove the cluster. docs/deploy.md says how to "
      "make room");
}

// Trading is not stopped for a dump that is bound to fail.
Answer<void> check_can_save(const Arguments& arguments, const std::string& file) {
  std::error_code ignored;
  const auto there = std::filesystem::symlink_status(file, ignored);
  if (file.empty() || (exists(there) && !is_regular_file(there))) {
    return failure("\"{}\" is not a regular file", file);
  }
  const std::string trial = fmt::format("{}.{:x}", file, fabric::draw_id());
  FARLIST_TRY(write_private_file(trial, ""));
  std::filesystem::remove(trial, ignored);
  if (const Answer<Folder> folder = Folder::open(arguments.cluster); folder && folder->owns(file)) {
    return failure("{} would be removed with the cluster", file);
  }
  FARLIST_TRY(Location::resolve(arguments.cluster).and_then(check_etcd_has_room));
  const Answer<ClusterStatus> status =
      StatusReader::connect(arguments.cluster, arguments.secret_file).and_then([](auto reader) {
        return reader.read(StatusDepth::kSampled);
      });
  FARLIST_TRY(status);
  if (status->homes_lost + status->homes_out_of_reach + status->homes_unproven == 0) return {};
  return failure(
      "some homes are lost, unproven or out of reach; see `farlist status`. `farlist dump "
      "--partial` saves the lists that are whole");
}

// For as long as the cluster stays closed, no file is newer than this dump. So a regular dump that
// gets in between is only a reason to write again.
Answer<void> write_final_dump(const Dump& dump, const std::string& file, Closure& closure) {
  constexpr int kMostTries = 3;
  for (int tries = 1;; ++tries) {
    const WatchedPath destination(file);
    FARLIST_TRY(closure.check_still_closed());
    Answer<void> saved = save_dump(dump, destination, Progress(stderr));
    if (saved || !destination.is_overtaken() || tries == kMostTries) return saved;
  }
}

struct Saved {
  Phase phase;  // In which that has left the cluster.
  size_t entries = 0;
  size_t lists = 0;
};

Answer<Saved> close_and_dump(const Arguments& arguments, const std::string& file,
                             Closure& closure) {
  FARLIST_TRY(closure.close_homes());
  const Options options{.secret_file = arguments.secret_file};
  Answer<AsyncClient> client = connect_for(Purpose::kPassClosure, arguments.cluster, options);
  FARLIST_TRY(client);
  const auto spool = EntryFile::spool_beside(file);
  FARLIST_TRY(spool);
  const Answer<Dump> dump =
      take_dump(std::move(*client),
                {arguments.cluster, options, *spool, Progress(stderr), Purpose::kPassClosure});
  FARLIST_TRY(dump);
  FARLIST_TRY(write_final_dump(*dump, file, closure));
  FARLIST_TRY(closure.mark_saved());
  return Saved{closure.saved(), dump->entries(), dump->lists.size()};
}

Answer<Saved> save_lists(const Arguments& arguments, const std::string& file) {
  // A write beyond `ulimit -f` then fails as on a full disk, and the cluster is reopened.
  std::signal(SIGXFSZ, SIG_IGN);
  if (const Answer<void> possible = check_can_save(arguments, file); !possible) {
    return failure("{}. Nothing changed", possible.error());
  }
  Answer<Closure> closure = Closure::connect(arguments.cluster, arguments.secret_file);
  FARLIST_TRY(closure);
  if (const Answer<void> announced = closure->announce(); !announced) {
    // The directory may have taken it, and only its answer be lost.
    const bool reopened = closure->reopen(Closure::Whose::kOwn).has_value();
    return failure("{}{}", announced.error(), reopened ? ". The cluster serves again" : "");
  }
  remark("Trading stops. If this is cut short, run it again, or `down --undo`.\n");
  Answer<Saved> saved = close_and_dump(arguments, file, *closure);
  if (saved) return saved;
  const Answer<void> reopened = closure->reopen(Closure::Whose::kOwn);
  if (reopened) return failure("{}. The cluster serves again", saved.error());
  return failure("{}. This run has stopped no node, and could not reopen the cluster: {}",
                 saved.error(), reopened.error());
}

// Nothing is printed between the two steps, since that could fail or wait.
Answer<void> save_and_then(const Arguments& arguments, const std::string& file,
                           const std::function<Answer<void>(const Phase&)>& end_cluster) {
  const Answer<Saved> saved = save_lists(arguments, file);
  FARLIST_TRY(saved);
  if (const Answer<void> ended = end_cluster(saved->phase); !ended) {
    return failure("the lists were saved to {}, but {}", file, ended.error());
  }
  fmt::print("Saved {} entries of {} lists to {}.\n", saved->entries, saved->lists, file);
  return {};
}

Answer<void> undo(const Arguments& arguments) {
  Answer<Closure> closure = Closure::connect(arguments.cluster, arguments.secret_file);
  FARLIST_TRY(closure);
  FARLIST_TRY(closure->reopen(Closure::Whose::kAnybodys));
  fmt::print("The cluster serves again.\n");
  return {};
}

std::filesystem::path whole_path(const std::string& file) {
  std::error_code error;
  const std::filesystem::path whole = std::filesystem::canonical(file, error);
  return error ? std::filesystem::path(file) : whole;
}

// For a cluster that an earlier run has saved, and begun to remove.
Answer<void> finish_saved(const Folder& folder, const std::filesystem::path& saved_to,
                          const std::string& file) {
  if (std::error_code error; !equivalent(saved_to, file, error)) {
    return failure(
        "an earlier `down` has saved the lists to {}, and has begun to remove the cluster. Run "
        "this "
        "again with that file, or without --save",
        saved_to.string());
  }
  FARLIST_TRY(LocalCluster::stop(folder, saved_to));
  fmt::print("An earlier `down` has saved the lists to {}.\n", file);
  return {};
}

Answer<void> stop_in_folder(const Arguments& arguments) {
  const Answer<Folder> folder = Folder::open(arguments.cluster);
  FARLIST_TRY(folder);
  if (!arguments.file && !arguments.give_up_data) {
    const Answer<bool> is_kept = LocalCluster::stop_if_durable(*folder);
    FARLIST_TRY(is_kept);
    if (*is_kept) {
      fmt::print(
          "The cluster is stopped, and its lists stay in {}. `farlist up --durable` starts it "
          "again, and `farlist down --give-up-data` discards them.\n",
          arguments.cluster);
      return {};
    }
  }
  if (!arguments.file) return LocalCluster::stop(*folder);
  const Answer<Pending> pending = folder->pending();
  FARLIST_TRY(pending);
  if (!pending->saved_to.empty()) return finish_saved(*folder, pending->saved_to, *arguments.file);
  if (!LocalCluster::check_not_stopped(arguments.cluster)) {
    FARLIST_TRY(LocalCluster::revive(arguments.cluster, LocalCluster::Revival::kAll));
  }
  FARLIST_TRY(bind_now(arguments.cluster, arguments.secret_file));
  FARLIST_TRY(folder->check_no_successor());  // Or one cluster could be saved, and not stopped.
  return save_and_then(arguments, *arguments.file, [&](const Phase&) {
    return LocalCluster::stop(*folder, whole_path(*arguments.file));
  });
}

Answer<void> remove_from_etcd(const Arguments& arguments) {
  bool was_founded = true;
  const auto remove = [&](const std::optional<Phase>& only_in) {
    return remove_cluster(arguments.cluster, only_in).map([&](const ClusterSettings& removed) {
      was_founded = removed.bootstrapped;
    });
  };
  if (!arguments.file && !arguments.give_up_data) {
    return failure("without --save FILE or --give-up-data, this command needs a folder");
  }
  if (!arguments.file) FARLIST_TRY(check_no_way_back(arguments.cluster, arguments.secret_file));
  FARLIST_TRY(arguments.file ? save_and_then(arguments, *arguments.file, remove)
                             : remove(std::nullopt));
  if (!was_founded) {
    fmt::print(
        "The cluster is shut down. It was never founded, and had no lists. If etcd has lost an "
        "earlier one of this name, leave that one's nodes running, and run `farlist recover`.\n");
    return {};
  }
  fmt::print(
      "The cluster is shut down. Its nodes free their memory, and they and the janitors wait for "
      "`farlist init`. They may be stopped.\n");
  return {};
}

Answer<void> down(const Arguments& arguments) {
  if (arguments.cluster.empty()) return failure("--cluster needs a folder or a URL");
  if (arguments.undo) return undo(arguments);
  return arguments.has_url() ? remove_from_etcd(arguments) : stop_in_folder(arguments);
}

}  // namespace

void add_down(CLI::App& program) {
  const auto arguments = std::make_shared<Arguments>();
  CLI::App& command = add_command(
      program,
      {"down", "Shut a cluster down; its lists are gone unless --save is given",
       "--cluster /tmp/book --save orders.dump\n\n"
       "The file has every update that was acknowledged, even if gateways are still running.\n"
       "`up --restore` brings a cluster in a folder back, and `init --restore` any other.\n"
       "A durable cluster in a folder is only stopped, unless --save or --give-up-data is given."},
      [arguments] { return to_exit(down(*arguments)); });
  add_cluster_option(command, arguments->cluster);
  CLI::Option* save =
      command.add_option("--save", arguments->file, "Stop all trading, and dump the lists here");
  CLI::Option* give_up =
      command
          .add_flag(
              "--give-up-data", arguments->give_up_data,
              "Without saving, free the name of a cluster on etcd, or empty a durable one's folder")
          ->excludes(save);
  command.add_flag("--undo", arguments->undo, "Trade on, after a --save that was cut short")
      ->excludes(save)
      ->excludes(give_up);
  add_secret_option(command, arguments->secret_file);
  add_notes(command, R"(
--save refuses if a home is lost, unproven or out of reach, or if etcd is full. If it
cannot write the file or read a list, the cluster serves again. Nodes at the same
addresses keep their ids for the next `init`.

On etcd, --give-up-data refuses while nodes refuse that etcd or wait with their logs.)");
}

}  // namespace farlist::cli
