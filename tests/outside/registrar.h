// The part of a trader that creates, opens and lists names. It records them as the inserts, finds
// and walks of one more list, the catalogue.
#pragma once

#include "scribe.h"

namespace outside {

class Registrar {
 public:
  Registrar(farlist::AsyncClient& client, Scribe& scribe) : client_(client), scribe_(scribe) {}

  // Each waits for the next tick of the clock, at which all traders race for the same new names.
  farlist::Task<> create_at_next_tick();
  farlist::Task<> look_at_next_tick();

  farlist::Task<> names();

 private:
  farlist::Task<uint64_t> next_tick();
  farlist::Task<> create(uint16_t key);
  farlist::Task<> open(uint16_t key);

  farlist::AsyncClient& client_;
  Scribe& scribe_;
};

}  // namespace outside
