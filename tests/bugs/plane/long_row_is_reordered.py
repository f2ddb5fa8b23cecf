"""V301. On a server that has six or more of a chain's functions, holds reorder a sender that changes its CPU.

Promise: a held frame goes on in its connection's order, also when that changes CPU.

Eight functions (--functions N) are bridges in namespaces on the tagger's server. One thread sends 20,000 small
datagrams a second on one socket, and changes its CPU after each 40. There is no fault. It stops after 5 s with a
reordering, or after 40 s.
With --control the chain has `carries = "none"`, so nothing is held.
"""

from harness import CONTROL, Cluster, Flow, chain, main, option, row_of_functions, tally, warnings


def test():
    count = option("functions", 8)
    row = row_of_functions(count)
    more = 'carries = "none"' if CONTROL else ""
    cluster = Cluster(chain(option("at", "in:rx"), enters=None, more=more) + row, witnesses=count)
    for _ in range(8):
        if (seen := Flow(5, option("rate", 20000), move=40).result())["overtaken"] + seen["lost"] > 0:
            break
    held = cluster.metric("tagger", "tap_delayed_total")
    assert CONTROL or held > 0, "nothing was held"
    return seen["overtaken"] > 0 or seen["lost"] > 0, (
        f"{seen['overtaken']} of {seen['sent']} datagrams of the last 5 s were overtaken, and {seen['lost']} lost; "
        f"{held} were held in all; "
        f"verdicts {tally(cluster.verdicts(wait=2))}; the tagger's warnings: {warnings(cluster)}")


main(test)
