"""The only verifier's machine is suspended for 4 s, eight times. As it wakes, readers are told that the chain is
current, while seconds of verdicts are still to come, tampered ones among them.
`--control` pauses it with its clock running on.
"""

import http.client
import json
import os
import threading
import time
from pathlib import Path

from clock_rig import ClockRig
from rig import Chain, main, need, udp

NAPS, EVERY, NAP = 8, 7.13, 4
END = 3 + NAPS * EVERY


def job():
    chain, answers = Chain("web", [""]), []
    chain.at["link 1"] = lambda frame, out: frame.endswith(b"00") or out(frame)

    def read():
        token = next(Path(rig.folder).rglob("t.token")).read_text().strip()
        line = http.client.HTTPConnection("127.0.0.1", 7602)
        while (asked := rig.now()) < END:
            line.request("GET", "/v1/chains/web/verdicts?limit=10000", headers={"Authorization": f"Bearer {token}"})
            answers.append((asked, json.load(line.getresponse())))
            time.sleep(0.02)

    rig = ClockRig(chain)
    rig.names.remove("verifier-2")
    rig.cli = lambda *words, cli=rig.cli: one_verifier(rig, words) or cli(*words)
    with rig:
        rig.stream(chain, 100, 0, END, lambda n: udp(3000, os.urandom(20) + b"%04d" % n))
        for n in range(NAPS):
            rig.suspend(["verifier-1"], 3 + n * EVERY, 3 + n * EVERY + NAP)
        (reader := threading.Thread(target=read)).start()
        rig.run(END + 4)
        reader.join()
        rows = rig.verdicts(chain)
    need(len(answers) > 100 and rows, "nothing was read")
    stale = []
    for asked, page in answers:
        due = [row for row in rows[len(page.get("verdicts", rows)) :] if row["last"] < asked - 2.5]
        if due and not page["freshness"]["behind"]:
            stale.append(asked)
            oldest, tampered = asked - min(row["last"] for row in due), sum(bool(row["findings"]) for row in due)
            if len(stale) < 4:
                print(f"at {asked:.2f} s: {page['freshness']}", end=", ")
                print(f"lacking {len(due)} verdicts ({tampered} tampered), up to {oldest:.1f} s old")
    print(f"{len(stale)} of {len(answers)} answers were stale and said current", stale[:1], stale[-1:])
    return stale


def one_verifier(rig, words):
    if words[0] == "init":
        file = Path(rig.folder, "c.toml")
        file.write_text(file.read_text().replace('"verifier"\ncount = 2', '"verifier"\nname = "verifier-1"'))


main(job)
