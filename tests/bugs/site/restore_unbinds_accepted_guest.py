"""V505. "A restore by itself changes nothing that a tap does" (backup.md).

After a backup, the guest behind the tagger's point `in:rx` is replaced, and the operator accepts the new one as
ports.md says: by applying the point with `reserved`, and then without. The chain is clean again, and its settings are
the backup's. Then the backup is restored. The fault stands if the tagger, whose disk is whole, is now blind there.

Control: the backup is taken after the new guest was accepted.
"""

# Open: V505

import time

from harness import CLIENT, CONTROL, SERVER, SERVER_MAC, Stream, kernel_chain, main, network, sh, tally, wire


def scene(site):
    network()
    site.add_edge()
    site.boot()
    site.apply(kernel_chain(), "--wait")
    time.sleep(3)
    site.operator("backup", "before.cwb")

    sh("ip link del in")
    wire("in", "client", "eth0", "link1", "02:00:00:00:00:77")
    sh(f"ip address add {CLIENT}/24 dev eth0; ip neighbour add {SERVER} lladdr {SERVER_MAC} dev eth0", "client")
    site.apply(kernel_chain(tagger="in:rx reserved"), "--wait")
    site.apply(kernel_chain(), "--wait")
    stream = Stream()
    time.sleep(6)
    assert tally(site.verdicts("watched")).get("clean") and site.healthy()
    site.operator("backup", "after.cwb")

    site.restore("after.cwb" if CONTROL else "before.cwb")
    time.sleep(15)
    stream.stop()
    packets = tally(verdict for verdict in site.verdicts("watched") if verdict["sequence"] > 1 << 40)
    return not packets.get("clean"), (f"since the restore, packets read {packets}; status: "
                                      f"{site.status().get('problems')}")


main(scene)
