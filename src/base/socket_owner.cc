#include "base/socket_owner.h"

#include <arpa/inet.h>
#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <sys/socket.h>

namespace farlist {

std::optional<sockaddr_in> loopback_address(const HostPort& place) {
  sockaddr_in address = loopback_address(place.port);
  if (!place.host.starts_with("127.")) return std::nullopt;
  if (inet_pton(AF_INET, place.host.c_str(), &address.sin_addr) != 1) return std::nullopt;
  return address;
}

std::optional<uid_t> listener_at(const std::string& address) {
  const auto place = loopback_address(HostPort::parse(address).value_or(HostPort()));
  return place ? SocketOwners().of_listener(*place) : std::nullopt;
}

SocketOwners::SocketOwners()
    : kernel_(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG)) {}

std::optional<uid_t> SocketOwners::of_caller(const sockaddr_in& from, const sockaddr_in& to) const {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } question{{sizeof question, SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST}, {AF_INET, IPPROTO_TCP}};
  question.body.id = {.idiag_sport = from.sin_port,
                      .idiag_dport = to.sin_port,
                      .idiag_src = {from.sin_addr.s_addr},
                      .idiag_dst = {to.sin_addr.s_addr},
                      .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}};
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } found{};
  if (send(kernel_.get(), &question, sizeof question, 0) < 0 ||
      recv(kernel_.get(), &found, sizeof found, MSG_DONTWAIT) != sizeof found ||
      found.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    return std::nullopt;
  }
  // For want of a connection the kernel finds a listener. And a socket that has been closed has no
  // inode, and shows as root's.
  if (found.body.id.idiag_dport != to.sin_port || found.body.idiag_inode == 0) return std::nullopt;
  return found.body.idiag_uid;
}

}  // namespace farlist
