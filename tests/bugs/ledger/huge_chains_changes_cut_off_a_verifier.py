"""A huge chain's earlier settings pass the 32 MiB of a message, and its verifier then hears nothing more, for any
tenant.

One chain is within the limits: three functions, 64 instances at each stage and 128 points at each, which is 1.2 MB. Its
taps are down but for one exit, so its verifier cannot catch up. It is changed until the cluster refuses, which is after
32 changes. Another tenant then adds a small chain on that exit's server, which must be current within 25 s.

The control makes 12 changes.
"""

import time

from harness import CONTROL, Cluster, Follower, Traffic, chain_text, main, wait

SERVERS, POINTS = [f"s{n}" for n in range(64)], 128


def huge(version):
    def points(stage, direction):
        return [f"tap{stage}{n:08x}:{direction}" for n in range(POINTS)]

    def function(k):
        sides = dict(enters=points(f"i{k}", "tx"), leaves=points(f"o{k}", "rx"))
        return dict(name=f"f{k}", witnesses=[dict(name=s, node=f"{s}-witness{k}", **sides) for s in SERVERS])

    taggers = [dict(name=s, node=f"{s}-tagger", at=points("a", "rx")) for s in SERVERS]
    exits = [dict(name=s, node=f"{s}-exit", at=points("z", "tx")) for s in SERVERS[1:]]
    exits.insert(0, dict(name="edge", node="edge-exit", at=["absent0:tx"]))
    path = dict(taggers=taggers, exits=exits, functions=[function(k) for k in range(3)])
    return dict(tenant="big", name="huge", vni=1000, mac_bits=32 + version, **path)


def job():
    machines = {f"l{n}": ("", ["ledger"]) for n in range(1, 4)}
    machines |= {"front": ("", ["gateway"]), "edge": ("", ["tagger", "exit", "verifier"])}
    absent = dict.fromkeys(SERVERS, ["tagger", "exit", "witness0", "witness1", "witness2"])
    with Cluster(machines, "", "replicas = 3", tenants=("acme", "big"), absent=absent) as cluster:
        for version in range(13 if CONTROL else 50):
            # It would wait 6 s for the taps that are down.
            code, answer = cluster.ask("/v1/operator/apply", dict(chains=[huge(version)]), tenant=None, timeout=2.5)
            if code == 400:
                assert "yet to pass" in answer["error"], answer
                break
        time.sleep(5)
        (cluster.root / "web.toml").write_text(chain_text("web", 100, "edge-tagger", "edge-exit"))
        assert wait(lambda: cluster.run("chain", "apply", cluster.root / "web.toml", check=False).returncode < 2, 20)
        Traffic(cluster, {100: "edge-tagger"}, 100)
        reader = Follower(cluster, "front-gateway", ["web"])
        if wait(lambda: reader.verdicts["web"] and not reader.behind(), 25):
            return False, f"after {version} changes the other tenant's new chain is current"
        print(cluster.log("edge-verifier").splitlines()[-1])
        return True, (f"after {version} changes the other tenant's new chain has {len(reader.verdicts['web'])} "
                      "verdicts, and is behind after 25 s")


main(job)
