#include <memory>

#include "base/remark.h"
#include "cli/commands.h"
#include "local/etcd_gate.h"

namespace farlist::cli {

// For `up` alone, so --help leaves it out. It keeps no log, which would take a second thread.
void add_etcd_gate(CLI::App& program) {
  const auto gate = std::make_shared<EtcdGate>();
  const auto member = std::make_shared<std::vector<std::string>>();
  CLI::App& command = *program.add_subcommand("etcd-gate")->group("");
  command.add_option("--port", gate->port)->required();
  command.add_option("--network-of", gate->resident);
  command.add_option("COMMAND", *member);
  command.callback([gate, member] {
    const Answer<void> ended =
        member->empty() ? serve_as_gate(*gate) : run_behind_gate(*gate, *member);
    remark("{}\n", ended.error());
    throw CLI::RuntimeError(static_cast<int>(Exit::kRefused));
  });
}

}  // namespace farlist::cli
