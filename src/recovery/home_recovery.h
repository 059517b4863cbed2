// The second half of recovery.h: looking, planning and moving on until every home is done, and then
// recording them all.
#pragma once

#include "client/engine.h"
#include "recovery/members.h"
#include "recovery/recovery.h"
#include "recovery/salvage.h"

namespace farlist::recovery {

using SalvagedHomes = std::map<HomeId, Salvaged>;

// A repairer knows only its own home's transcript, and keeps to an equal share of their room. Here
// all are known, so the full homes may have what the others leave.
bool transcripts_fit(const SalvagedHomes& homes);
// Each transcript comes before the placement that needs it (R14).
std::vector<Record> records_of(const SalvagedHomes& homes);

// What the homes show of the settings. The nodes only poll those, and may have missed the last put.
struct ShownSettings {
  bool is_durable = false;
  bool is_closed = false;  // Some home is (Q1).
};
// Step 4 of recovery.h.
Answer<void> complete_directory(Draft& draft, const SalvagedHomes& homes, ShownSettings shown = {});

class HomeRecovery {
 public:
  struct Parts {
    const Options& options;
    const Report& report;
    Members& members;
    Draft& draft;
    Engine& engine;
  };

  explicit HomeRecovery(const Parts& parts) : parts_(parts), salvage_(parts.engine.memory()) {}

  // Only reads, and fails if `run` would refuse. It cannot tell while some nodes lack their leases.
  Answer<void> rehearse();
  // Requires that the directory is being rebuilt, so that it accepts no placement any more.
  Answer<Summary> run();

 private:
  enum class Wait : uint8_t { kForAll, kForNobody };  // Of the nodes whose ledgers have answered.

  Answer<Records> recorded_nodes();
  // Gives nothing if it is worth looking again.
  Answer<std::optional<Findings>> look(const Records& records, Wait wait);
  Answer<std::vector<Placement>> remembered_placements();
  Answer<NodeFinding> recall(const NodeInfo& node) const;
  Answer<void> check_safe(const std::vector<HomePlan>& plans) const;
  void note_settings(const Findings& findings, const std::vector<HomePlan>& plans);
  Answer<void> retire_the_silent();
  std::string silent_machines() const;
  Answer<void> give_up_fallbacks();
  Answer<Summary> record();

  const Parts parts_;
  Salvage salvage_;
  std::vector<NodeInfo> silent_;  // As of the last look.
  std::set<NodeId> durable_;
  SalvagedHomes done_;
  ShownSettings shown_;
  bool has_retired_ = false;
};

}  // namespace farlist::recovery
