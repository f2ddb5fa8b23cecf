"""`incidents --last N` leaves out incidents that grow while it searches back.

Promise (tenants.md): "`current` says that you have seen everything up to that moment."
Trigger: a tenant has 2,600 quiet chains, each with its `too_few_carriers` incident, and 100 of them are tampered with.
Control: the same list is read forward, with `--all`.
"""

# Open: N2620
# Shows: by timing

import json
import time

from harness import CONTROL, FUNCTION, MODIFY, main, packet, read_all, send, wait_for

CHAINS, HARMED, ROUND = 2600, 100, 8
CHAIN = (
    '[[chain]]\ntenant = "a"\nname = "c{0}"\nvni = {0}\ntagger = "tagger-1"\nexit = "exit-1"\ncarries = "none"\n'
    'egress = "127.0.0.1:8000"\n[[chain.function]]\nname = "fw"\nwitness = "witness-1"\naddress = "127.0.0.1:{1}"\n'
)


def body(cluster):
    token = cluster.add_tenant("a")
    with open(cluster.path("chains.toml"), "w") as file:
        file.writelines(CHAIN.format(1000 + n, FUNCTION) for n in range(CHAINS))
    cluster.run("chain", "apply", file.name)
    cluster.wait_healthy()
    time.sleep(4)

    # Packets that follow a harmed one let its verdict come soon.
    turns = [(1000 + n, act) for n in range(CHAINS) for act in ([0] if n % (CHAINS // HARMED) else [MODIFY] + [0] * 4)]

    def make(n):
        vni, act = turns[n % len(turns)]
        return packet(vni, n, 1024, act)

    def saved():
        time.sleep(1)
        ids = {each["id"] for each in read_all(token, "/v1/incidents?type=tampering", "incidents")}
        return len(ids) >= HARMED and ids

    cluster.background(send, make, len(turns) / ROUND, 120)
    known = wait_for(saved, 45, "the incidents")
    runs, short, end = 0, [], time.monotonic() + 30
    while time.monotonic() < end:
        start = ["--all"] if CONTROL else ["--last", 1000]
        code, out, err = cluster.cli(token, "incidents", "--severity", "critical", "--json", *start)
        runs += code == 0
        if code == 0 and (missing := known - {json.loads(line)["id"] for line in out.splitlines()}):
            short.append((len(missing), "current:" in err))
    assert runs > 0
    return short, (
        f"expected the {len(known)} saved incidents in each of {runs} listings; {len(short)} lacked up to"
        f" {max(short, default=[0])[0]}, and {sum(current for _, current in short)} of those said `current`"
    )


main(body, ledgers=1, replicas=1, gateways=1)
