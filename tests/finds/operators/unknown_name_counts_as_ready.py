"""H624. `chain apply --help`: --wait is to "Exit 1 unless a new chain's taps are ready for its packets within 6 s".
operations.md, Status: "It is `DEGRADED` if anything else is amiss".

Trigger: a successor's egress is a name that the exit's machine cannot resolve. --control: it can."""

# Open: H624
# Shows: by timing
import os
import sys

if os.environ.setdefault("OWN_MOUNTS", "no") == "no":
    os.environ["OWN_MOUNTS"] = "yes"
    os.execvp("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv])

import time

from harness import CONTROL, Receiver, Sender, chain, main, sh


def scene(f):
    (f.root / "hosts").write_text("127.0.0.1 localhost" + " vswitch.example" * CONTROL + "\n")
    (f.root / "nsswitch.conf").write_text(
        "passwd: files\ngroup: files\nhosts: files\nprotocols: files\nservices: files\n"
    )
    sh(
        f"mount --bind {f.root}/hosts /etc/hosts && mount --bind {f.root}/nsswitch.conf /etc/nsswitch.conf"
    )  # In this script's own namespace.
    f.boot()
    egress = Receiver()
    done = f.apply(chain(name="web-2", vni=101, egress="vswitch.example:9000"), "--wait", check=False)
    sender = Sender(vni=101)
    time.sleep(15)
    health, own = f.status()["health"], f.monitor("exit")[0]
    sent = sender.stop()
    time.sleep(0.5)
    return (
        egress.count < sent and done.returncode == 0 and health == "healthy",
        (
            f"expected the packets, or else exit 1 or a status that is not healthy; came {done.told}, {egress.count} of"
            f" {sent} packets, status {health}, and {own} from the exit's /healthz"
        ),
    )


main(scene)
