#pragma once

#include "floor/workers/stage.h"

namespace farlist::floor {

// The life of a risk checker's process: waits for the opening, and walks until the measured seconds
// are over.
Answer<void> run_checker(const Stage& stage, CheckerSeat& seat, AsyncClient& client);

}  // namespace farlist::floor
