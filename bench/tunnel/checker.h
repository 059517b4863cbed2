#pragma once

#include "tunnel/floor.h"

namespace farlist::tunnel {

// Makes one walk after another, paced and chosen as the floor's checker does.
class Checker final : public Process {
 public:
  Checker(Floor& floor, uint32_t number);

  Task<> run();

 private:
  Task<size_t> walk(floor::BookId book);

  Floor& floor_;
  const floor::Workload::Checkers& settings_;
  Random random_;
  uint64_t turn_;
  std::vector<Entry> batch_;
};

}  // namespace farlist::tunnel
