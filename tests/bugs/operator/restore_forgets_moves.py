"""A tagger moves twice after a backup, and the backup is restored. Then the middle machine restarts, with the data
folder that it had. Nobody tampers. With --control it stays off. With --bare the ledger machines have lost their caches
too, and the middle machine is up before them.
"""

# Fixed: N153
# Fixed: N153 --bare

import os
import sys
import time

from fleet import CONTROL, LEDGERS, main, wait

FIRST, MIDDLE, LAST = "127.0.4.1", "127.0.4.2", "127.0.4.3"
BARE = "--bare" in sys.argv


def scene(f):
    def address():
        specs = [node["record"]["spec"] for node in f.status().get("nodes", [])]
        return next((spec["rpc_address"] for spec in specs if spec["name"] == "tagger"), "")

    def start_old():
        if not CONTROL:
            folder = f.root / "machines" / MIDDLE
            f.spawn("old", "run", "tagger", "--data-dir", folder, "--parent", os.getpid())
            assert wait(lambda: "is running" in f.log("old"), 30), f.log("old")

    f.nodes["tagger"]["host"], f.tagger = FIRST, (FIRST, 7100)
    f.boot()
    f.traffic()
    f.operator("backup", f.root / "backup.cwb")
    for host in MIDDLE, LAST:
        f.stop("tagger")
        f.nodes["tagger"]["host"], f.tagger = host, (host, 7100)
        f.install(f.init(), "tagger")
        f.start("tagger")
        assert wait(lambda: address().startswith(host), 30) and f.healthy()
    time.sleep(3)
    f.stop(*LEDGERS)
    for name in LEDGERS:
        f.on(name, "restore", f.root / "backup.cwb")
        if BARE:
            (f.folder(name) / "state" / name / "cache").unlink()
    if BARE:
        start_old()
    f.start(*LEDGERS)
    if not BARE:
        assert wait(lambda: address().startswith(LAST), 30) and f.healthy()
        start_old()
    time.sleep(12)
    wait(lambda: address().startswith(LAST) and f.verdicts()[-1].get("reason") != "verdicts_lost", 30)
    verdicts = f.verdicts()
    print(" ".join(f'{v.get("reason", v["verdict"])}:{v["packets"]}' for v in verdicts[-12:]))
    accused = sum(x["packets"] for v in verdicts for x in v["findings"] if x["kind"] == "inject")
    return (
        accused > 0 or not address().startswith(LAST),
        f"{accused} honest packets read inject; the tagger runs on {LAST}, and is listed at {address()}",
    )


main(scene)
