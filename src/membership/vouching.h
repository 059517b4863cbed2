// How a reload (G9 of fabric/gate.h) outlasts a node's process. Its files may have gone back with
// its memory, so a restart must not pass for a word in favour of them.
//
// W14: Two words of the ledger say in which boot and generation it was last vouched for, or that it
//      is not. They show a reload if they say that it is not, or name another generation of the
//      reader's boot. Generations of other boots say nothing, since a machine that was switched off
//      may count anew. A process that resumes from such a log is reloaded too. An heir neither
//      takes such a ledger over, nor testifies from it, and nobody takes the lock beside it for
//      proof that the node's memory is gone. A disowned process (G13) leaves the same words.
//      One that is in doubt (G12) cannot write its log, and leaves a file beside it instead.
#pragma once

#include <span>

#include "base/random.h"
#include "directory/process_identity.h"
#include "fabric/gate.h"

namespace farlist {

struct Vouching {
  static constexpr uint32_t kOffset = 32;   // Beside the words of directory/ledgers.h.
  static constexpr uint64_t kWithheld = 1;  // In place of a boot.

  uint64_t boot = 0;
  uint64_t generation = 0;

  static Vouching in(std::span<const uint64_t> ledger) {
    return {ledger[kOffset / sizeof(uint64_t)], ledger[kOffset / sizeof(uint64_t) + 1]};
  }
  static Vouching of(const fabric::Gate& gate, const ProcessIdentity& self) {
    const uint64_t generation = gate.generation();
    const bool counts = gate.is_vouched_for(generation) && !gate.is_disowned();
    return counts ? at(generation, self) : Vouching{kWithheld};
  }
  static Vouching at(uint64_t generation, const ProcessIdentity& self) {
    uint64_t boot = 0;
    for (const char letter : self.boot_id()) boot = mix(boot + static_cast<uint8_t>(letter));
    return {boot | 2, generation};
  }

  // For a ledger without a log. The process may die between the stores, and others copy the words
  // plainly meanwhile. Half of a change shows a reload, as the old or the new words do.
  [[gnu::no_sanitize_thread, gnu::noinline]] void put_in(std::span<uint64_t> ledger) const {
    volatile uint64_t* const words = &ledger[kOffset / sizeof(uint64_t)];
    if (boot != kWithheld) words[1] = generation;
    words[0] = boot;
  }

  bool shows_a_reload_before(const Vouching& now) const {
    return boot == kWithheld || (boot == now.boot && generation != now.generation);
  }
  bool operator==(const Vouching&) const = default;
};

}  // namespace farlist
