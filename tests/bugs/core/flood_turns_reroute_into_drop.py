"""V108: behind a NAT, a flood on the last link makes reroutes of the tenant's packets read as uncounted drops.

f1 is a NAT. The next link leads a packet round f2 about every 150 ms, while the last link injects 20,000 packets/s.
The verifier has its default memory, and counts no chain. Each deed must have a finding that names its connection, with
`reroute` as its kind or under `or`. The control has no flood.
"""

from harness import CONTROL, Cluster, chain, main, told


def job():
    with Cluster(chain("a", ['allow = ["nat"]', ""])) as cluster:
        cluster.tell("path 0 1 7777 a0 a0q a1 a2,nat a3 a4 a5")
        cluster.tell("flow 0 200 5 0")
        cluster.until(1), cluster.tell("junk 0 4", 0 if CONTROL else 20000, 0)
        cluster.until(2), cluster.tell("deeds 0 150 reroute:2")
        cluster.until(14), cluster.tell("deeds 0 0")
        cluster.until(15), cluster.tell("junk 0 4 0 0")
        cluster.until(17)
        deeds, _ = cluster.end_traffic()
        rows = cluster.verdicts("a")
        assert not cluster.counts() and not cluster.late
        named = [finding for row in rows for finding in row["findings"] if finding.get("src_ip", "").startswith("10.")]
        right = sum(f["packets"] + f.get("sequels", 0) for f in named
                    if any(each["kind"] == "reroute" for each in (f, *f.get("or", []))))
        return right < len(deeds), (f"{right} of {len(deeds)} reroutes were told as such; [packets, sequels]: "
                                    f"{told(rows)}")


main(job)
