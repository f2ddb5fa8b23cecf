"""A machine with the ledger and the verifiers is suspended for 4 s. As it wakes, readers are told that the chain is
current, while seconds of verdicts are still to come.

The taps are paused from just before it wakes, so that no answer of theirs ends that before it is read.
`--control` pauses the same processes with their clock running on.
"""

# Fixed: N432

import http.client
import json
import os
import threading
import time
from pathlib import Path

from clock_rig import ClockRig
from rig import Chain, main, need, udp

NAPS, EVERY, NAP = 3, 10, 4
END = 3 + NAPS * EVERY


def job():
    chain, answers = Chain("web", [""]), []

    def read():
        token = next(Path(rig.folder).rglob("t.token")).read_text().strip()
        line = http.client.HTTPConnection("127.0.0.1", 7602)
        while (asked := rig.now()) < END:
            line.request("GET", "/v1/chains/web/verdicts?limit=10000", headers={"Authorization": f"Bearer {token}"})
            answers.append((asked, json.load(line.getresponse())))
            time.sleep(0.02)

    with ClockRig(chain) as rig:
        rig.stream(chain, 100, 0, END, lambda n: udp(3000, os.urandom(24)))
        for wake in range(3 + NAP, END, EVERY):
            rig.suspend(["ledger", "verifier-1", "verifier-2"], wake - NAP, wake)
            for tap in ("tagger", "witness-1", "exit"):
                rig.later(wake - 0.1, rig.pause, tap)
                rig.later(wake + 1, rig.pause, tap, False)
        (reader := threading.Thread(target=read)).start()
        rig.run(END + 4)
        reader.join()
        rows = rig.verdicts(chain)
    need(answers and rows, "nothing was read")
    stale = []
    for asked, page in answers:
        due = [row for row in rows[len(page.get("verdicts", rows)) :] if row["last"] < asked - 2.5]
        if due and not page["freshness"]["behind"]:
            stale.append(round(asked))
    print(f"{len(stale)} of {len(answers)} answers were stale and said current, at {sorted(set(stale))} s")
    return stale


main(job)
