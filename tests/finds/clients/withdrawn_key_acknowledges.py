"""N2343. operations.md: a change takes effect "only if its token is still good when the cluster saves it". Once a
withdrawal is saved, "The old token changes nothing more".

Trigger: a gateway's link to the ledger holds an acknowledgement up. Its key is withdrawn through the other gateway, and
the link recovers. With --control it recovers before the withdrawal.
"""

# Open: N2343
# Shows: by timing
import subprocess
import time

from harness import API, CONTROL, ask, get, harm, main, thread, wait_for


def body(c):
    token = c.tenant_with_traffic()
    key = c.must(token, "key", "add", "pager", "--scope", "respond")
    harm()

    def incidents():
        return get(token, "/v1/incidents?type=tampering", API[1])["incidents"]

    path = f"/v1/incidents/{wait_for(incidents, 20, 'an incident')[0]['id']}/acknowledgement"
    # Only the long note makes so large a packet, so the link fails just as that is sent.
    rule = f"meta skgid {c.group_id('gateway-1')} ct direction original ct mark set 1"
    rules = (
        f"table inet cut {{\nchain out {{\ntype filter hook output priority 0\n{rule}\n}}\n"
        "chain in {\ntype filter hook input priority 0\nct mark 1 ct direction original meta length > 950 drop\n}\n}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    thread(ask, key, "PUT", path, {"note": "x" * 990})
    time.sleep(0.3)
    if CONTROL:
        c.mend()
        wait_for(lambda: incidents()[0].get("acknowledged"), 10, "the acknowledgement")
    code, _, said = c.cli(token, "key", "withdraw", "pager", ports=API[1:])
    assert code in (0, 1), said
    before = bool(incidents()[0].get("acknowledged"))
    c.mend()
    time.sleep(8)
    after = bool(incidents()[0].get("acknowledged"))
    return after and not before, f"the withdrawal exited {code}; acknowledged then: {before}, and later: {after}"


main(body)
