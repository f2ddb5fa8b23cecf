"""A function may send for a moment, and 80 harmless changes follow. The tenant must still find that permission in its
incidents, its trail and its report.

Control: only 4 changes follow.
"""
# Fixed: P4

import json
import time

from harness import API, CONTROL, get, main, request, wait_for

LATER = 4 if CONTROL else 80
CHAIN = """[[chain]]
tenant = "a"
name = "web"
vni = 100
tagger = "tagger-1"
exit = "exit-1"
egress = "127.0.0.1:9"
mac_bits = {bits}
[[chain.function]]
name = "fw"
witness = "witness-1"
address = "127.0.0.1:10"
may_drop = true
may_send = {sends}
"""


def changes(token, first, link, parameter):
    """Their versions, read in short pages."""
    pages = [get(token, f"/v1/incidents?type=settings_changed&{first}=9")]
    while pages[-1].get(link):
        place = pages[-1]["cursor" if link == "more" else link]
        pages.append(get(token, f"/v1/incidents?type=settings_changed&{first}=9&{parameter}={place}"))
    return sorted(each["settings_version"] for page in pages for each in page["incidents"])


def body(cluster):
    token = cluster.add_tenant("a")
    for bits, sends in [(32, "false"), (32, "true"), (32, "false")] + [(48, "false"), (32, "false")] * (LATER // 2):
        with open(cluster.path("chain.toml"), "w") as out:
            out.write(CHAIN.format(bits=bits, sends=sends))
        cluster.run("chain", "apply", out.name)
    versions = list(range(1, LATER + 4))
    wait_for(lambda: versions[-1] in changes(token, "limit", "more", "cursor"), 30, "the last change")
    month = time.strftime("%Y-%m", time.gmtime())
    report = json.loads(request(token, f"/v1/chains/web/report?month={month}", API[0]).readline())["report"]
    found = {
        "forward": changes(token, "limit", "more", "cursor") == versions,
        "backward": changes(token, "last", "earlier", "before") == versions,
        "trail": "may now send" in json.dumps(get(token, "/v1/audit")),
        "report": "may now send" in json.dumps(report["settings_changes"]),
        "start": report.get("permissions_at_start") == ["fw: may_drop"],
    }
    return not all(found.values()), str(found)


main(body, gateways=1)
