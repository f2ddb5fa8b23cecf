"""A chain has two taggers. One is paused for 15 s, and then gives its blocks' verdicts. Afterwards an export of the
pause's first seconds, whose `--until` is a duration, is VALID and complete. But it lacks that tagger's blocks of the
period that it signs.

With `--control` the same end is given as a date.
"""


import datetime
import json
import os
import pathlib
import time

from harness import Cluster, chain, main
from testbed.frames import udp
from testbed.reading import seconds
from testbed.script import CONTROL, paced

RATE = 100
TAGGERS = 'taggers = [{ name = "s1", node = "tagger", at = ["a0:tx"] }, '
TAGGERS += '{ name = "s2", node = "tagger-b", at = ["a9:tx"] }]\n'


def job():
    settings = chain("a", [""]).replace('tagger = "tagger"\n', "").replace('tagger_at = ["a0:tx"]\n', TAGGERS)
    second = '[[node]]\nrole = "tagger"\nname = "tagger-b"\nport = 7150\n'
    with Cluster(settings, witnesses=1, nodes=second) as cluster:
        for n in paced(RATE, 24):
            frame = udp(4000 + n % 2, os.urandom(20), ident=n)
            cluster.put("a9" if n % 2 else "a0", frame)
            time.sleep(0.004)
            cluster.play(("1 2 3", frame))
            if n in (3 * RATE, 18 * RATE):
                (cluster.pause if n == 3 * RATE else cluster.resume)("tagger-b")
        rows = cluster.verdicts("a")
        date = datetime.datetime.fromtimestamp(cluster.began + 9, datetime.timezone.utc).strftime("%FT%T.%fZ")
        until = date if CONTROL else f"{cluster.now() - 9:.0f}s"
        cluster.execute("export", "a", "--tenant", "t", "--until", until, "--out", "export")
        checked = cluster.execute("check-export", "export", "--signer", cluster.execute("signer").said, check=False)
        head, *lines, _ = map(json.loads, pathlib.Path(cluster.root, "export").read_text().splitlines())
    end, held = seconds(head["export"]["until"]), {line["sequence"] for line in lines}
    due = [row for row in rows if row["packets"] and seconds(row["last_time"]) < end]
    lacking = [row for row in due if row["sequence"] not in held]
    return lacking and checked.returncode == 0, f"it lacks {len(lacking)} blocks with " \
        f"{sum(row['packets'] for row in lacking)} packets; check-export exits {checked.returncode}"


main(job)
