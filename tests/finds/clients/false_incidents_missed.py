"""H716. When retention forgets a staged chain, its tenant, who never saw it, is paged with a critical
`incidents_missed`, and its cursors say `expired`.

Promise (trying-a-chain.md): of a staged chain, "Its tenant gets no verdict, incident or push of it"; (push.md):
`incidents_missed` says that retention erased incidents that waited for a failing receiver. Trigger: a staged chain
is removed, and its history passes the retention time. The receiver never fails. Control: an ordinary chain is
removed and expires. """

# Open: H716
# Shows: by timing
import subprocess
import time

from harness import CONTROL, Webhook, ask, get, main, wait_for


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.run("push", "allow", "a", "127.0.0.1")
    hook = Webhook(cluster)
    cluster.push_to(token, hook.url)
    cluster.run("retention", "10s", "--history", "10s", "--yes")
    for name in ("in", "fw", "out"):
        subprocess.run(
            (
                f"ip link add {name}0 type veth peer name {name}1 && ip link set {name}0 addrgenmode none up && ip link"
                f" set {name}1 addrgenmode none up"
            ),
            shell=True,
            check=True,
        )
    add = (
        "chain add web --tenant a --vni 7 --tagger tagger-1 --exit exit-1 --tagger-at in0:rx --exit-at out0:tx "
        "--function fw=witness-1 --enters fw=fw0:tx --leaves fw=fw0:rx"
    ).split()
    cluster.run(*add, *([] if CONTROL else ["--staged"]))
    time.sleep(3)
    cluster.run(*(["chain", "remove", "web"]))
    cursor, expired = "", False

    def is_forgotten():
        nonlocal cursor, expired
        page = get(token, "/v1/incidents" + cursor)
        cursor, expired = "?cursor=" + page["cursor"], expired or page["expired"]
        return ask(cluster.operator, "GET", "/v1/chains/web/verdicts?chain_id=1")[0] == 404

    wait_for(is_forgotten, 120, "the chain to be forgotten")
    time.sleep(6)
    is_forgotten()
    print([incident["summary"] for _, incident, _ in hook.got])
    return (
        hook.ids("incidents_missed") or expired,
        (
            f"expected no word of missed incidents; got {len(hook.ids('incidents_missed'))} critical incidents_missed,"
            f" and a reader that kept up got expired: {expired}"
        ),
    )


main(body)
