"""H1122. The blocks of a tagger that joins and leaves while its chain is behind get no verdicts.

Promise (the brief's promise 2): "Every block that a tagger emitted gets exactly one final verdict". docs/networks.md:
adding an instance and taking it away "leave no gap", and the last tagger "leaves a `settings_changed` record".

Trigger: a witness is paused for 12 s. Meanwhile a second tagger is added, carries traffic, and is taken away as the
manual says. With --control nothing is paused.
"""

# Open: H1122
# Shows: by timing
from harness import CONTROL, Chain, Cluster, main, show


def job():
    web = Chain()
    with Cluster(web) as cluster:
        web.wire("tagger", 2)
        steps = [
            (1, lambda: cluster.pause("witness-2")),
            (3, lambda: cluster.apply(web, tagger=[1, 2])),
            (4.5, lambda: web.use.update(tagger=[1, 2])),
            (8, lambda: web.use.update(tagger=[1])),
            (11, lambda: cluster.apply(web, tagger=[1])),
            (13, lambda: cluster.resume("witness-2")),
        ]
        start = web.traffic(200, 19, steps=steps[1:-1] if CONTROL else steps)
        verdicts = cluster.verdicts(web)
        show(verdicts, start)
        carried = sum(packet["path"][0] == ("tagger", 2) for packet in web.packets)
        assert carried
        # A flow is named by its tagger's log and a number, which is 1 for strays.
        logs = {v["flow"].split("-")[0] for v in verdicts}
        strays = sum(v["packets"] for v in verdicts if v["flow"].endswith("-1"))
        records = sum(v["range"][1] is None for v in verdicts)
        in_blocks = sum(v["packets"] for v in verdicts) - strays
        return (
            in_blocks < len(web.packets) and not records,
            (
                f"expected blocks or an open-ended record for the second tagger's {carried} packets;"
                f" {len(web.packets) - in_blocks} are in no block, {strays} are strays, and there are {records} such"
                f" records and {len(logs)} log(s)"
            ),
        )


main(job)
