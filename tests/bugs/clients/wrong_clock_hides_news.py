"""A follower of incidents begins while most of the ledger is down. The tagger's clock is an hour slow for part of that
outage, and a packet is altered then. The follower must get that incident, and not the one from before it began.

Control: the clock stays right. Needs libfaketime.
"""

# Fixed: N852

import json
import time

from clocks import restart_on_clock, set_clock
from harness import CONTROL, MODIFY, lines_of, main, packet, read_all, request, send, wait_for

INCIDENTS = "/v1/incidents?type=tampering"


def body(cluster):
    restart_on_clock(cluster, ["tagger-1"], 0)
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    time.sleep(4)

    def tamper(port):
        send(lambda n: packet(100, n, port, act=MODIFY * (n == 300)), 300, 2)
        time.sleep(2.5)

    tamper(1000)
    (old,) = wait_for(lambda: read_all(token, INCIDENTS, "incidents"), 20, "the first incident")
    time.sleep(4)
    for node in ("ledger-1", "ledger-2"):
        cluster.kill(node)
    time.sleep(2)
    lines = lines_of(line.decode() for line in request(token, INCIDENTS + "&follow=true&last=0"))
    set_clock(cluster, 0 if CONTROL else -3600)
    time.sleep(2)
    tamper(2000)
    set_clock(cluster, 0)
    time.sleep(2)
    for node in ("ledger-1", "ledger-2"):
        cluster.start(node)

    def shown():
        return [json.loads(line) for _, line in lines if line]

    def is_current():
        return not [line for line in shown() if "status" in line][-1]["status"]["freshness"]["behind"]

    wait_for(is_current, 40, "a current stream")
    news = {each["id"] for each in read_all(token, INCIDENTS, "incidents")} - {old["id"]}
    assert news, "the second packet was not found"
    got = {line["id"] for line in shown() if "id" in line}
    return got != news, f"the follower got {got}, and the news is {news}"


main(body)
