"""Drives the web page in Chromium. With SCREENSHOTS set to a folder, it saves pictures there."""

import os
import shutil
import unittest
from typing import Any

from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys

from waiting import wait_for

FLAGS = [
    "--headless",
    "--disable-gpu",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--no-proxy-server",
    "--window-size=1440,1330",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]

# Gives the least contrast of any visible text against its ground, by WCAG 2's formula.
LEAST_CONTRAST = """
const light = (colour) => colour.match(/[\\d.]+/g).slice(0, 3).map((c) => c / 255)
  .map((c) => (c <= 0.04045 ? c / 12.92 : ((c + 0.055) / 1.055) ** 2.4))
  .reduce((sum, c, i) => sum + c * [0.2126, 0.7152, 0.0722][i], 0.05);
const ground = (e) => {
  const colour = getComputedStyle(e).backgroundColor;
  return colour === 'rgba(0, 0, 0, 0)' ? ground(e.parentElement) : colour;
};
return [...document.querySelectorAll('body *')]
  .filter((e) => e.checkVisibility() && [...e.childNodes].some((n) => n.nodeValue?.trim()))
  .map((e) => [light(getComputedStyle(e).color) / light(ground(e)), e.textContent])
  .map(([ratio, text]) => [Math.max(ratio, 1 / ratio), text])
  .sort((a, b) => a[0] - b[0])[0];"""


class Browser(unittest.TestCase):
    url = ""

    def setUp(self) -> None:
        options: Any = webdriver.ChromeOptions()
        for flag in FLAGS + ["--no-sandbox"] * (os.geteuid() == 0):
            options.add_argument(flag)
        options.add_argument("--enable-features=BackForwardCache")
        options.add_experimental_option("excludeSwitches", ["disable-back-forward-cache"])
        options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
        self.browser: Any = webdriver.Chrome(
            service=Service(shutil.which("chromedriver") or "chromedriver"), options=options
        )
        self.addCleanup(self.browser.quit)
        self.browser.get(self.url)

    # The page redraws often, so each of these looks and acts in one step.
    def texts(self, selector: str) -> list[str]:
        return list(
            self.browser.execute_script(
                "return [...document.querySelectorAll(arguments[0])].map((e) => e.textContent)", selector
            )
        )

    def see(self, selector: str, text: str = "") -> None:
        wait_for(f"'{text}' in {selector}", lambda: any(text in found for found in self.texts(selector)))

    def press(self, selector: str, text: str = "") -> None:
        script = """
            const all = [...document.querySelectorAll(arguments[0])];
            const found = all.find((e) => e.textContent.includes(arguments[1]));
            found?.click();
            return found !== undefined;"""
        wait_for(f"'{text}' in {selector}", lambda: self.browser.execute_script(script, selector, text))

    def enter(self, name: str, text: str) -> None:
        self.see(f"#{name}")
        field = self.browser.find_element(By.ID, name)
        wait_for(name, field.is_displayed)
        field.send_keys(Keys.CONTROL, "a")
        field.send_keys(Keys.BACKSPACE, text, Keys.ENTER)

    def choose(self, name: str, value: str) -> None:
        self.press(f"#{name} option[value='{value}']")
        self.browser.execute_script(
            "arguments[0].value = arguments[1]; arguments[0].dispatchEvent(new Event('change'))",
            self.browser.find_element(By.ID, name),
            value,
        )

    def key(self, key: str) -> None:
        self.browser.switch_to.active_element.send_keys(key)

    def focused(self, selector: str) -> bool:
        script = "return document.activeElement.matches(arguments[0])"
        return bool(self.browser.execute_script(script, selector))

    def visit(self, address: str) -> None:
        self.browser.get(f"{self.url}/#{address}")

    def picture(self, name: str) -> None:
        """Also checks that all can be read, in both schemes, without scrolling sideways."""
        for scheme in ("dark", "light"):
            features = [{"name": "prefers-color-scheme", "value": scheme}]
            self.browser.execute_cdp_cmd("Emulation.setEmulatedMedia", {"features": features})
            ratio, text = self.browser.execute_script(LEAST_CONTRAST)
            self.assertGreaterEqual(ratio, 4.5, f"{name}, {scheme}: {text}")
        self.assertTrue(self.browser.execute_script("return document.body.scrollWidth <= screen.width"), name)
        if folder := os.environ.get("SCREENSHOTS"):
            print(f"{name}: least contrast {ratio:.1f}")
            self.browser.save_screenshot(f"{folder}/{name}.png")

    def resize(self, width: int, height: int) -> None:
        size = {"width": width, "height": height, "screenWidth": width, "screenHeight": height}
        self.browser.execute_cdp_cmd(
            "Emulation.setDeviceMetricsOverride", size | {"deviceScaleFactor": 1, "mobile": False}
        )
