"""B17, O6: server B's tagger claims a revision that the cluster never had. `status` then says STUCK, that the ledgers
have gone back in time, and that the operator must stop them and restore. --large: two of B's nodes report 17 MB of
replicas, which they cannot have, and `status` fails altogether. --control: honest heartbeats.
"""

# Fixed: F38
# Fixed: F38 --large
# Needs: cores, to be done before the killed taps make their verifier late

import sys

from fleet import CONTROL, main
from two_servers import EDITION, LEDGERS, SYNC, Link, boot, message, spec

LARGE = "--large" in sys.argv


def scene(rig):
    boot(rig)
    host = LEDGERS[rig.group(0)["leader"]]
    rig.kill("tagger-b", "exit-b")
    link = Link(rig, host)
    more = {} if CONTROL else dict(f4=message(f3=message(f7=b"x" * 17_000_000))) if LARGE else dict(f3=1 << 50)
    said = []
    for _ in range(3):
        for role in "tagger", "exit":
            link.call(SYNC, message(f1=1, f2=spec(role), f5=1, f9=EDITION, **more))
        status = rig.status()
        # Its taps are dead, so this is true after 2 s, whatever the calls did.
        only_late = status.get("problems") == ["verifiers whose verdicts are over 2 s late: verifier-b"]
        said.append("healthy" if only_late else status["health"])
    return (
        set(said) != {"healthy"},
        f"status: {said[0]} ({3 - said.count('healthy')} of 3 not healthy), {status.get('problems', '')}",
    )


main(scene)
