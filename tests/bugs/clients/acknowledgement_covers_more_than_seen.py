"""Ann acknowledges 100 altered packets, with no note. Bob, who saw 2, then acknowledges those, and 500 more follow.

With `--control` Bob acknowledges nothing.
"""

# Fixed: N3221

import json

from harness import CONTROL, MODIFY, get, main, packet, send, wait_for


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 1000, "--wait")
    cluster.background(send, lambda n: packet(1000, n), 1000, 120)
    ann, bob = (cluster.cli(token, "key", "add", name, "--scope", "respond")[1].strip() for name in ("ann", "bob"))

    def alter(count, total):
        def grown():
            found = get(token, "/v1/incidents?type=tampering")["incidents"]
            return [one for one in found if sum(each["packets"] for each in one["findings"]) >= total]

        send(lambda n: packet(1000, (total << 40) + n, act=MODIFY), count, 1)
        return wait_for(grown, 20, f"{total} altered packets")[0]

    id = alter(2, 2)["id"]
    alter(110, 100)
    assert cluster.cli(ann, "acknowledge", id)[0] == 0
    if not CONTROL:
        assert cluster.cli(bob, "acknowledge", id, "Our two test packets", "--seen-packets", 2)[0] == 0
    last = alter(510, 600)
    shown = last.get("acknowledged", {})
    names_ann = "'ann'" in json.dumps(last) + cluster.cli(token, "audit", "--after", 2)[1]
    return "bob" in shown.get("by", ""), f"'{last['summary'].split(' (')[0]}' has {shown}; Ann is named: {names_ann}"


main(body)
