"""H307. networks.md, Instances: adding an instance leaves "no gap"; for taggers, "add one at its end".

A chain's `max_delay` has once been changed (a new key does the same). Later the operator adds a second tagger,
which gets no traffic. The tenant reads an open-ended `tagger_restarted` record of unknown contents, a gap and an
incident, though no node restarted. `--control` leaves the earlier change out. """

# Open: H307
# Shows: by timing
from harness import CONTROL, Chain, Cluster, main, show


def job():
    web = Chain()
    with Cluster(web) as cluster:
        web.keys["chain"] = "" if CONTROL else 'max_delay = "4ms"'
        start = web.traffic(
            100, 11, steps=[(1, lambda: cluster.apply(web)), (7, lambda: cluster.apply(web, tagger=[1, 2]))]
        )
        verdicts = cluster.verdicts(web)
        show(verdicts, start)
        records = [f'{v["reason"]} at {v.get("where")} in flow {v["flow"]}' for v in verdicts if v["range"][1] is None]
        incidents = sum(each.get("reason") == "tagger_restarted" for each in cluster.get("/v1/incidents")["incidents"])
        judged = sum(verdict["packets"] for verdict in verdicts)
        return (
            records or judged < len(web.packets),
            (
                f"expected verdicts on {len(web.packets)} packets and no record of a gap; got {judged}, "
                f"open-ended records {records}, and {incidents} incident(s) of a restart"
            ),
        )


main(job)
