"""A chain is added while its kernel taps are paused. What passes before they attach must get a record (B15)."""

# Fixed: N482
# Fixed: N482 --killed

import struct
import sys
import time

from harness import CONTROL, Cluster, main, paced, port_of, seconds, udp

TAPS = ["tagger", "exit", "witness-1"]
KILLED = "--killed" in sys.argv  # Then there was a record, but still no incident.


class Late(Cluster):
    def settings(self):
        nodes, mark, chain = super().settings().partition("[[chain]]")
        self.chain = mark + chain
        return nodes


def job():
    with Late({"ids": ""}, kernel=True) as c:
        c.act = lambda place, frame: [] if place == "ids" and port_of(frame) == 7 else [frame]
        with open(file := c.folder.name + "/web.toml", "w") as out:
            out.write(c.chain)
        stop, go = (c.kill, c.start) if KILLED else (c.pause, c.resume)
        if not CONTROL:
            stop(*TAPS)
        print(c.run("chain", "apply", file).strip())
        time.sleep(2)
        stop(*TAPS)
        began = time.time()
        for i in paced(300, 5):
            c.send(udp("198.18.0.1", 7 if i % 100 == 50 else 2000 + i, struct.pack("!I", i)))
        ended = time.time()
        go(*TAPS)
        time.sleep(5)
        rows = c.verdicts()
        told = [v for v in rows if seconds(v["first_time"]) < ended and seconds(v["last_time"]) > began]
        incidents = [each for each in c.get("/v1/incidents")["incidents"] if each["type"] != "settings_changed"]
        text = f"{len(c.delivered)} packets came through; {len(told)} verdicts of that time, {len(incidents)} incidents"
        return not (told and incidents), text


main(job)
