#include "cli/outputs.h"

#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "floor/report.h"

namespace farlist::cli {

Answer<void> check_writable(const std::string& path) {
  if (path.empty()) return {};
  const std::filesystem::path file = std::filesystem::absolute(path);
  if (is_directory(file)) return failure("cannot write {}: it is a folder", path);
  if (access((exists(file) ? file : file.parent_path()).c_str(), W_OK) == 0) return {};
  return system_failure("cannot write {}", path);
}

Answer<void> write_output(const std::string& path, std::string_view contents) {
  std::ofstream file(path, std::ios::binary);
  file << contents;
  file.close();
  if (!file) return system_failure("cannot write {}", path);
  return {};
}

void Outputs::add_options(CLI::App& command) {
  command.add_option("--report", report, "Writes every figure to this file, as JSON");
  command.add_option("--html", html, "Writes a page of charts and verdicts to this file");
}

Answer<void> Outputs::check() const {
  FARLIST_TRY(check_writable(report));
  return check_writable(html);
}

Answer<Exit> Outputs::publish(const floor::Findings& findings) const {
  const floor::Report figures = floor::make_report(findings);
  fmt::print("{}", floor::summarize(figures));
  if (!report.empty()) FARLIST_TRY(write_output(report, floor::to_text(figures)));
  if (!html.empty()) {
    FARLIST_TRY(write_output(html, floor::make_page(figures)));
    fmt::print("Charts: file://{}\n", std::filesystem::absolute(html).string());
  }
  return findings.verdict.violations() == 0 ? Exit::kOk : Exit::kFoundFault;
}

}  // namespace farlist::cli
