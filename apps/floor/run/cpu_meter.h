#pragma once

#include <array>
#include <cstdint>
#include <fstream>
#include <numeric>
#include <string>

namespace farlist::floor {

// How busy all of this machine's processors have been since the meter was made.
class CpuMeter {
 public:
  double busy_share() const { return share(&CpuTimes::busy); }
  double stolen_share() const { return share(&CpuTimes::stolen); }

 private:
  struct CpuTimes {
    uint64_t all;
    uint64_t busy;
    uint64_t stolen;
  };

  double share(uint64_t CpuTimes::*kind) const {
    const CpuTimes now = read();
    if (now.all == start_.all) return 0;
    return static_cast<double>(now.*kind - start_.*kind) /
           static_cast<double>(now.all - start_.all);
  }

  // The first line of /proc/stat: cpu user nice system idle iowait irq softirq steal
  static CpuTimes read() {
    std::ifstream stat("/proc/stat");
    std::string label;
    std::array<uint64_t, 8> ticks{};
    stat >> label;
    for (uint64_t& column : ticks) stat >> column;
    const uint64_t all = std::accumulate(ticks.begin(), ticks.end(), uint64_t{0});
    return {all, all - ticks[3] - ticks[4], ticks[7]};
  }

  CpuTimes start_ = read();
};

}  // namespace farlist::floor
