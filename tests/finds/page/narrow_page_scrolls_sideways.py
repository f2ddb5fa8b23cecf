"""H1211: at 320 px, a chain's page with an incident scrolls sideways.

Control: it is 500 px wide. """

# Open: H1211
# Shows: by timing
from harness import CONTROL, main
from scripted_gateway import incident


def check(page):
    width = 500 if CONTROL else 320
    page.incidents = [incident(1)]
    page.resize(width, 700)
    page.visit("chain=web")
    page.see("#incidents a")
    needed = page.browser.execute_script("return document.body.scrollWidth")
    return needed > width, f"it takes {needed} of {width} px"


main(check)
