"""V513. "Every node writes the cluster's edition ... so until then any server can go back" (runbooks.md, Upgrade). It
needs next/chainwitness beside the program.

A backup is begun before `upgrade finish`, and a slow proxy keeps it running until after. It is restored with the new
release. `status` is healthy at the earlier edition, and the earlier release's `upgrade check` passes on every machine.
The fault stands if the roll-back then stops the verdicts. It is mended too if `backup`, `restore` or the check refuses,
or if the restored cluster has the later edition.

Control: the backup ends before the finish.
"""

from testbed.serving import reply, serve

import time

from harness import CONTROL, EDGE, FRONT, NEXT, PROGRAM, Stream, fetch, inline_chain, main, wait_for


def scene(site):
    def finish():
        wait_for(lambda: site.operator("upgrade", "finish", check=False).returncode == 0, 30, "the finish")
        time.sleep(3)

    def pass_on(request):
        if "/backup/1/" in request.path and request.path.endswith("/0") and not CONTROL:
            finish()
        status, body = fetch(token, request.path, host=FRONT)
        reply(request, status, body.encode())

    def roll(program):
        for host in site.hosts():
            path = site.install(host, program)
            if site.run("upgrade", "check", "--data-dir", site.folder(host), program=path, check=False).returncode:
                return False
            site.reload(host)
            time.sleep(2)
            site.healthy(10)
        return True

    site.add_edge()
    site.tail += inline_chain()
    site.boot()
    Stream(tagger=EDGE)
    site.program = NEXT
    assert roll(NEXT)
    token = (site.setup / "operator.token").read_text().strip()
    serve(("127.0.0.1", 7999), pass_on)
    if site.operator("backup", "backup.cwb", "--gateway", "http://127.0.0.1:7999", "--parallel", 1,
                     check=False).returncode:
        return False, "`backup` refused"
    finish()

    site.restore("backup.cwb")
    assert site.healthy(), site.status()
    edition = site.status()["edition"]
    if not roll(PROGRAM):
        return False, f"restored at edition {edition}, and `upgrade check` refuses"
    site.healthy(10)
    status = site.status()
    return status["health"] != "healthy", (
        f"restored healthy at edition {edition}, and every check passed; after the roll-back: {status['health'][:200]} "
        f"{status.get('problems')}"
    )


main(scene)
