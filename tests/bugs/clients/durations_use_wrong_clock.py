"""`--since 1m` hides tampering of a few seconds ago, and says "current", if a clock is five minutes off.

By default the tagger's clock is slow. With --reader, only the clock of the machine that runs the command is fast.
Control: all clocks are right. Needs libfaketime.
"""

# Fixed: N75

import sys
import time

from clocks import faked, under
from harness import CONTROL, MODIFY, main, packet, read_all, seconds, send

READER = "--reader" in sys.argv


def skewed(seconds):
    return faked(FAKETIME=f"{0 if CONTROL else seconds:+d}")


def body(cluster):
    if not READER:
        cluster.kill("tagger-1")
        under(skewed(-300), lambda: cluster.start("tagger-1"))
        cluster.wait_healthy()
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    time.sleep(4)
    send(lambda n: packet(100, n, act=MODIFY * (n == 700)), 300, 5)
    time.sleep(4)
    found = read_all(token, "/v1/chains/web/verdicts?verdict=tampered")
    assert len(found) == 1, found

    def ask(*words):
        return under(skewed(300) if READER else {}, lambda: cluster.cli(token, *words, "--since", "1m", "--json"))

    incidents, verdicts = ask("incidents", "--type", "tampering"), ask("observe", "web", "--verdict", "tampered")
    api = len(read_all(token, "/v1/chains/web/verdicts?verdict=tampered&since=1m"))
    return not (incidents[1] and verdicts[1] and api), (
        f"a packet was altered 7 s ago, and is dated {time.time() - seconds(found[0]['last_time']):.0f} s ago; "
        f"since=1m gives {api} over HTTP; "
        f"incidents said {incidents[2].splitlines()[:2]}, observe {verdicts[2].splitlines()}"
    )


main(body)
