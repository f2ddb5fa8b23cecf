"""One of a tenant's chains is behind, since its tagger is down. On another, one packet is altered and then 39 more.

`incidents --follow` prints the incident at once, and must print how it grew 30 s later. Control: no tagger is down.
"""

# Fixed: N930

import time

from harness import CONTROL, MODIFY, lines_of, main, packet, read_all, send
from two_taggers import add_other_chain

WAIT = 40


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    add_other_chain(cluster)
    time.sleep(3)
    if not CONTROL:
        cluster.kill("tagger-2")
    pager = cluster.spawn(token, "incidents", "--follow", "--type", "tampering")
    out = lines_of(pager.stdout)
    time.sleep(1)
    send(lambda n: packet(100, n, act=MODIFY * (n >= 500 and n % 25 == 0)), 500, 3)
    time.sleep(5)
    end = time.monotonic() + WAIT
    while True:
        saved = read_all(token, "/v1/incidents?type=tampering", "incidents")
        untold = [each["summary"] for each in saved if not any(each["summary"] in line for _, line in out)]
        if not untold or time.monotonic() > end:
            break
        time.sleep(1)
    assert saved and out and pager.poll() is None
    return bool(untold), f"it has printed {[line for _, line in out]}, and not {untold}"


main(body)
