// Cuts a workload down to what one process can hold.
#pragma once

#include "floor/workload/workload.h"
#include "tunnel/weather.h"

namespace farlist::tunnel {

struct Scene {
  std::string path;
  std::vector<std::string> overrides;  // Of the whole workload, before it is cut down.
  // What all gateways do to so many of the busiest lists: one, or both sides of some instruments.
  uint32_t busiest = 0;
  // What this share of the machines does: every list, with less traffic on each.
  double share = 1;
};

Answer<floor::Workload> load_scene(const Scene& scene, const Weather& weather);

}  // namespace farlist::tunnel
