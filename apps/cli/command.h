// What the program's commands share. Each has a file of its own, and a line in main.cc.
#pragma once

#include <functional>
#include <string>

#include <CLI/CLI.hpp>

#include "base/answer.h"

namespace farlist::cli {

enum class Exit : uint8_t {
  kOk = 0,
  kFoundFault = 1,  // The command did its work, and what it examined is wrong.
  kRefused = 2,     // Bad input, or the work could not be done.
  kFoundRisk = 3,   // What it examined works, but has less in reserve than it should.
};

struct Help {
  std::string name;
  std::string summary;
  std::string example;  // What follows `farlist NAME`.
  // A server goes on to the next cluster of its name, and logs to stderr unless $FARLIST_LOG says
  // otherwise. Any other command is bound to one cluster (directory/binding.h), and its stderr is
  // for its own errors. Set FARLIST_LOG=info to see its suspicions and failovers too.
  bool is_server = false;
};

// Adds a command, which runs once its options are parsed. An error is printed, and is kRefused.
CLI::App& add_command(CLI::App& program, const Help& help, std::function<Answer<Exit>()> run);

// Ends the command's help with its fine print. `notes` begins with a newline.
void add_notes(CLI::App& command, const std::string& notes);

// For a command that either works or is refused.
inline Answer<Exit> to_exit(const Answer<void>& outcome) {
  return outcome.map([] { return Exit::kOk; });
}

// Binds the command to the cluster that has this name now. It is for a command that reads a long
// input before it connects.
Answer<void> bind_now(const std::string& cluster, const std::string& secret_file);

// --cluster, required. Call `required(false)` on the result where it is not.
CLI::Option* add_cluster_option(CLI::App& command, std::string& cluster);
// --cluster, for a command that works only on this machine's cluster.
void add_folder_option(CLI::App& command, std::string& folder);
void add_secret_option(CLI::App& command, std::string& secret_file);

// Stricter than CLI11, which would take -1 for a huge number and 010 for eight.
CLI::Validator decimal_between(uint64_t least, uint64_t most);

CLI::Option* add_number(CLI::App& command, const std::string& name, auto& number,
                        const std::string& meaning, uint64_t least, uint64_t most) {
  return command.add_option(name, number, meaning)->transform(decimal_between(least, most));
}

}  // namespace farlist::cli
