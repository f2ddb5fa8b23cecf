"""A busy chain with a lossy link has every drop counted once and in time, and its neighbour does not notice.

The chain has 30,000 packets/s and keepalives, three functions, a way back, and two instances of the second function.
The round trip to the first witness is 100 ms. For 20 s the last link forward loses 20%, or as `--loss=N` says.
With `--moves` its verifier is drained meanwhile, and the next is killed. Otherwise the chain's list may be 4 s old at
the median, and the neighbour's 2 s at worst. The control loses nothing.
"""

# Open: N8301 --loss=100
# Shows: by timing
# Needs: cores

import json
import pathlib
import re
import statistics
import sys
import time

from harness import Cluster, chain, main, told
from testbed.reading import fetch
from testbed.script import CONTROL, shell, thread

LOSS = 0 if CONTROL else next((int(word[7:]) for word in sys.argv if word.startswith("--loss=")), 20)
MOVES = "--moves" in sys.argv
HOSTS = {"gateway": "127.0.0.1", "verifier": "10.9.2.2"}
NETWORK = """mkdir -p /run/netns; mount -t tmpfs none /run/netns; ip netns add v; ip -n v link set lo up
    ip link add name near up type veth peer name near netns v
    ip link add name relay-a up type veth peer name far netns v; ip link add name relay-b up type veth peer name far
    ip address add 10.9.2.1/24 dev near; ip -n v address add 10.9.2.2/24 dev near; ip -n v link set near up
    ip address add 10.9.1.1/24 dev far; ip -n v address add 10.9.1.2/24 dev far; ip -n v link set far up
    ip link set far up; ethtool -K far tx off; ip netns exec v ethtool -K far tx off"""


def sides(forward, back, between):
    enters = f'enters = ["{forward}i:tx", "{back}i:tx back"]'
    return enters + between + f'leaves = ["{forward}o:tx", "{back}o:tx back"]'


def settings():
    instances = f'{{ name = "a", node = "witness-2", {sides("fa", "ba", ", ")} }}, '
    instances += f'{{ name = "b", node = "witness-4", {sides("fb", "bb", ", ")} }}'
    text = chain("a", [sides("f1", "b1", "; "), f"witnesses = [{instances}]", sides("f3", "b3", "; ")])
    text = text.replace('"a0:tx"', '"a0:tx", "r0:tx back"').replace('"a7:tx"', '"a7:tx", "r7:tx back"')
    return text + chain("n", [""], vni=101, tenant="u")


class FarWitness(Cluster):
    def __init__(self):
        super().__init__(settings(), verifiers=1 + MOVES, witnesses=0, tenants=("t", "u"))
        self.settings = re.sub(
            r'role = "(\w+)"\n', lambda role: f'{role[0]}host = "{HOSTS.get(role[1], "10.9.2.1")}"\n',
            self.settings.replace('[[node]]\nrole = "witness"\ncount = 0\n', ""))
        for number in range(1, 5):
            self.names.append(f"witness-{number}")
            self.settings += f'[[node]]\nrole = "witness"\nname = "witness-{number}"\nport = {8000 + 10 * number}\n'
            self.settings += f'host = "10.9.{1 if number == 1 else 2}.1"\n'
        shell("bash", "-ec", NETWORK)

    def start(self, *nodes):
        if "relay" not in self.processes:
            shell("gcc", "-O2", "-o", f"{self.root}/relay", pathlib.Path(__file__).parents[1] / "limits/relay.c")
            self.launch("relay", ["./relay", "relay-a", "relay-b", 50, 0, 0])
        super().start(*nodes)

    def command(self, node):
        return ["nsenter", "--net=/run/netns/v"] * (node in self.verifiers) + super().command(node)

    def ticks(self, node):
        return sum(map(int, pathlib.Path(f"/proc/{self.processes[node].pid}/stat").read_text().split()[13:15]))

    def sent_bytes(self):
        """By the verifier and the taps."""
        nodes = [("10.9.2.2", 7401), ("10.9.2.1", 7101), ("10.9.2.1", 7301), ("10.9.1.1", 8011)]
        nodes += [("10.9.2.1", 8001 + 10 * number) for number in (2, 3, 4)]
        pages = "".join(fetch("", "/metrics", port, host=host)[1] for host, port in nodes)
        return {
            kind: sum(map(float, re.findall(rf'sent_bytes_total{{kind="{kind}".*}} (\S+)', pages)))
            for kind in ("ledger", "pull")
        }

    def watch_age(self, name, tenant, ages, until):
        token = pathlib.Path(self.root, f"chainwitness-data/tenants/{tenant}.token").read_text().strip()
        while self.now() < until:
            ages.append(json.loads(fetch(token, f"/v1/chains/{name}/verdicts?limit=1")[1])["freshness"]["age_ms"])
            time.sleep(0.2)


def job():
    with FarWitness() as cluster:
        for path, instance in enumerate("aba"):
            cluster.tell("path", path, path, f"7777 a0 a0q f1i f1o f{instance}i f{instance}o f3i f3o a7")
        cluster.tell("path 3 3 7777 r0 r0q b3i b3o bai bao b1i b1o r7")
        cluster.tell("path 4 4 7777 n0 n0q n1 n2 n3")
        for flow in ("0 12000 100 0", "1 12000 100 0", "2 4 1 1000", "3 6000 100 0", "4 300 5 0"):
            cluster.tell("flow", flow)
        cluster.until(4)
        for path in range(3):
            cluster.tell("lose", path, 6, LOSS)
        cluster.until(9)
        own, neighbours = [], []
        watchers = [thread(cluster.watch_age, *each, 24) for each in (("a", "t", own), ("n", "u", neighbours))]
        before, began = cluster.sent_bytes(), cluster.ticks("verifier-1")
        if MOVES:
            heir, owner = sorted(cluster.verifiers, key=cluster.ticks)
            cluster.execute("node", "drain", owner)
            cluster.until(17)
            cluster.kill(heir)
            cluster.start(heir)
        for watcher in watchers:
            watcher.join()
        costs = {kind: round((sent - before[kind]) / 15 / 30000) for kind, sent in cluster.sent_bytes().items()}
        costs["cores"] = round((cluster.ticks("verifier-1") - began) / 1500, 2)
        lost = sum(each["blocked"] for each in cluster.end_traffic()[1].values())
        time.sleep(4)
        found = told(cluster.verdicts("a"))
        seen = f"{lost} were lost, and [packets, sequels] are {found}; {cluster.counts()} counts"
        age = worst = 0
        if not MOVES:
            age, worst = statistics.median(own) / 1000, max(neighbours) / 1000
            seen += f"; the list was {age} s old and {max(own) / 1000} at worst, and the neighbour's {worst}"
            seen += f"; bytes for each packet: {costs}"
        # Each of the eight keepalives may have a drop let off at each of the two moves.
        packets, sequels = found.pop("drop at f3>exit", (0, 0))
        is_exact = not found and sequels == 0 and lost - 16 * MOVES <= packets <= lost
        return not is_exact or age > 4 or worst > 2, seen


main(job)
