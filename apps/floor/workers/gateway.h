#pragma once

#include "floor/workers/books.h"
#include "floor/workers/stage.h"

namespace farlist::floor {

// The life of a gateway process: enters its resting orders (unless this is a restart), waits for
// the opening, and trades until the measured seconds are over.
Answer<void> run_gateway(const Stage& stage, GatewaySeat& seat, Books& books);

}  // namespace farlist::floor
