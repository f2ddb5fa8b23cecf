"""A chain has two taggers, and every clock is right. One is paused for 9 s, and its traffic goes to the other. The
firewall dies just before that tagger is back, and lets nothing through for 10 s. No blackout is raised.

With `--control` the tagger is back 3 s before the firewall dies.
"""


import os
import time

from harness import Cluster, chain, main, raised
from testbed.frames import udp
from testbed.script import CONTROL, paced

RATE, DIES = 100, 10
BACK = DIES - 3 if CONTROL else DIES + 1.5
TAGGERS = 'taggers = [{ name = "s1", node = "tagger", at = ["a0:tx"] }, '
TAGGERS += '{ name = "s2", node = "tagger-b", at = ["a9:tx"] }]\n'


def job():
    settings = chain("a", ["may_drop = true"]).replace('tagger = "tagger"\n', "")
    settings = settings.replace('tagger_at = ["a0:tx"]\n', TAGGERS)
    second = '[[node]]\nrole = "tagger"\nname = "tagger-b"\nport = 7150\n'
    with Cluster(settings, witnesses=1, nodes=second) as cluster:
        for n in paced(RATE, DIES + 10):
            frame = udp(4000, os.urandom(20), ident=n)
            cluster.put("a9" if n < 2 * RATE else "a0", frame)
            time.sleep(0.004)
            cluster.play(("1 2 3" if n < DIES * RATE else "1", frame))
            if n in (2 * RATE, BACK * RATE):
                (cluster.pause if n == 2 * RATE else cluster.resume)("tagger-b")
        rows, incidents = cluster.verdicts("a"), cluster.incidents()
    assert sum(row["packets"] for row in rows if row.get("reason") == "function_silent") > 5 * RATE, rows
    blackouts = [each["summary"] for each in incidents if each["type"] == "blackout"]
    return not blackouts, f"blackouts {blackouts}; incidents {raised(incidents)}"


main(job)
