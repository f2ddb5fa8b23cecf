"""Ann acknowledges 2 altered packets. At 18, Bob acknowledges with no note. At 150, the incident and the signed report
say that Ann has acknowledged it, and nothing names Bob.

With `--control` Bob gives a note.
"""

# Fixed: N2822

import json
import time

from harness import CONTROL, MODIFY, get, main, packet, send, stamp, wait_for


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 1000, "--wait")
    cluster.background(send, lambda n: packet(1000, n), 200, 120)
    ann, bob = (cluster.cli(token, "key", "add", name, "--scope", "respond")[1].strip() for name in ("ann", "bob"))

    def incident_of(harm):
        listed = get(token, "/v1/incidents?type=tampering")["incidents"]
        return next((one for one in listed if sum(each["packets"] for each in one["findings"]) >= harm), None)

    def alter(before, after):
        send(lambda n: packet(1000, (1 << 40) + before + n, act=MODIFY), after - before, 1)
        return wait_for(lambda: incident_of(after), 20, f"{after} altered packets")

    id = alter(0, 2)["id"]
    assert cluster.cli(ann, "acknowledge", id, "Our own two test packets")[0] == 0
    alter(2, 18)
    assert cluster.cli(bob, "acknowledge", id, *(["Seen"] if CONTROL else []))[0] == 0
    incident = alter(18, 150)
    path = cluster.path("report")
    assert cluster.cli(token, "report", "web", "--month", stamp(time.time())[:7], "--out", path)[0] == 0
    signed = next(one for one in json.loads(open(path).readline())["report"]["incidents"] if one["id"] == id)
    authors = [one.get("acknowledged", {}).get("by", "") for one in (incident, signed)]
    seen = f"{signed['summary']}: {signed.get('acknowledged')}; Bob is named: {'bob' in json.dumps(incident)}"
    return any("ann" in author for author in authors) and "bob" not in json.dumps(incident), seen


main(body)
