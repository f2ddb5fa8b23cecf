"""A chain carries 30,000 packets/s for 25 s. Its last link then drops everything for 20 s, and its senders back off to
20 packets/s, as TCP does. The incident is only `info`.

With `--control` the chain carried 30 packets/s before.
"""

import os

from harness import Cluster, chain, main
from testbed.frames import udp
from testbed.script import CONTROL, paced


def job():
    with Cluster(chain("a", [""]), witnesses=1) as cluster:
        cluster.tell("path 0 1 7777 a0 a0q a1 a2 a3")
        cluster.tell("flow 0", 30 if CONTROL else 30000, "20 0")
        cluster.until(25)
        cluster.tell("flow 0 0 1 0")
        for n in paced(20, 20):
            cluster.play(("0 1 2", udp(4000, os.urandom(20), ident=n)))
        cluster.verdicts("a")
        drops = cluster.incidents("--type", "drop")
    assert sum(each["dropped"] for each in drops) >= 400, drops
    is_paged = any(each["severity"] != "info" for each in drops)
    return not is_paged, [(each["severity"], each["summary"]) for each in drops]


main(job)
