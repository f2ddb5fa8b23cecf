"""V508. "`put` succeeds once that server's taps have saved the row. Start the guest only then" (ports.md).

A port is put after a backup, and the backup is restored, so the server's taps decline the chain. An orchestrator then
puts a port for a new guest. The fault stands if `port put` exits 0 while the tagger says that it lacks the row.

Control: no port is put between the backup and the restore.
"""

# Open: V508

import time

from harness import CLIENT_MAC, CONTROL, EDGE, kernel_chain, main, network, wait_for


def scene(site):
    def put(name, interface, mac, **options):
        return site.operator("port", "put", "watched", name, EDGE, "--interface", interface, "--mac", mac, **options)

    network()
    site.add_edge()
    site.boot()
    site.apply(kernel_chain(tagger="ports/web:rx"), "--wait")
    put("vm1", "in", CLIENT_MAC)
    site.operator("backup", "backup.cwb")
    if not CONTROL:
        put("vm2", "in2", "02:00:00:00:00:12")
    site.restore("backup.cwb")
    wait_for(lambda: site.is_up("tagger", "witness", "exit"), 30, "the taps")
    time.sleep(3)

    done = put("vm3", "in3", "02:00:00:00:00:13", check=False)
    time.sleep(3)
    state = site.operator("port", "wait", "watched", "vm3", EDGE, "--for", "1s", check=False).said
    return done.returncode == 0 and state.startswith("pending"), (
        f"`put` exited {done.returncode} ({done.said}); 3 s later: {state}"
    )


main(scene)
