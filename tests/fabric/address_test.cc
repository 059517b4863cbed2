#include "fabric/tcp/address.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <cstdlib>
#include <fstream>
#include <future>

#include "fabric/connect.h"

namespace farlist::fabric::tcp {
namespace {

// Puts the calling thread on a new host that has two addresses of each kind, and knows the way to
// all others. False if that is not allowed.
bool enter_a_host(bool binds_any_address) {
  if (unshare(CLONE_NEWNET) != 0) return false;
  std::ofstream("/proc/sys/net/ipv4/ip_nonlocal_bind") << binds_any_address;
  std::ofstream("/proc/sys/net/ipv6/ip_nonlocal_bind") << binds_any_address;
  constexpr const char* kOrders = R"(ip -batch - <<END
    link add wire type veth peer name beyond
    link set lo up
    link set wire up
    link set beyond up
    address add 192.0.2.1/24 dev wire
    address add 192.0.2.2/24 dev wire
    address add 2001:db8::1/64 dev wire nodad
    address add 2001:db8::2/64 dev wire nodad
    route add default dev wire
END)";
  EXPECT_EQ(std::system(kOrders), 0);
  return true;
}

class Addresses : public testing::TestWithParam<bool> {};

TEST_P(Addresses, OnlyAHostsOwnAreOnThisMachine) {
  const auto on_a_host = [binds_any_address = GetParam()] {
    if (!enter_a_host(binds_any_address)) return false;
    for (const char* own : {"127.0.0.1", "127.0.1.1", "192.0.2.1", "192.0.2.2", "::ffff:192.0.2.2",
                            "::1", "2001:db8::1", "2001:db8::2"}) {
      EXPECT_TRUE(is_on_this_machine(make_endpoint(own, 7400))) << own;
    }
    for (const char* other : {"192.0.2.3", "198.51.100.1", "::ffff:192.0.2.3", "2001:db8::3"}) {
      EXPECT_FALSE(is_on_this_machine(make_endpoint(other, 7400))) << other;
    }
    return true;
  };
  if (!std::async(std::launch::async, on_a_host).get()) {
    GTEST_SKIP() << "this user cannot make a network namespace";
  }
}

INSTANTIATE_TEST_SUITE_P(WhateverMayBeBound, Addresses, testing::Bool());

}  // namespace
}  // namespace farlist::fabric::tcp
