"""V510. The way back after `upgrade finish`: "restore that step's backup, and roll back once `status` is `healthy`"
(runbooks.md, Roll back). It needs next/chainwitness beside the program.

After the finish, a witness is removed and taken out of the settings. The backup is restored, and the cluster is
healthy at the earlier edition. The fault stands if the earlier release's `upgrade check`, and so every reload, is still
refused on that machine, for the folder that the removed node has left behind.

Control: the witness stays.
"""

import time

from harness import CONTROL, EDGE, NEXT, PROGRAM, inline_chain, main, wait_for


def scene(site):
    site.add_edge()
    site.tail += inline_chain()
    site.boot()
    site.operator("backup", "backup.cwb")
    site.program = NEXT
    for host in site.hosts():
        site.install(host, NEXT)
        site.reload(host)
        time.sleep(2)
        assert site.healthy()
    wait_for(lambda: site.operator("upgrade", "finish", check=False).returncode == 0, 30, "the finish")

    if not CONTROL:
        site.operator("node", "drain", "witness")
        site.operator("node", "remove", "witness")
        del site.nodes["witness"]
        site.give(site.init(), EDGE)
        site.restart(EDGE)
    site.restore("backup.cwb")
    assert site.healthy(), site.status()
    checked = site.run("upgrade", "check", "--data-dir", site.folder(EDGE), program=PROGRAM, check=False)
    said = checked.said.replace(str(site.folder(EDGE)), "DATA")
    return checked.returncode != 0, (f"healthy at edition {site.status()['edition']}; `upgrade check` exited "
                                     f"{checked.returncode}: {said}")


main(scene)
