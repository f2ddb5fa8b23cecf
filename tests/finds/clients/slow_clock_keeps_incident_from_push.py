"""An incident that is acknowledged while its receiver is down is never pushed, if the gateways' clocks differ.

Promise (push.md): "Each incident arrives at least once", and while a receiver fails, "later incidents wait in the
ledger".
Trigger: the gateway that takes the acknowledgement has a clock that is two minutes slow. Control: its clock is right.
"""

# Open: N2681
# Shows: by timing

import glob
import os
import time

from harness import API, CONTROL, MODIFY, Webhook, answer_of, get, harm, main, wait_for


def environment(node):
    if CONTROL or node != "gateway-2":
        return None
    (library,) = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")
    return os.environ | {
        "LD_PRELOAD": f"{library}:libc.so.6:libstdc++.so.6",
        "FAKETIME": "-120",
        "NO_FAKE_STAT": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "FAKETIME_FORCE_MONOTONIC_FIX": "0",
    }


def body(cluster):
    token, hook = cluster.tenant_with_traffic(), Webhook(cluster)
    cluster.push_to(token, hook.url)
    cluster.kill("gateway-2")  # So the other one pushes first.
    time.sleep(4)
    cluster.add_chain("a", "other", 1001)
    wait_for(lambda: hook.ids("settings_changed"), 20, "a first push")
    time.sleep(3)
    hook.answer = lambda _: answer_of(status=503)
    harm(MODIFY)
    incident = wait_for(lambda: get(token, "/v1/incidents?type=tampering")["incidents"], 20, "the incident")[0]["id"]
    cluster.start("gateway-2")
    wait_for(lambda: cluster.cli(token, "acknowledge", incident, ports=API[1:])[0] == 0, 20, "the acknowledgement")
    time.sleep(5)
    taken = []
    hook.answer = lambda sent: taken.append(sent["type"]) or answer_of()
    cluster.add_chain("a", "last", 1002)
    wait_for(lambda: "settings_changed" in taken, 40, "a later push")
    time.sleep(5)
    said = cluster.must(token, "push", "list").splitlines()[1]
    return "tampering" not in taken, f"expected the tampering; the receiver took {taken}; the list said: {said}"


main(body, environment=environment)
