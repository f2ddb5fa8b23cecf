"""H628. inline-taps.md: "To replace its machine, give the new one the same address or host name." Promise 4:
"ChainWitness's own overload or losses never read as tampering". Promise 8: an inline tap "forwards again within 1 s
of its restart".

Trigger: an inline exit's machine is replaced by one with the same host name and another address. The name resolves
to the new address at once. Packets are sent from 3 s after the new exit is healthy. --control: it has the same
address too."""

# Open: H628
# Shows: by timing
import os
import sys

if os.environ.setdefault("OWN_MOUNTS", "no") == "no":
    os.environ["OWN_MOUNTS"] = "yes"
    os.execvp("unshare", ["unshare", "-m", sys.executable, "-B", *sys.argv])

import shutil
import time

from harness import CONTROL, Receiver, Sender, main, sh, wait


def scene(f):
    def place(address):
        (f.root / "hosts").write_text(f"127.0.0.1 localhost\n{address} exit.example\n")
        f.nodes["exit"] |= dict(host="exit.example", listen=address)

    place("127.0.2.5")
    sh(f"mount --bind {f.root}/hosts /etc/hosts")  # In this script's own namespace.
    f.boot()
    egress = Receiver()
    Sender().stop(after=1)
    assert wait(f.verdicts, 10) and egress.count
    time.sleep(2)
    f.stop("exit", kill=True)
    shutil.rmtree(f.folder("exit"))
    place("127.0.2.5" if CONTROL else "127.0.2.6")
    f.install(f.init(), "exit")
    f.start("exit")
    assert wait(lambda: f.monitor("exit")[0] == 200, 10)
    time.sleep(3)
    egress.count = 0
    sent = Sender().stop(after=30)
    time.sleep(5)
    accused = sum(x["packets"] for v in f.verdicts() for x in v["findings"])
    return (
        accused or egress.count < sent,
        (
            f"expected every packet delivered and no finding; {egress.count} of {sent} arrived, and {accused} were told"
            " as dropped"
        ),
    )


main(scene)
