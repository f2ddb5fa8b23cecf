"""A chain of 10 packets/s has two taggers, of which one is dead. Its firewall dies too, and lets none of 150 packets
through in 15 s. No blackout is raised, though it is at 100 packets/s.

With `--control` both taggers live.
"""


import os
import time

from harness import Cluster, chain, main, raised
from testbed.frames import udp
from testbed.script import CONTROL, paced

RATE, DIES = 10, 6
TAGGERS = 'taggers = [{ name = "s1", node = "tagger", at = ["a0:tx"] }, '
TAGGERS += '{ name = "s2", node = "tagger-b", at = ["a9:tx"] }]\n'


def job():
    settings = chain("a", ["may_drop = true"]).replace('tagger = "tagger"\n', "")
    settings = settings.replace('tagger_at = ["a0:tx"]\n', TAGGERS)
    second = '[[node]]\nrole = "tagger"\nname = "tagger-b"\nport = 7150\n'
    with Cluster(settings, witnesses=1, nodes=second) as cluster:
        if not CONTROL:
            cluster.kill("tagger-b")
        for n in paced(RATE, DIES + 15):
            frame = udp(4000, os.urandom(20), ident=n)
            cluster.put("a0", frame)
            time.sleep(0.004)
            cluster.play(("1 2 3" if n < DIES * RATE else "1", frame))
        rows, incidents = cluster.verdicts("a"), cluster.incidents()
    assert sum(row["packets"] for row in rows if row.get("reason") == "function_silent") > 10 * RATE, rows
    blackouts = [each["summary"] for each in incidents if each["type"] == "blackout"]
    return not blackouts, f"blackouts {blackouts}; incidents {raised(incidents)}"


main(job)
