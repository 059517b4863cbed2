#pragma once

#include "cli/command.h"

namespace farlist::cli {

// Each adds one command to the program, and is defined in the file of that name.
void add_check(CLI::App& program);
void add_down(CLI::App& program);
void add_drain(CLI::App& program);
void add_dump(CLI::App& program);
void add_floor(CLI::App& program);
void add_grow(CLI::App& program);
void add_init(CLI::App& program);
void add_janitor(CLI::App& program);
void add_merge(CLI::App& program);
void add_metrics(CLI::App& program);
void add_node(CLI::App& program);
void add_recover(CLI::App& program);
void add_replay(CLI::App& program);
void add_restart(CLI::App& program);
void add_restore(CLI::App& program);
void add_etcd_gate(CLI::App& program);
void add_retire(CLI::App& program);
void add_accept(CLI::App& program);
void add_shell(CLI::App& program);
void add_status(CLI::App& program);
void add_up(CLI::App& program);
void add_vouch(CLI::App& program);

}  // namespace farlist::cli
