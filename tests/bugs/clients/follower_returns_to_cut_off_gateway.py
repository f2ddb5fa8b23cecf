"""`observe --follow` reads from a gateway that then loses its link to the group's leader.

The follower moves to the sound gateway, whose link stalls for 3 s just then. It must not go back to the cut-off
one. With --backlog nothing stalls, and a busy chain's backlog delays the first age; that fails only in some runs.
Control: no stall. Needs nft.
"""

# Fixed: N1092

import subprocess
import sys
import time

from cuts import GROUP, filter_output, leader_port, part_leaders, restart_in_group
from harness import API, CONTROL, lines_of, main, packet, send, thread, wait_for
from sockets import is_connected

BACKLOG = "--backlog" in sys.argv
RATE = 12000 if BACKLOG else 200


def body(cluster):
    restart_in_group(cluster, "gateway-1", GROUP)
    restart_in_group(cluster, "gateway-2", GROUP + 1)
    cluster.wait_healthy()
    part_leaders(cluster)
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100, "--flows", "connection")
    time.sleep(2)
    cluster.background(send, lambda n: packet(100, n, port=1024 + n % 60000), RATE, 60)
    follower, count = cluster.spawn(token, "observe", "web", "--follow", "--json"), [0]

    def read():
        for _ in follower.stdout:
            count[0] += 1

    thread(read)
    notes = lines_of(follower.stderr)
    time.sleep(5)
    assert count[0] and is_connected(follower, API[0])
    rule = f"meta skgid {GROUP} tcp dport {leader_port(1)} drop"
    filter_output(rule)
    notes.clear()
    wait_for(lambda: any("behind" in line.lower() for _, line in notes), 10, "its warning")
    time.sleep(3.5)
    subprocess.run(["nft", "add chain inet cut stall { type filter hook output priority 1; }"], check=True)
    if not CONTROL and not BACKLOG:
        stall = f"add rule inet cut stall meta skgid {GROUP + 1} tcp dport {leader_port(1)} drop"
        subprocess.run(["nft", stall], check=True)
    wait_for(lambda: is_connected(follower, API[1]), 20, "a move")
    time.sleep(1.4)
    subprocess.run(["nft", "flush chain inet cut stall"], check=True)
    seen = []
    for _ in range(12):
        before = count[0]
        time.sleep(1)
        seen.append(("cut" if is_connected(follower, API[0]) else "sound", count[0] - before))
    return seen.count(("cut", 0)) >= 5, f"its gateway and its verdicts, in each second after the move: {seen}"


main(body, ledgers=5)
