"""H1220: a search that the gateway refuses also says "There may be more".

Control: the gateway answers it. """

# Fixed: H1220
from harness import CONTROL, main

HARMED = "[data-outcomes=tampered]"


def refuse(path, query, answer):
    return (400, "not an address") if "ip" in query and not CONTROL else answer


def check(page):
    page.visit("chain=web&find=192.0.2.7")
    page.see(HARMED, "No finding" if CONTROL else "Cannot search")
    (text,) = page.texts(HARMED)
    return "There may be more" in text, text


main(check, refuse)
