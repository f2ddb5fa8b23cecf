"""H704. After a receiver's name has moved to another address, the next incident goes to the old address, however
long ago that was.

Promise (push.md): "Each incident arrives at least once, within 5 s of being saved". Trigger: hooks.test moves from
127.0.0.2 to 127.0.0.3, and 70 quiet seconds pass. The old server still runs. Control: the name is at the new
address from the start. """

# Open: H704
# Shows: by timing
import socket
import subprocess
import time

from harness import CONTROL, Webhook, get, harm, main, wait_for


def body(cluster):
    def point_at(address):
        with open(cluster.path("hosts"), "w") as file:
            file.write(f"127.0.0.1 localhost\n{address} hooks.test\n")

    point_at("127.0.0.3" if CONTROL else "127.0.0.2")
    subprocess.run(
        ["mount", "--bind", cluster.path("hosts"), "/etc/hosts"], check=True
    )  # In this script's own mount namespace.
    token = cluster.tenant_with_traffic()
    old, new = Webhook(cluster, address="127.0.0.2"), Webhook(cluster, address="127.0.0.3")
    cluster.push_to(token, "https://hooks.test:9443/", "pager", "--severity", "critical")
    harm()
    wait_for(lambda: old.got or new.got, 15, "a first push")
    point_at("127.0.0.3")
    assert socket.gethostbyname("hooks.test") == "127.0.0.3"
    time.sleep(70)
    harm()
    second = wait_for(lambda: get(token, "/v1/incidents?type=tampering")["incidents"][1:], 15, "the second incident")[
        0
    ]["id"]
    time.sleep(15)
    return (
        second not in new.ids(),
        (
            f"expected incident {second} at the name's address; that got {new.ids()}, and the address of 70 s before"
            f" got {old.ids()}"
        ),
    )


main(body)
