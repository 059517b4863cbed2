"""Machines as network namespaces on one bridge, and partitions as nftables rules."""

import os
import subprocess


def ip(*words):
    subprocess.run(["ip", *words], check=True)


class Network:
    """The bridge has a namespace too, the hub, so the host's own network is never touched."""

    HUB_ADDRESS = "192.0.2.254"

    def __init__(self, hosts):
        self.hosts = hosts

    @staticmethod
    def is_possible():
        probe = ["unshare", "--net", "--mount", "nft", "add", "table", "probe"]
        return subprocess.run(probe, capture_output=True, check=False).returncode == 0

    def namespace(self, host):
        return f"farlist-outside-{os.getpid()}-{host or 'hub'}"

    def address(self, host):
        return f"192.0.2.{self.hosts.index(host) + 1}" if host else self.HUB_ADDRESS

    def inside(self, host, command):
        return ["ip", "netns", "exec", self.namespace(host), *command]

    def create(self):
        hub = self.namespace(None)
        ip("netns", "add", hub)
        ip("-n", hub, "link", "add", "name", "switch", "up", "type", "bridge")
        ip("-n", hub, "address", "add", f"{self.HUB_ADDRESS}/24", "dev", "switch")
        ip("-n", hub, "link", "set", "lo", "up")
        for host in self.hosts:
            own = self.namespace(host)
            ip("netns", "add", own)
            ip("-n", hub, "link", "add", host, "type", "veth", "peer", "eth0", "netns", own)
            ip("-n", hub, "link", "set", host, "master", "switch", "up")
            ip("-n", own, "address", "add", f"{self.address(host)}/24", "dev", "eth0")
            for link in ("eth0", "lo"):
                ip("-n", own, "link", "set", link, "up")

    def destroy(self):
        for host in [*self.hosts, None]:
            subprocess.run(["ip", "netns", "delete", self.namespace(host)], check=False)

    def drop(self, host, match):
        """Drops arriving packets, so that their sender is told nothing."""
        self.nft(host, "table ip cut { chain arriving { type filter hook input priority 0; "
                       f'iifname != "lo" {match} drop; }}; }}')

    def deafen(self, host):
        self.drop(host, "")

    def mute(self, host):
        for other in [*self.hosts, None]:
            self.drop(other, f"ip saddr {self.address(host)}")

    def isolate(self, island):
        """These hosts no longer reach any other. Earlier cuts stay."""
        addresses = ", ".join(map(self.address, island))
        for host in [*self.hosts, None]:
            self.drop(host, f"ip saddr {'!=' if host in island else ''} {{ {addresses} }}")

    def heal(self):
        for host in [*self.hosts, None]:
            self.nft(host, "flush ruleset")

    def nft(self, host, rules):
        subprocess.run(self.inside(host, ["nft", "-f", "-"]), input=rules, text=True, check=True)
