"""The record of a kernel tagger that attaches late must not depend on how the wall clocks compare.

default  The taps' wall clocks are 30 s behind; they are paused for 12 s while a chain is added. That needs a record.
--ahead  They are 30 s ahead, and nothing is paused. There must be no record.
--short  All clocks are right, and the taps are paused for 2 s. A record must tell of it.
--control  Right clocks (and with --short a pause of 12 s).
"""
# Fixed: N592 --ahead
# Fixed: N592
# Fixed: N593 --short

import glob
import struct
import sys
import threading
import time

from harness import CONTROL, Cluster, main, paced, port_of, seconds, udp

TAPS = ["tagger", "exit", "witness-1"]
AHEAD, SHORT = "--ahead" in sys.argv, "--short" in sys.argv
SKEW = 0 if CONTROL or SHORT else 30 if AHEAD else -30
(LIBRARY,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
FAKE = ["env", f"LD_PRELOAD={LIBRARY}:libc.so.6:libstdc++.so.6", f"FAKETIME={SKEW:+d}",
        "FAKETIME_DONT_FAKE_MONOTONIC=1", "NO_FAKE_STAT=1", "FAKETIME_FORCE_MONOTONIC_FIX=0"]


class Late(Cluster):
    def settings(self):
        nodes, mark, chain = super().settings().partition("[[chain]]")
        self.chain = mark + chain
        return nodes


def job():
    with Late({"ids": ""}, kernel=True, prefix=lambda node: FAKE if node in TAPS and SKEW else []) as c:
        c.act = lambda place, frame: [] if place == "ids" and port_of(frame) == 7 else [frame]
        with open(file := c.folder.name + "/web.toml", "w") as out:
            out.write(c.chain)
        if not AHEAD:
            c.pause(*TAPS)
        added = time.time()
        applying = threading.Thread(target=c.run, args=("chain", "apply", file))
        applying.start()
        time.sleep(2 if AHEAD else 0.5)
        began = time.time()
        for i in paced(300, 1.5 if SHORT and not CONTROL else 11.5):
            c.send(udp("198.18.0.1", 7 if i % 100 == 50 and not AHEAD else 2000 + i, struct.pack("!I", i)))
        ended, through = time.time(), len(c.delivered)
        c.resume(*TAPS)
        applying.join()
        time.sleep(5)
        for i in paced(300, 2):
            c.send(udp("198.18.0.2", 2000 + i, struct.pack("!I", i)))
        rows = c.verdicts()
        incidents = [each["summary"] for each in c.get("/v1/incidents")["incidents"]
                     if each["type"] != "settings_changed"]
    assert sum(v["packets"] for v in rows) >= 600, "the taps never attached"
    blind = [(round(seconds(v["first_time"]) - added - SKEW, 1), round(seconds(v["last_time"]) - added - SKEW, 1))
             for v in rows if v.get("reason") == "tap_blind"]
    text = f"{through} packets came through by {ended - added:.1f} s; tap_blind records {blind}; incidents {incidents}"
    if AHEAD:
        return bool(blind), text
    told = [v for v in rows if seconds(v["first_time"]) - SKEW < ended and seconds(v["last_time"]) - SKEW > began]
    return not told, f"{len(told)} verdicts of that time; " + text


main(job)
