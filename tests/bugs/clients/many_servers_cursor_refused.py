"""A tenant has a chain on each of 450 servers, and so in each of 450 groups. A packet of each is altered.

`incidents --cursor-file` saves its place, and its next run must resume there. The servers' exits run a few at a time.
Control: 100 servers.
"""

import subprocess

from harness import API, CONTROL, FUNCTION, MODIFY, PROGRAM, Cluster, get, main, packet, send, wait_for

GROUPS, AT_ONCE = 450, 50
SERVERS = 100 if CONTROL else GROUPS
EXITS = "".join(
    f'[[node]]\nrole = "exit"\nname = "e{n}"\nserver = "s{n}"\nport = {10000 + 3 * n}\n' for n in range(SERVERS)
)


def wait_for_an_answer(cluster):
    """It is never healthy, since most of its exits are down."""
    command = [PROGRAM, "tenant", "list", "--data-dir", cluster.data]
    wait_for(lambda: subprocess.run(command, capture_output=True).returncode == 0, 40, "the controller")


def body(cluster):
    token = cluster.add_tenant("a")
    for first in range(0, SERVERS, AT_ONCE):
        servers = range(first, first + AT_ONCE)
        for n in servers:
            cluster.start(f"e{n}")
            taps = ["--tagger", "tagger-1", "--exit", f"e{n}", "--function", f"fw=witness-1,127.0.0.1:{FUNCTION}"]
            cluster.run("chain", "add", f"c{n}", "--tenant", "a", "--vni", 100 + n, *taps, "--egress", "127.0.0.1:8000")

        def alter_until_each_has_an_incident():
            send(lambda n: packet(100 + first + n, n, act=MODIFY), 4 * AT_ONCE, 0.25)
            return get(token, "/v1/incidents?last=0")["cursor"].count("-x") == first + AT_ONCE

        wait_for(alter_until_each_has_an_incident, 40, "an incident in each group")
        for n in servers:
            cluster.kill(f"e{n}")
    words = ["incidents", "--last", 0, "--cursor-file", cluster.path("place")]
    assert cluster.cli(token, *words, ports=API[:1])[0] == 0
    size = len(open(cluster.path("place")).read())
    code, _, err = cluster.cli(token, *words, ports=API[:1])
    return code != 0, f"with a cursor of {size} bytes, the next run ends with {code}: {err[:100]!r}"


Cluster.wait_healthy = wait_for_an_answer
main(body, gateways=1, ledgers=1, replicas=1, groups=GROUPS, verifier_keys=EXITS)
