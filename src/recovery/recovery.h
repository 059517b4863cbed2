// Rebuilding the directory from the nodes, after etcd has been restored from a backup or has lost
// its data. Connected clients trade on meanwhile.
//
// Nobody has acted on the old state (council.h), so the fence keys are all of one history. Nothing
// that the old state holds is believed, unless the nodes' ledgers bear it out.
//
//   1. The nodes report what they remember (chronicle.h). After a power cut, durable nodes have
//      that on their disks (node/archive.h).
//   2. The marks are voided, so that no earlier state is believed again, and the records of the
//      nodes, the leases and the council are written (members.h). The directory now answers about
//      all but homes (J5), and nodes that need it for their leases serve again.
//   3. Each home's current copies are found (plan.h), and moved on to a fresh epoch (salvage.h).
//   4. The homes' records are written, and then the generation that makes the directory whole.
//      Janitors go on from there: they make the standbys, and the mirrors that are missing.
//
// It can be run again wherever it was interrupted. If some home has no safe record, it refuses
// before step 2, unless the nodes need that step to show their keys at all.
#pragma once

#include <string>

#include "base/answer.h"

namespace farlist::recovery {

struct Options {
  std::string cluster;
  std::string secret_file;
  // Where no record is safe, retire the silent nodes and record homes as unproven or lost. It is
  // off because that can lose entries, which only an operator may decide. Give it if the machines
  // are gone for good (journal/recover.md).
  bool gives_up_data = false;
};

struct Summary {
  enum class Result : uint8_t { kWasCurrent, kRebuilt };

  Result result = Result::kWasCurrent;
  size_t homes = 0;
  size_t alone = 0;
  size_t unproven = 0;
  size_t lost = 0;
  std::string silent;   // The machines, for people.
  std::string waiting;  // Sentences about those of their nodes that only wait.
};

Answer<Summary> recover(const Options& options);

}  // namespace farlist::recovery
