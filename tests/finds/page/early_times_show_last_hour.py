"""H1220: set times before 1970 silently show the last hour.

Control: they are in 2020. """

# Open: H1220
# Shows: by timing
from harness import CONTROL, main


def check(page):
    year = 2020 if CONTROL else 1960
    page.visit(f"chain=web&from={year}-01-01T00:00:00Z&to={year}-01-02T00:00:00Z")
    page.see("#chain-name", "web")
    page.see("#answer h2", "No ")
    (text,) = page.texts("#answer h2")
    return "last hour" in text, text


main(check)
