"""A reader polls /flows with the cursor of its last answer, while the tagger restarts 6 times. It must get every flow.

Control: the tagger does not restart.
"""

# Fixed: N521

import time

from harness import CONTROL, get, main, packet, read_all, send


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    time.sleep(3)
    got, cursor = set(), ""
    for turn in range(7):
        if turn and not CONTROL:
            cluster.kill("tagger-1")
            cluster.start("tagger-1")
            time.sleep(2)
        send(lambda n: packet(100, turn * 1000 + n, port=2000 + turn), 100, 2.5)
        time.sleep(3)
        page = get(token, "/v1/chains/web/flows?limit=1000" + cursor)
        assert not page["more"] and not page["freshness"]["behind"]
        got |= {flow.get("src_port") for flow in page["flows"]}
        cursor = "&cursor=" + page["cursor"]
    every = {flow.get("src_port") for flow in read_all(token, "/v1/chains/web/flows", "flows")}
    return bool(every - got), f"the reader never got the flows from ports {sorted(every - got)}"


main(body)
