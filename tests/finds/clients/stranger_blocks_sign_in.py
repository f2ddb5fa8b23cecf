"""H1108 (U25). A stranger with no credentials keeps a tenant's users from signing in.

Promise (docs/keys.md): users "type the tenant's name into the page. Each gets the greatest scope that a claim of their
ID token is granted". The page admits that "a stranger's flood can block them"; here 40 requests a second are enough.

Trigger: 40 connections from one other address keep beginning to sign in, while the provider takes 1 s to answer.
With --control there are none.
"""

# Open: H1108
# Shows: by timing
import http.client
import http.server
import json
import time

from harness import API, CONTROL, Provider, main, thread


def stranger():
    line = http.client.HTTPConnection("127.0.0.1", API[0], source_address=("127.0.0.9", 0))
    while True:
        line.request(
            "POST", "/v1/sessions", json.dumps({"tenant": "a", "redirect_uri": "https://gateway.test/?tenant=a"})
        )
        answer = line.getresponse()
        answer.read()
        if answer.status != 200:
            time.sleep(1)


def body(c):
    token, provider = c.add_tenant("a"), Provider(c)
    c.run("push", "allow", "a", "127.0.0.0/8")
    provider.set_for(token, "read:sub=ann")
    provider.delay = 1
    for _ in range(0 if CONTROL else 40):
        thread(stranger)
    time.sleep(2)
    answers = []
    for _ in range(8):
        answers.append(provider.sign_in("a")[0])
        time.sleep(0.37)
    return answers.count(200) < 8, f"expected 8 of 8 sign-ins; the answers were {answers}"


main(body)
