"""A port change on a wide chain costs group 0's leader milliseconds for each gateway, in one turn, and so its place.

Five ledger nodes and 30 gateways, as in the fleet's runs. Four chains each have 1,000 ports and list taps on 64
servers, of which one runs. Ten ports a second are changed for 15 s, with no fault. No group may have an election, and
each change must succeed.

The control's chains list only the one server.
"""

import concurrent.futures
import time

from harness import CONTROL, Cluster, main, wait_for

GATEWAYS, CHAINS, PORTS, RATE, SECONDS = 30, 4, 1000, 10, 15


def spec(number, servers):
    taggers = [dict(name=server, node=f"{server}-tagger", at=["ports/in:rx"]) for server in servers]
    exits = [dict(name=server, node=f"{server}-exit", at=["ports/out:tx"]) for server in servers]
    return dict(tenant="acme", name=f"c{number}", vni=100 + number, taggers=taggers, exits=exits)


def job():
    machines = {f"l{n}": ("", ["ledger"]) for n in range(1, 6)} | {f"g{n}": ("", ["gateway"]) for n in range(GATEWAYS)}
    machines |= {"host": ("", ["tagger", "exit", "verifier"])}
    absent = {f"s{n}": ["tagger", "exit"] for n in range(63)}
    with Cluster(machines, "", "groups = 1", absent=absent) as cluster:

        def apply(servers):
            body = dict(chains=[spec(number, servers) for number in range(CHAINS)])
            assert cluster.ask("/v1/operator/apply", body, tenant=None)[0] == 200

        def put(serial):
            (version, port), chain = divmod(serial // CHAINS, PORTS), serial % CHAINS
            body = dict(set="in", interface=f"t{chain}x{port}",
                        macs=[f"fa:16:3e:{version:02x}:{port >> 8:02x}:{port & 255:02x}"])
            began = time.time()
            code, _ = cluster.ask(f"/v1/operator/chains/c{chain}/ports/vm{port}/host", body, tenant=None, method="PUT")
            return code, time.time() - began

        def terms():
            return sum(int(group["term"]) for group in wait_for(cluster.status, 60, "the status")["groups"])

        def cpu():
            return sum(map(cluster.cpu, cluster.named("ledger")))

        apply(["host"])
        with concurrent.futures.ThreadPoolExecutor(64) as pool:
            assert {code for code, _ in pool.map(put, range(CHAINS * PORTS))} == {200}
            apply(["host"] if CONTROL else ["host", *absent])
            time.sleep(3)
            before, spent, began, puts = terms(), cpu(), time.time(), []
            for n in range(RATE * SECONDS):
                time.sleep(max(0, began + n / RATE - time.time()))
                puts.append(pool.submit(put, CHAINS * PORTS + n))
            codes, times = zip(*(each.result() for each in puts))
        spent, elections, failed = cpu() - spent, terms() - before, sum(code != 200 for code in codes)
        seen = f"{elections} elections and {failed} failed of {len(puts)} changes, the slowest in {max(times):.1f} s"
        return elections > 0 or failed > 0, f"{seen}; the ledgers took {spent / len(puts) * 1000:.0f} ms for each"


main(job)
