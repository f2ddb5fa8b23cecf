#!/usr/bin/env python3
"""Guests start and stop while the switch drops packets on both end links. Every drop must be told.

Each second a port is put and its guest starts, and another stops and is deleted. Their names are used again.
With --names the chain lists a second guest by name alone, which stops, and whose name then goes to a stranger.
With --lose-disk too, that happens while the tagger is down, and it comes back with an empty disk.
With --control no guest comes or goes.
"""

# Fixed: P1
# Fixed: P2 --names
# Fixed: N4605 --names --lose-disk
# Needs: cores

import json
import pathlib
import shutil
import socket
import sys
import time

import net
from testbed.script import wait_for

DROPS = 40
FIRST_LINK, LAST_LINK = 6001, 6002


def mac(number):
    return f"02:00:00:00:01:{number:02x}"


def boot(name, number, bridge="link1"):
    net.sh(f"ip link add name {name} type veth peer name eth0 address {mac(number)} netns {name}")
    net.sh(f"tc qdisc add dev {name} clsact; ip link set dev {name} master {bridge} up")
    net.sh(
        f"ip link set dev eth0 up; ip address add 192.0.2.{100 + number}/24 dev eth0;"
        f"ip neighbour add {net.SERVER} lladdr {net.SERVER_MAC} dev eth0",
        name,
    )


def speak(port=5000):
    line = socket.socket(type=socket.SOCK_DGRAM)
    for serial in net.paced(200, 0.1):
        line.sendto(b"guest %d" % serial, (net.SERVER, port))


def churn(cluster, seconds):
    (server,) = {
        node["record"]["spec"]["host"]
        for node in json.loads(cluster.run("status", "--json").stdout)["nodes"]
        if node["record"]["spec"]["name"] == "tagger"
    }
    for number in net.paced(1, seconds):
        name, port = f"vm{number % 3}", ("web", f"guest-{number}", server)
        cluster.run("port", "put", *port, "--interface", name, "--mac", mac(number))
        boot(name, number)
        cluster.run("port", "wait", *port)
        net.Job(name, speak).result()
        assert cluster.healthy(), cluster.run("status").said
        if number >= 2:
            net.sh(f"ip link delete dev vm{(number - 2) % 3}")
            cluster.run("port", "delete", "web", f"guest-{number - 2}", server)


def job():
    by_name = "--names" in sys.argv
    net.network()
    net.namespaces("vm0", "vm1", "vm2")
    net.sh(
        f"""bridge fdb replace {net.SERVER_MAC} dev fw-in master static
        nft 'table bridge t {{ chain c {{ type filter hook prerouting priority 0;
          iifname "in" udp dport {FIRST_LINK} drop; iifname "fw-out" udp dport {LAST_LINK} drop; }}; }}'"""
    )
    if by_name:
        boot("vm0", 0)
    cluster = net.Cluster(net.chain(tagger=["in:rx", "vm0:rx" if by_name else "ports/guests:rx"]))
    sink = net.start_sink()
    seconds = 4 if by_name else 10
    if by_name and not net.CONTROL:
        net.sh("ip link delete dev vm0")
    # Those that are dropped come from a guest that stays.
    senders = [net.Job("client", net.trickle, seconds, DROPS / seconds, port) for port in (FIRST_LINK, LAST_LINK)]
    senders.append(net.Job("client", net.trickle, seconds))
    if not by_name and not net.CONTROL:
        churn(cluster, seconds)
    sent = sum(sender.result() for sender in senders) - 2 * DROPS
    arrived = len(sink.result())
    verdicts = cluster.verdicts()
    found = net.findings(verdicts)
    judged = sum(verdict.get("packets", 0) for verdict in verdicts if verdict.get("contents") != "unknown")
    is_right = (
        found == {"drop at tagger>fw": DROPS, "drop at fw>exit": DROPS}
        and judged == arrived + 2 * DROPS
        and arrived >= sent
        and len({verdict["settings_version"] for verdict in verdicts}) == 1
        and cluster.healthy()
    )
    seen = found, net.tally(verdicts), arrived
    if by_name and not net.CONTROL:
        net.sh("ip link add name elsewhere up type bridge mcast_snooping 0")
        if "--lose-disk" in sys.argv:
            cluster.kill("tagger")
            (bindings,) = pathlib.Path("data").glob("**/tagger/bindings")
            shutil.rmtree(bindings.parent)
        boot("vm0", 77, "elsewhere")
        if "--lose-disk" in sys.argv:
            cluster.start("tagger")
            wait_for(lambda: cluster.metric("tagger", "tap_kernel_chains"), 20, "the tagger's chain")
            time.sleep(4)  # For 3 s after a log begins, extra packets prove nothing.
        time.sleep(1)
        net.Job("vm0", speak).result()
        leaks = "192.0.2.177" in json.dumps(cluster.verdicts())
        return leaks or not is_right, (seen, f"the stranger is shown: {leaks}")
    return not is_right, seen


net.main(job)
