"""H1211: "Not yet acknowledged" leaves out an incident of severity `info`, yet says "That is all".

Control: it is a `warning`. """

# Fixed: H1211
from harness import CONTROL, main
from scripted_gateway import incident

SEVERITIES = ["info", "warning", "critical"]


def by_severity(path, query, answer):
    if path == "incidents":
        wanted = SEVERITIES[SEVERITIES.index(query.get("severity", "info")) :]
        answer["incidents"] = [each for each in answer["incidents"] if each["severity"] in wanted]
    return answer


def check(page):
    page.incidents = [incident(1), incident(2, "drop", severity="warning" if CONTROL else "info")]
    page.visit("chain=web&type=open")
    page.see("#incidents", "That is all")
    return len(page.texts("#incidents a")) != 2, f"expected two incidents; got {page.texts('#incidents')}"


main(check, by_severity)
