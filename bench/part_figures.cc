// Prints the report of one part of a floor by itself, without checking its history. time_spent.py
// takes each machine's own waits from it.
#include <fmt/format.h>

#include "base/files.h"
#include "floor/report/part_file.h"
#include "floor/report/report.h"

int main(int argc, char** argv) {
  if (argc != 2) {
    fmt::print(stderr, "usage: part_figures PART\n");
    return 2;
  }
  const auto results = farlist::read_file(argv[1]).and_then(farlist::floor::decode_part);
  if (!results) {
    fmt::print(stderr, "{}: {}\n", argv[1], results.error());
    return 2;
  }
  fmt::print("{}", farlist::floor::to_text(farlist::floor::make_report(*results)));
}
