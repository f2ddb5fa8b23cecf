"""N8041: a chain whose instances change steadily is refused its 129th change, though its verifier is current.

A second exit is listed and taken away in turn, as when guests come and go on other servers, every half second
(with --slow, every 2 s). The verifier keeps up all the time, so no change waits for it for more than a few seconds,
and all 140 must be accepted. The control makes as many, but rests for 10 s after the first 70.
"""

import sys
import time

from fleet import CONTROL, main, paced
from testbed.script import shell

CHAIN = """
[[chain]]
tenant = "acme"
name = "web"
vni = 100
tagger = "tagger"
tagger_at = ["in:rx"]
exits = [{{ name = "a", node = "exit", at = ["out:tx"] }}{}]
"""
SECOND = ', { name = "b", node = "exit-b", at = ["other:tx"] }'


def scene(fleet):
    shell("mount", "-t", "sysfs", "none", "/sys")
    for name in "in", "out", "other":
        shell("ip", "link", "add", "name", name, "up", "type", "veth", "peer", "name", f"{name}-peer")
    fleet.nodes["exit-b"] = dict(role="exit", host="127.0.2.2")
    fleet.chains = CHAIN.format("")
    fleet.boot()
    gap = 2 if "--slow" in sys.argv else 0.5
    for half in 0, 70:
        time.sleep(10 if CONTROL and half else 0)
        for step in paced(1 / gap, 70 * gap):
            (fleet.root / "chain.toml").write_text(CHAIN.format("" if step % 2 else SECOND))
            done = fleet.operator("chain", "apply", "chain.toml", check=False)
            if done.returncode == 2:
                assert "yet to pass" in done.said, done.said
                age = fleet.page(query="last=1")["freshness"]["age_ms"]
                return True, f"change {half + step + 1}, with verdicts {age} ms old: {done.said}"
    return False, "all 140 changes were accepted"


main(scene)
