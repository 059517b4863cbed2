#include "cli/command.h"

#include <absl/strings/numbers.h>

#include "base/remark.h"
#include "cli/logging.h"
#include "directory/binding.h"
#include "directory/location.h"

namespace farlist::cli {

CLI::App& add_command(CLI::App& program, const Help& help, std::function<Answer<Exit>()> run) {
  CLI::App& command = *program.add_subcommand(help.name, help.summary);
  command.footer(fmt::format("Example:\n  farlist {} {}", help.name, help.example));
  command.callback([name = help.name, is_server = help.is_server, run = std::move(run)] {
    if (!is_server) bind_process_to_first_cluster();
    Answer<Exit> outcome =
        log_to_stderr(name, is_server ? std::optional(LogLevel::kInfo) : std::nullopt)
            .and_then(run);
    flush_log();
    // Whoever reads only a part of a command's output must not take it for the whole.
    const bool printed = std::fflush(stdout) == 0 && std::ferror(stdout) == 0;
    if (!printed && outcome == Exit::kOk) outcome = failure("cannot write all of the output");
    if (!outcome) {
      write_or_drop(STDERR_FILENO, fmt::format("farlist {}: {}\n", name, outcome.error()),
                    5 * kSecond);
    }
    throw CLI::RuntimeError(static_cast<int>(outcome.value_or(Exit::kRefused)));
  });
  return command;
}

void add_notes(CLI::App& command, const std::string& notes) {
  std::string footer = command.get_footer();
  if (!footer.ends_with('\n')) footer += '\n';
  command.footer(footer + notes);
}

Answer<void> bind_now(const std::string& cluster, const std::string& secret_file) {
  const auto directory = open_directory(cluster, secret_file);
  FARLIST_TRY(directory);
  FARLIST_TRY((*directory)->required_settings());
  return {};
}

CLI::Option* add_cluster_option(CLI::App& command, std::string& cluster) {
  return command
      .add_option("--cluster", cluster, "The cluster's folder, or etcd://HOST:PORT[,...]/NAME")
      ->required();
}

void add_folder_option(CLI::App& command, std::string& folder) {
  command.add_option("--cluster", folder, "The cluster's folder")
      ->required()
      ->check([](const std::string& text) {
        return text.empty() || text.find("://") != std::string::npos ? "this command needs a folder"
                                                                     : "";
      });
}

CLI::Validator decimal_between(uint64_t least, uint64_t most) {
  const auto check = [least, most](std::string& text) {
    uint64_t number = 0;
    if (!absl::SimpleAtoi(text, &number) || number < least || number > most) {
      return fmt::format("{} is not a whole number from {} to {}", text, least, most);
    }
    text = std::to_string(number);
    return std::string();
  };
  return {check, ""};
}

void add_secret_option(CLI::App& command, std::string& secret_file) {
  command.add_option("--secret-file", secret_file,
                     "The cluster's secret; by default $FARLIST_SECRET_FILE, or the folder's own");
}

}  // namespace farlist::cli
