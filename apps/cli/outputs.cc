#include "cli/outputs.h"

#include <filesystem>

#include "base/files.h"
#include "base/trust.h"
#include "floor/report/report.h"

namespace farlist::cli {

Answer<void> check_writable(const std::string& path) {
  if (path.empty()) return {};
  if (const Answer<void> checked = check_output(path); !checked) {
    return failure("cannot write {}: {}", path, checked.error());
  }
  return {};
}

Answer<void> write_output(const std::string& path, std::string_view contents) {
  const Answer<Descriptor> file = open_output(path);
  if (!file) return failure("cannot write {}: {}", path, file.error());
  return write_all(file->get(), contents, path);
}

void Outputs::add_options(CLI::App& command) {
  command.add_option("--report", report, "Writes every figure to this file, as JSON");
  command.add_option("--html", html, "Writes a page of charts and verdicts to this file");
}

Answer<void> Outputs::check() const {
  FARLIST_TRY(check_writable(report));
  return check_writable(html);
}

Answer<Exit> Outputs::publish(const floor::Results& results) const {
  const floor::Report figures = floor::make_report(results);
  // The report comes first, since the reader of the summary may be gone.
  const Answer<void> written =
      report.empty() ? Answer<void>() : write_output(report, floor::to_text(figures));
  fmt::print("{}", floor::summarize(figures));
  FARLIST_TRY(written);
  if (!html.empty()) {
    FARLIST_TRY(write_output(html, floor::make_page(figures)));
    fmt::print("Charts: file://{}\n", std::filesystem::absolute(html).string());
  }
  return results.check_result.violations() == 0 ? Exit::kOk : Exit::kFoundFault;
}

}  // namespace farlist::cli
