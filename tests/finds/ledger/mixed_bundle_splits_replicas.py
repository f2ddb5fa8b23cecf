"""H1103. A ledger node founds a group from an earlier restore's file, and its replica differs from the others for
good.

Promise (docs/backup.md): "If `restore` is killed, run it again. Each run founds another incarnation, so use only
the last one's bundles." The brief's promise 5: a saved verdict is "never lost or changed", and "A replica with an
old or empty disk catches up before it votes or answers."

Trigger: Sunday's backup is restored by mistake, and its bundle is copied to one ledger machine of five. Monday's is
then restored, and the copy of its bundle to that machine is cut short before one file, `seed-1`. With --control it
is whole. """

# Open: H1103
# Shows: by timing
import subprocess
import time

from harness import CONTROL, chain, main, need, say, tampering


def scene(f):
    f.chains = chain(function=True)
    f.boot()
    f.traffic()
    need(lambda: len(f.verdicts()) >= 2, 20, "Sunday's verdicts")
    f.operator("backup", "sunday.cwb")
    f.harm = tampering(modify=0.02)
    need(lambda: sum(v["verdict"] == "tampered" for v in f.verdicts()) >= 4, 20, "Monday's findings")
    f.harm = tampering()
    shown = f.verdicts()
    f.operator("backup", "monday.cwb")
    f.stop()

    f.install(f.restore("sunday.cwb").bundles, "ledger-1")
    bundles = f.restore("monday.cwb").bundles
    f.install(bundles, *(node for node in f.nodes if node != "ledger-1"))
    subprocess.run(
        f"tar -C {bundles}/127.0.1.1 -c {'' if CONTROL else '--exclude seed-1'} . | tar -x -C {f.folder('ledger-1')}",
        shell=True,
        check=True,
    )
    f.start()
    time.sleep(3)
    if f.processes["ledger-1"].poll() is not None:  # A refusal is right. The operator copies the bundle again.
        f.install(bundles, "ledger-1")
        f.start("ledger-1")
    assert f.healthy(), f.status()

    def missing():
        kept = {v["sequence"]: v for v in f.verdicts()}
        return [v for v in shown if kept.get(v["sequence"]) != v]

    end = time.monotonic() + 110
    while (leader := f.group(1).get("leader")) != "ledger-1":
        assert time.monotonic() < end, "ledger-1 never led"
        if leader:
            say(f"{leader} leads, and {len(missing())} verdicts are missing")
            f.pause(leader)
            time.sleep(2.5)
            f.resume(leader)
        time.sleep(1)
    gone = missing()
    f.healthy(10)
    return (
        gone,
        (
            f"expected Monday's {len(shown)} verdicts from every leader; with ledger-1 leading, {len(gone)} are"
            f" missing, {sum(v['verdict'] == 'tampered' for v in gone)} of them tampered, and status says"
            f" {f.status()['health']}"
        ),
    )


main(scene)
