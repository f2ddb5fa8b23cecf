"""H1111. A ledger node that once started from a half-copied bundle deletes the whole bundle's data when it is given
that.

Promise (docs/backup.md): "Copy each bundle over its machine's data folder, and restart the nodes there. ... The
groups serve once all their first replicas have started."

Trigger: on two ledger machines of three, the copy stops before the bundle's `state` folder, and the node is
started. The operator stops them, copies the whole bundles and starts them again. With --control the first copies
are whole too. """

# Open: H1111
# Shows: by timing
import subprocess
import time

from harness import CONTROL, main, need, wait

SHORT = ["ledger-1", "ledger-2"]


def scene(f):
    f.head += "replicas = 3\n"
    del f.nodes["ledger-4"], f.nodes["ledger-5"]
    f.boot()
    f.traffic()
    shown = need(lambda: len(found := f.verdicts()) >= 3 and found, 20, "verdicts")
    f.operator("backup", "monday.cwb")
    f.stop()
    bundles = f.restore("monday.cwb").bundles
    f.install(bundles, *(node for node in f.nodes if node not in SHORT))
    for node in SHORT:
        subprocess.run(
            (
                f"tar -C {bundles}/{f.nodes[node]['host']} -c {'' if CONTROL else '--exclude state'} . | tar -x -C"
                f" {f.folder(node)}"
            ),
            shell=True,
            check=True,
        )
    f.start()
    time.sleep(5)
    f.stop(*SHORT)
    f.install(bundles, *SHORT)
    f.start(*SHORT)
    if not wait(lambda: f.ask("/v1/chains/web/verdicts")[0] == 200, 40):
        return (
            True,
            (
                "expected the cluster to serve once each machine has its whole bundle; 40 s later, status"
                f" {f.status()['health']}"
            ),
        )
    same = f.verdicts()[: len(shown)] == shown
    return not same, f"expected the backup's {len(shown)} verdicts; they are {'there' if same else 'not there'}"


main(scene)
