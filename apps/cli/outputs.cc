#include "cli/outputs.h"

#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "base/files.h"
#include "base/trust.h"
#include "floor/report/report.h"

namespace farlist::cli {
namespace {

// Gives `draft` the group and mode that `file` would have if it were written in place. Fails if
// the caller may not give files to that group.
bool copy_access(const std::filesystem::path& file, int draft) {
  struct stat status {};
  if (lstat(file.c_str(), &status) != 0) {
    const mode_t mask = umask(S_IRWXG | S_IRWXO);
    umask(mask);
    status.st_mode = ~mask;
  } else if (fchown(draft, static_cast<uid_t>(-1), status.st_gid) != 0) {
    return false;
  }
  fchmod(draft, status.st_mode & DEFFILEMODE);
  return true;
}

}  // namespace

Answer<void> Output::watch() {
  if (path.empty()) return {};
  const Answer<OutputPlace> place = check_output(path);
  if (!place) return failure("cannot write {}: {}", path, place.error());
  if (!place->file.empty()) watched_.emplace(place->file);
  return {};
}

Answer<void> Output::write(std::string_view contents) const {
  const Answer<OutputPlace> place = check_output(path);
  if (!place) return failure("cannot write {}: {}", path, place.error());
  if (watched_ && place->is_replaceable) {
    bool keeps_group = true;
    Answer<void> replaced = watched_->replace([&](int draft) -> Answer<void> {
      keeps_group = copy_access(watched_->path(), draft);
      if (!keeps_group) return failure("cannot keep the group of {}", path);
      return write_all(draft, contents, path);
    });
    if (keeps_group) return replaced;
  }
  if (watched_) FARLIST_TRY(watched_->check_not_overtaken());
  const Answer<Descriptor> file = open_output(path);
  if (!file) return failure("cannot write {}: {}", path, file.error());
  return write_all(file->get(), contents, path);
}

void Outputs::add_options(CLI::App& command) {
  command.add_option("--report", report.path, "Writes every figure to this file, as JSON");
  command.add_option("--html", html.path, "Writes a page of charts and verdicts to this file");
}

Answer<void> Outputs::watch() {
  FARLIST_TRY(report.watch());
  return html.watch();
}

Answer<Exit> Outputs::publish(const floor::Results& results) const {
  const floor::Report figures = floor::make_report(results);
  // The report comes first, since the reader of the summary may be gone.
  const Answer<void> written =
      report.path.empty() ? Answer<void>() : report.write(floor::to_text(figures));
  fmt::print("{}", floor::summarize(figures));
  FARLIST_TRY(written);
  if (!html.path.empty()) {
    FARLIST_TRY(html.write(floor::make_page(figures)));
    fmt::print("Charts: file://{}\n", std::filesystem::absolute(html.path).string());
  }
  return results.check_result.violations() == 0 ? Exit::kOk : Exit::kFoundFault;
}

}  // namespace farlist::cli
