"""Headless Chromium on the map page, and a proxy that fails chosen requests."""

# mypy: allow-untyped-calls, no-warn-return-any

import math
import re
import shutil
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any, Literal, NamedTuple

import requests
from cluster import wait_until
from selenium import webdriver
from selenium.common.exceptions import StaleElementReferenceException
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.keys import Keys
from selenium.webdriver.support.expected_conditions import alert_is_present
from service import Json
from service import Service as Map

VIEW = "9.51,47.13,9.53,47.15"
HERE, THERE, YONDER = (9.515, 47.135), (9.525, 47.145), (9.525, 47.135)
MARKUP = "<img src=x onerror=alert(1)>"
# That is how the page learns that its workspace has ended, or that its open feature is deleted.
WORKSPACE_IS_GONE = re.compile(r"(/workspaces/\w+)(/\S*\?limit=\S*)? - .* status of 404")
FEATURE_IS_GONE = r"/items/\S+\?properties=&track=false - .* status of 404"

Position = tuple[float, float]


def id_of(workspace: Map) -> str:
    return workspace.url.rsplit("/", 1)[1]


def properties_in(place: Map, collection: str = "paths") -> list[Json]:
    return [one["properties"] for one in place.features(collection, track="false")]


class Page:
    def __init__(self, browser: Any) -> None:
        self.browser = browser
        self.expects_failed_requests = False

    def visit(self, url: str, workspace: str = "", view: str = VIEW) -> None:
        self.browser.get(f"{url}/map#bbox={view}&workspace={workspace}")
        wait_until(lambda: view not in self.browser.current_url)

    def find(self, selector: str) -> Any:
        return self.browser.find_element("css selector", selector)

    def value(self, selector: str) -> str:
        return str(self.find(selector).get_attribute("value"))

    def wait_for(self, selector: str, text: str) -> None:
        script = "return document.querySelector(arguments[0])?.innerText ?? ''"
        wait_until(lambda: text in self.browser.execute_script(script, selector))

    def click(self, selector: str, then: str | None = None) -> None:
        wait_until(self.find(selector).is_enabled)
        self.find(selector).click()
        if then:
            self.wait_for("#message", then)

    def choose(self, selector: str, value: str) -> None:
        def has_chosen() -> bool:
            with suppress(StaleElementReferenceException):  # The page has just made its options again.
                self.find(f'{selector} option[value="{value}"]').click()
                return True
            return False

        wait_until(has_chosen)

    def answer(self, yes: bool) -> str:
        """Gives the question."""
        question = wait_until(lambda: alert_is_present()(self.browser))
        text = question.text
        (question.accept if yes else question.dismiss)()
        return text

    def lose_reply(self, method: str, path: str) -> None:
        """To the next such request. Unlike the proxy, this works with TLS."""
        script = """const [send, method, path] = [fetch, ...arguments];
            window.fetch = async (url, options) => {
              const reply = await send(url, options);
              if (options.method !== method || !url.includes(path)) return reply;
              window.fetch = send;
              throw new TypeError("Failed to fetch");
            }"""
        self.browser.execute_script(script, method, path)

    def rightly_found_no_workspace(self, message: str) -> bool:
        """Whether that line of the log is a poll's 404 for one that is no longer open to its user."""
        poll = WORKSPACE_IS_GONE.search(message)
        script = """const reply = await fetch(location.origin + "/workspaces");
            return (await reply.json()).workspaces.map(({ id }) => `/workspaces/${id}`)"""
        return bool(poll and poll[1] not in self.browser.execute_script(script))

    def resists_unloading(self) -> bool:
        """The driver answers that question by itself, so this only sees whether it would be asked."""
        return not self.browser.execute_script(
            "return dispatchEvent(new Event('beforeunload', {cancelable: true}))"
        )

    def view(self) -> list[float]:
        """As the address keeps it."""
        (edges,) = wait_until(lambda: re.findall("bbox=([^&]*)", self.browser.current_url))
        return [float(edge) for edge in edges.split(",")]

    def shows(self, longitude: float, latitude: float) -> bool:
        west, south, east, north = self.view()
        return west < longitude < east and south < latitude < north

    def width(self) -> float:
        west, _, east, _ = self.view()
        return east - west

    def texts(self, selector: str) -> list[str]:
        script = "return [...document.querySelectorAll(arguments[0])].map((one) => one.textContent)"
        return self.browser.execute_script(script, selector)

    def look_for(self, text: str) -> list[str]:
        self.find("#place").clear()
        self.find("#place").send_keys(text + "\n")
        wait_until(lambda: self.texts("#places > *")[-1:] not in ([], ["Searching…"]))
        return self.texts("#places span:not(.swatch)")

    def become_a_phone(self) -> None:
        screen = {"width": 390, "height": 800, "deviceScaleFactor": 2, "mobile": True}
        self.browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", screen)
        self.browser.execute_cdp_cmd(
            "Emulation.setTouchEmulationEnabled", {"enabled": True, "maxTouchPoints": 2}
        )

    def touch(self, *steps: list[Position]) -> None:
        """Puts fingers down at the first step's pixels, moves them through the rest, and lifts them."""
        kinds = ["touchStart", *["touchMove"] * (len(steps) - 1), "touchEnd"]
        for kind, fingers in zip(kinds, [*steps, list[Position]()], strict=True):
            points = [{"id": i, "x": x, "y": y} for i, (x, y) in enumerate(fingers)]
            self.browser.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": kind, "touchPoints": points})

    def pixel_of(self, longitude: float, latitude: float) -> Position:
        """From the map's top left corner."""
        west, south, east, north = self.view()
        low, here, high = (math.asinh(math.tan(math.radians(y))) for y in (south, latitude, north))
        size = self.find("#map").size
        return (longitude - west) / (east - west) * size["width"], (high - here) / (high - low) * size[
            "height"
        ]

    def point_at(self, longitude: float, latitude: float) -> Any:
        """Moves the mouse there."""
        canvas, (x, y) = self.find("#map"), self.pixel_of(longitude, latitude)
        right, down = x - canvas.size["width"] / 2, y - canvas.size["height"] / 2
        return webdriver.ActionChains(self.browser, duration=0).move_to_element_with_offset(
            canvas, right, down
        )

    def draw(self, kind: str, *vertices: Position) -> None:
        wait_until(lambda: self.value("#target"))
        self.click(f"[data-draw={kind}]")
        for vertex in vertices:
            self.point_at(*vertex).click().perform()

    def select(self, position: Position) -> None:
        self.point_at(*position).click().perform()
        self.wait_for("#message", "Drag a vertex")

    def drag(self, position: Position, right: int, down: int) -> None:
        self.point_at(*position).click_and_hold().move_by_offset(right, down).release().perform()

    def alt_click(self, position: Position) -> None:
        self.point_at(*position).key_down(Keys.ALT).click().key_up(Keys.ALT).perform()

    def type(self, properties: str) -> None:
        self.find("#properties").clear()
        self.find("#properties").send_keys(properties)

    def save(self, properties: str) -> None:
        self.type(properties)
        self.click("#save", then="Saved")

    def chosen_column(self, card: Any) -> tuple[str, dict[str, str]]:
        """Of a clash card: its title, and its text in each row."""
        (_, title), *rows = (
            [row.find_element("css selector", cell).text for cell in (":first-child", ".chosen")]
            for row in card.find_elements("css selector", "tr")
        )
        return title, dict(rows)


@contextmanager
def chromium(folder: Path) -> Iterator[Page]:
    """Fails on a script error, a blocked outside request, or a user's text that became markup."""
    options = webdriver.ChromeOptions()
    for flag in ("headless", "no-sandbox", "disable-dev-shm-usage", "window-size=1280,900"):
        options.add_argument(f"--{flag}")
    options.add_argument("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1")
    options.accept_insecure_certs = True
    with webdriver.Chrome(service=Service(str(shutil.which("chromedriver"))), options=options) as browser:
        page = Page(browser)
        yield page
        assert browser.find_elements("css selector", "img") == []  # As in MARKUP.
        browser.save_screenshot(str(folder / "end.png"))
        expected = (
            r"127\.0\.0\.1.* Failed to load resource" if page.expects_failed_requests else "status of 409"
        )
        messages = [one["message"] for one in browser.get_log("browser")]
        others = [one for one in messages if not re.search(f"{expected}|{FEATURE_IS_GONE}", one)]
        assert [one for one in others if not page.rightly_found_no_workspace(one)] == []


class Fault(NamedTuple):
    method: str
    path: str  # A regular expression.
    # Never pass the request on; pass it on and hang up; or pass it on and answer as a failing proxy does.
    # "stall" refuses it once the proxy's `release` is set, and "delay" passes it on then.
    how: Literal["refuse", "lose", "garble", "stall", "delay"]


class Proxy(ThreadingHTTPServer):
    fault: Fault | None = None
    hits = 0
    request_queue_size = 64

    def __init__(self, node: str) -> None:
        super().__init__(("127.0.0.1", 0), Relay)
        self.node = node
        self.release = threading.Event()
        self.url = f"http://127.0.0.1:{self.server_port}"


class Relay(BaseHTTPRequestHandler):
    server: Proxy

    def relay(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        fault, how = self.server.fault, None
        if fault and fault.method == self.command and re.search(fault.path, self.path.split("?")[0]):
            self.server.hits += 1
            how = fault.how
        if how in ("stall", "delay"):
            self.server.release.wait()
        if how in ("refuse", "stall"):
            with suppress(ConnectionError):
                self.send_error(503)
            return
        url = self.server.node + self.path
        reply = requests.request(
            self.command, url, data=body, headers=dict(self.headers), timeout=60, stream=True
        )
        content = reply.raw.read()  # Still compressed, as its headers say.
        if how == "garble":
            self.send_error(502)
        elif how != "lose":
            self.send_response_only(reply.status_code)
            for name, value in {**reply.headers, "Connection": "close"}.items():
                self.send_header(name, value)
            with suppress(ConnectionError):  # The page drops requests that it no longer needs.
                self.end_headers()
                self.wfile.write(content)

    do_GET = do_POST = do_PATCH = do_DELETE = relay

    def log_message(self, *_: Any) -> None:
        pass


@contextmanager
def faulty_proxy(node: str) -> Iterator[Proxy]:
    with Proxy(node) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            yield proxy
        finally:
            proxy.release.set()
            proxy.shutdown()
