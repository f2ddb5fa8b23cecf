"""Six windows show a chain of a healthy cluster. Once they have loaded, none may lose its reads again.

After a minute the streams take all six connections back. Control: five windows. Needs Chromium and selenium.
It goes by the answers that each window gets. One that is short of CPU gets them late, and is rightly behind.
"""
# Fixed: N1040
# Needs: cores

import shutil
import time

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from harness import CONTROL, main, wait_for
from page import FLAGS

NOTE_ANSWERS = """
window.answeredAt = [performance.now()];
new PerformanceObserver((list) => {
  for (const read of list.getEntries()) {
    if (read.responseStatus === 200 && !read.name.includes('follow=')) answeredAt.push(read.responseEnd);
  }
}).observe({type: 'resource'});
"""


def body(cluster):
    token = cluster.add_tenant("a")
    cluster.add_chain("a", "web", 100)
    options = webdriver.ChromeOptions()
    for flag in [*FLAGS.split(), "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]:
        options.add_argument(flag)
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as browser:

        def answer():
            return browser.execute_script("return document.querySelector('#answer')?.textContent ?? ''")

        def in_each_window(script):
            return [browser.switch_to.window(window) or browser.execute_script(script) for window in windows]

        windows = []
        for _ in range(5 if CONTROL else 6):
            browser.switch_to.new_window("window")
            windows.append(browser.current_window_handle)
            browser.get("http://127.0.0.1:7602/#chain=web")
            browser.execute_script("sessionStorage.setItem('token', arguments[0])", token)
            browser.refresh()
        wait_for(lambda: "No packets" in answer(), 20, "the page's answer")
        time.sleep(10)
        in_each_window(NOTE_ANSWERS)
        time.sleep(65)
        answers = [sorted(each) for each in in_each_window("return [...answeredAt, performance.now()]")]
        for window in windows:
            browser.switch_to.window(window)
            wait_for(lambda: "No packets" in (text := answer()) and "behind" not in text, 20, "a current answer")
    longest = max(later - earlier for each in answers for earlier, later in zip(each, each[1:])) / 1000
    return longest >= 3, f"a window went {longest:.1f} s with no answer to a read"


main(body, gateways=1)
