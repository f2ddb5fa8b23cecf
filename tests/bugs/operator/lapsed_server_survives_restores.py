#!/usr/bin/env python3
"""The whole cluster is down for longer than a certificate's life, and is then restored. No certificate had expired,
so the edge server renews its own, and must stay in. So it must after a second restore of the same backup, by when the
certificate clock has passed the end of the certificate that it replaced.
"""

# Fixed: N601

import shutil
import time

from fleet import LEDGERS, main


def scene(f):
    def restore():
        f.stop()
        for node in LEDGERS:
            shutil.rmtree(f.folder(node) / "state")
            f.on(node, "restore", "old.cwb")

    f.head += 'certificate_life = "30s"\n'
    f.boot()
    f.operator("backup", "old.cwb")
    restore()
    time.sleep(31)
    f.start()
    time.sleep(19)
    restore()
    f.start()
    assert f.healthy() or "has expired" in f.log("verifier"), f.status()
    time.sleep(3)
    expired = "has expired" in f.log("verifier")
    return expired or not f.healthy(), f"the server was refused as expired: {expired}; status: {f.status()['health']}"


main(scene)
