"""V511. upgrading.md says that a spare verifier stops being one only "in a cluster that was ever upgraded or restored".

A cluster is founded by the previous release, with a spare on a machine of its own. It is never upgraded or restored. A
gateway is removed once. Its settings then see 100,000 ordinary changes: here, tenants are added and removed. After the
upgrade, the edge server's verifier is paused. The fault stands if the spare no longer takes its chain.

Control: only 1,000 changes.
"""

import os
import signal
import time

from harness import CONTROL, EDGE, PREVIOUS, PROGRAM, inline_chain, main, wait, wait_for


def scene(site):
    site.program = PREVIOUS
    site.add_edge()
    site.nodes["spare"] = dict(role="verifier", host="127.0.4.1")
    site.nodes["gateway-2"] = dict(role="gateway", host="127.0.3.2")
    site.tail += inline_chain()
    site.boot()
    site.stop("127.0.3.2")
    site.operator("node", "remove", "gateway-2")
    del site.nodes["gateway-2"]
    (site.root / "tenants.toml").write_text("".join(f'[[tenant]]\nname = "t{n}"\n'
                                                    for n in range(500 if CONTROL else 50_000)))
    site.operator("chain", "apply", "tenants.toml", timeout=150)
    site.operator("tenant", "remove", "--file", "tenants.toml", timeout=150)
    before = site.status()

    site.program = PROGRAM
    for host in site.hosts():
        site.install(host, PROGRAM)
    site.restart()
    assert site.healthy(), site.status()
    wait_for(lambda: site.chains()["web"].get("verifier") == "verifier", 40, "the chain to be at home")
    time.sleep(3)
    os.kill(site.children(EDGE)["verifier"], signal.SIGSTOP)
    wait(lambda: site.chains()["web"].get("verifier") == "spare", 15)
    holder = site.chains()["web"].get("verifier")
    return holder != "spare", (
        f"at revision {before['revision']} the warnings were {before.get('risks')}; after the upgrade they are "
        f"{site.status().get('risks')}, and the paused verifier's chain is with '{holder}'"
    )


main(scene)
