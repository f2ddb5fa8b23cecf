"""A chain has two taggers, and every clock is right. One is paused, and its traffic goes to the other. 70 s later it is
back, and gives the verdict of its last block, which has its true, old date. A link has altered a packet 4 s before
that. `latest.tampering` in /v1/chains now goes back by over a minute, to a time when nothing was done. And the link's
next deed, 9 s after its first, is a second critical incident.

With `--control` the tagger stays away.
"""


import json
import os
import pathlib
import time

from harness import Cluster, chain, main
from testbed.frames import udp
from testbed.reading import fetch, seconds
from testbed.script import CONTROL, paced

RATE, BACK = 100, 73
TAGGERS = 'taggers = [{ name = "s1", node = "tagger", at = ["a0:tx"] }, '
TAGGERS += '{ name = "s2", node = "tagger-b", at = ["a9:tx"] }]\n'


def job():
    settings = chain("a", [""]).replace('tagger = "tagger"\n', "").replace('tagger_at = ["a0:tx"]\n', TAGGERS)
    second = '[[node]]\nrole = "tagger"\nname = "tagger-b"\nport = 7150\n'
    with Cluster(settings, witnesses=1, nodes=second) as cluster:
        token = pathlib.Path(cluster.root, "chainwitness-data/tenants/t.token").read_text().strip()
        for n in paced(RATE, BACK + 7):
            frame = udp(4000, os.urandom(20), ident=n)
            cluster.put("a9" if n < 3 * RATE else "a0", frame)
            time.sleep(0.004)
            is_altered = n in ((BACK - 4) * RATE, (BACK + 5) * RATE)
            cluster.play(("1 2", frame), ("3", frame[:-1] + bytes([frame[-1] ^ is_altered])))
            if n == 3 * RATE:
                cluster.pause("tagger-b")
            if n == BACK * RATE and not CONTROL:
                cluster.resume("tagger-b")
            if n == (BACK + 4) * RATE:
                latest = json.loads(fetch(token, "/v1/chains")[1])["chains"][0]["latest"]["tampering"]
        cluster.verdicts("a")
        altered = cluster.incidents("--type", "tampering")
    early = seconds(altered[0]["first_time"]) - seconds(latest)
    return len(altered) > 1 or early > 0, f"{len(altered)} incidents; latest.tampering is {early:.0f} s too early"


main(job)
