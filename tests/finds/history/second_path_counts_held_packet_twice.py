"""N3103. verdicts.md: "no packet is counted twice".

A link holds four packets for 22 s. Meanwhile the chain gets a new key, then a `select`, and then loses that again.
With `--control` it keeps the `select`.
"""

# Open: N3103
# Shows: by timing
from harness import CONTROL, Cluster, main, show, udp
from played import EXIT, FW_IN, FW_OUT, Played, port_of


def play(web, frame):
    web.take(frame, FW_IN, FW_OUT)
    web.take(frame, EXIT, after=22 * (port_of(frame) < 1000))


def job():
    web = Played(play)
    with Cluster(web, ledgers=1, replicas=1) as cluster:

        def change(text):
            web.keys["fw"] = text
            cluster.apply(web)

        steps = [(1 + n / 4, udp(900 + n, b"held")) for n in range(4)]
        steps += [(6, lambda: cluster.run("chain", "rotate-key", "web")), (9, lambda: change('select = ["udp"]'))]
        start = web.run(28, steps + ([] if CONTROL else [(15, lambda: change(""))]))
        show(verdicts := cluster.verdicts(web), start)
    packets = sum(finding["packets"] for verdict in verdicts for finding in verdict["findings"])
    return packets > 4, f"expected findings to count 4 packets; got {packets}"


main(job)
