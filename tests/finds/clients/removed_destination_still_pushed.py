"""H709. A destination that has been removed, and its host disallowed, goes on getting the rest of its backlog.

Promise (push.md): "The list replaces the last one, and holds for existing destinations too"; and `push remove` says
"removed destination". Trigger: a receiver that takes 2 s for each of 15 waiting incidents is removed and disallowed
after the first. Control: that is done before it is back. """

# Open: H709
# Shows: by timing
import time

from harness import CONTROL, Webhook, answer_of, main, wait_for


def body(cluster):
    token = cluster.tenant_with_traffic()
    cluster.push_to(token, "https://127.0.0.1:9443/")
    for n in range(15):
        cluster.add_chain("a", f"chain{n}", 2000 + n)

    def withdraw():
        print(cluster.must(token, "push", "remove", "pager"), cluster.run("push", "allow", "a"), sep="\n")

    if CONTROL:
        withdraw()
    hook = Webhook(cluster)
    hook.answer = lambda _: time.sleep(2) or answer_of()
    if not CONTROL:
        wait_for(lambda: hook.got, 15, "a first push")
        withdraw()
    confirmed = time.time()
    time.sleep(25)
    late = [at - confirmed for at, _, _ in hook.got if at > confirmed + 3]
    return (
        late,
        (
            f"expected no request once both commands had succeeded; {len(late)} came over 3 s later, the last after"
            f" {max(late, default=0):.0f} s"
        ),
    )


main(body)
