"""V912, a case of N4664. An operator lists a standby for a router, as for keepalived. Meanwhile the link that brings
the answers to it drops one in ten.

The standby never gets a packet, and the router may not drop. Right: each drop is told. Control: no standby is listed.
"""

import json
import time

from harness import CLIENT, WITH_BACK, beside_traffic, cli, cluster, main, network, observe, sh, sink, trickle
from testbed.script import CONTROL

AT = {key: json.dumps(points) for key, points in WITH_BACK.items()}
WITNESS = f"enters = {AT['enters']}, leaves = {AT['leaves']}"
CHAIN = f"""
[[chain]]
tenant = "acme"
name = "web"
vni = 100
tagger = "tagger"
exit = "exit"
max_delay = "20ms"
tagger_at = {AT["tagger_at"]}
exit_at = {AT["exit_at"]}
[[chain.function]]
name = "fw"
witnesses = [{{ name = "a", node = "witness", {WITNESS} }},
             {{ name = "b", node = "witness-b", {WITNESS.replace("fw-", "b-")} }}]
"""


def list_standby():
    time.sleep(3)
    if CONTROL:
        return
    with open("chain.toml", "w") as out:
        out.write(CHAIN)
    done = cli("chain", "apply", "chain.toml")
    assert done.returncode == 0, done.stderr


def check():
    network("router")
    sh("""for port in b-in b-out; do ip link add name $port up type veth peer name $port.x
        ip link set dev $port.x up; tc qdisc add dev $port clsact; done""")
    sh("""nft 'add table bridge b; add chain bridge b on { type filter hook forward priority 0; }
        add rule bridge b on iifname out udp dport 5001 numgen inc mod 10 0 drop'""")
    cluster(WITH_BACK, standby=True)
    jobs = ("client", sink, 5001), ("server", trickle, 7, CLIENT, 5001, 500), (None, list_standby)
    got, sent, _ = beside_traffic(*jobs, seconds=8)
    seen = observe(8)
    told = sum(count for where, count in seen.findings.items() if where.startswith("drop"))
    return told < sent - len(got), f"{told} of {sent - len(got)} drops were told; {seen}"


main(check)
