// Both stores behind one fixture, so that they pass the same tests.
#pragma once

#include <memory>
#include <string>

#include <gtest/gtest.h>

#include "cluster/cluster_spec.h"
#include "directory/store.h"

namespace farlist {

// Each test has an empty store, to which `connect` gives any number of connections.
class BackendTest : public testing::TestWithParam<DirectoryKind> {
 protected:
  void SetUp() override;
  std::unique_ptr<Store> connect() const;

 private:
  std::string address_;
};

std::string name_backend(const testing::TestParamInfo<DirectoryKind>& info);

// A fresh, empty store in a file that goes when the tests end.
std::string make_embedded_store();
// The URL of an empty store in an etcd of three members.
std::string make_etcd_url();

}  // namespace farlist

#define FARLIST_ON_BOTH_BACKENDS(Suite) \
  INSTANTIATE_TEST_SUITE_P(             \
      On, Suite, testing::Values(DirectoryKind::kEmbedded, DirectoryKind::kEtcd), name_backend)
