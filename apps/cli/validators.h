// Checks of options' values. They run as the command line is parsed, so a bad value is refused with
// its option's name, before the command waits for anything or changes anything.
#pragma once

#include <string>

#include <absl/strings/numbers.h>
#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "base/host_port.h"

namespace farlist::cli {

inline CLI::Validator must_be(const std::string& what, auto is_good) {
  const auto check = [what, is_good](const std::string& text) {
    return is_good(text) ? std::string() : fmt::format("'{}' is not {}", text, what);
  };
  return {check, ""};
}

inline CLI::Validator host_and_port() {
  return must_be("HOST:PORT",
                 [](const std::string& text) { return HostPort::parse(text).has_value(); });
}

// Stricter than CLI11's range, which lets "nan" pass.
inline CLI::Validator real_between(double least, double most) {
  return must_be(fmt::format("a number from {} to {}", least, most), [=](const std::string& text) {
    double number = 0;
    return absl::SimpleAtod(text, &number) && number >= least && number <= most;
  });
}

// An empty value comes from a shell's variable that is not set. It must not pass for an option that
// was left out: `init --restore "$DUMP"` would then open a cluster without its lists.
inline void refuse_empty_values(CLI::App& program) {
  for (CLI::App* command : program.get_subcommands({})) {
    for (CLI::Option* option : command->get_options()) {
      if (option->get_items_expected_min() == 0) continue;
      option->check([](const std::string& text) {
        return text.empty() ? "it is empty. Nothing changed" : "";
      });
    }
  }
}

}  // namespace farlist::cli
