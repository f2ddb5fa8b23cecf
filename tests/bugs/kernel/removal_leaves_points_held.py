"""A chain is removed, and its points go to another tenant as soon as that command has succeeded.

With --control the second command comes once the chain has closed.
"""

# Fixed: N2344

import time
from pathlib import Path

from net import CONTROL, Cluster, chain, main, network


def test():
    network()
    cluster = Cluster(chain())
    cluster.run("chain", "remove", "web")
    time.sleep(20 * CONTROL)
    Path("next.toml").write_text('[[tenant]]\nname = "bolt"\n' + chain(vni=200).replace("acme", "bolt"))
    done = cluster.run("chain", "apply", "next.toml", check=False)
    return done.returncode != 0, f"the second command exited {done.returncode}: {done.stderr}"


main(test)
