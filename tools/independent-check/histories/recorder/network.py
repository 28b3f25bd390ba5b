"""The machines' networks. Each is a namespace with a shaped line to this one, which routes between them."""

import ctypes
import socket

from .shell import sh

PORT, HTTP_PORT = 7400, 7480
CORE = "198.18.0.1"
LIBC = ctypes.CDLL(None)
SHAPE = "root tbf burst 32k latency 60ms rate"
COSTLY_RULES = 2000
MAC = "02:00:00:00:00:01"

# What the router drops, to and from each address in the set of that name.
FILTERS = dict(
    all_udp="ip protocol udp",
    handshakes="ip protocol udp @th,64,1 1",
    udp_but_handshakes="ip protocol udp @th,64,2 0",
    slight_loss="numgen random mod 100 0",
    heavy_loss="numgen random mod 100 lt 8",
)
UDP_FILTERS = ["all_udp", "handshakes", "udp_but_handshakes"]


def make_router():
    sh(f"mkdir -p /run/netns; mount -t tmpfs tmpfs /run/netns; ip link set lo up; ip addr add {CORE}/32 dev lo")
    sh("echo 1 > /proc/sys/net/ipv4/ip_forward")
    rules = ["add table ip faults", "add chain ip faults through { type filter hook forward priority 0; }"]
    rules += [f"add set ip faults {name} {{ type ipv4_addr; }}" for name in (*FILTERS, "unheard", "deaf")]
    drops = ["ip saddr @unheard ip daddr != @unheard", "ip daddr @deaf ip saddr != @deaf"]
    drops += [f"ip {end} @{name} {match}" for name, match in FILTERS.items() for end in ("saddr", "daddr")]
    sh("nft '" + "; ".join(rules + [f"add rule ip faults through {it} drop" for it in drops]) + "'")


def cut(side, one_way):
    """Parts these places from all others, and ends any earlier cut."""
    addresses = ", ".join(place.ip for place in side)
    rules = ["flush set ip faults unheard", "flush set ip faults deaf"]
    rules += [f"add element ip faults {name} {{ {addresses} }}" for name in ["unheard"] + ["deaf"] * (not one_way) if side]
    sh("nft '" + "; ".join(rules) + "'")


def wire(above, device, below, network):
    """Makes the namespace `below`, at `network`.2. Neighbours are fixed, since the kernel's one table of them is small."""
    up, down = f"ip -n {above}" if above else "ip", f"ip -n {below}"
    sh(f"""ip netns add {below}; {up} link add name {device} address {MAC} type veth peer name eth0 address {MAC} netns {below}
        {up} link set {device} addrgenmode none; {up} addr add {network}.1/24 dev {device}; {up} link set {device} up
        {down} link set eth0 addrgenmode none; {down} addr add {network}.2/24 dev eth0; {down} link set eth0 up
        {up} neigh add {network}.2 lladdr {MAC} dev {device}; {down} neigh add {network}.1 lladdr {MAC} dev eth0
        {down} link set lo up; {down} route add default via {network}.1""")


class Place:
    """A machine's line. Others see it at `ip`; behind a NAT, which is "cone" or "symmetric", its own address differs."""

    def __init__(self, number, up, down, nat=None):
        self.name, self.up, self.nat = f"m{number}", up, nat
        public, private = f"198.{18 + number // 256}.{number % 256}", f"10.{number // 256}.{number % 256}"
        self.ip, self.own_ip = f"{public}.2", f"{private if nat else public}.2"
        edge = f"r{number}" if nat else self.name
        wire(None, self.name, edge, public)
        sh(f"tc qdisc add dev {self.name} {SHAPE} {down}mbit; tc -n {edge} qdisc add dev eth0 {SHAPE} {up}mbit")
        if nat:
            wire(edge, "home", self.name, private)
            rules = [
                "add table ip home",
                "add chain ip home outwards { type nat hook postrouting priority 100; }",
                "add rule ip home outwards oifname eth0 masquerade" + " fully-random" * (nat == "symmetric"),
                "add chain ip home unasked { type filter hook input priority 0; policy drop; }",
            ]
            sh(f"""nsenter --net=/run/netns/{edge} sh -ec "echo 1 > /proc/sys/net/ipv4/ip_forward; nft '{"; ".join(rules)}'" """)

    def filter(self, name, is_on):
        sh(f"nft {'add' if is_on else 'delete'} element ip faults {name} {{ {self.ip} }}")

    def make_packets_costly(self):
        """With no offload and a long firewall, a seeder's loop is busy at a rate that a few players can take."""
        table = f"netdev {self.name}"
        rules = [f"add table {table}", f"add chain {table} costly {{ type filter hook ingress device {self.name} priority 0; }}"]
        rules += [f"add rule {table} costly udp dport {port} drop" for port in range(1, COSTLY_RULES)]
        sh(f"ip -n {self.name} link set eth0 gso_max_segs 1; nft '{'; '.join(rules)}'")

    def socket(self):
        """A TCP socket on that machine itself, so that monitoring does not queue behind blocks."""
        with open(f"/run/netns/{self.name}") as there, open("/proc/thread-self/ns/net") as here:
            LIBC.setns(there.fileno(), 0)
            line = socket.socket()
            LIBC.setns(here.fileno(), 0)
        line.setblocking(False)
        return line

    def inside(self, argv):
        return ["nice", "-n", "5", "nsenter", f"--net=/run/netns/{self.name}", *map(str, argv)]
