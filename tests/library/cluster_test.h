// A fixture with a real cluster.
#pragma once

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cstdlib>
#include <filesystem>
#include <string>

#include "local/local_cluster.h"

namespace farlist {

class ClusterTest : public testing::Test {
 protected:
  void start(std::string_view options = "") {
    ASSERT_NE(mkdtemp(folder_.data()), nullptr);
    ASSERT_EQ(farlist(fmt::format("up --nodes 3 --memory-mib 4 {}", options)), 0);
  }

  void TearDown() override {
    EXPECT_EQ(farlist("down"), 0);
    std::filesystem::remove_all(folder_);
  }

  int farlist(std::string_view command, const std::string& below = "") const {
    const std::string program = this_program().replace_filename("farlist");
    return std::system(
        fmt::format("'{}' {} --cluster '{}'", program, command, folder_ + below).c_str());
  }

  std::string folder_ = std::filesystem::temp_directory_path() / "farlist-client-XXXXXX";
};

}  // namespace farlist
