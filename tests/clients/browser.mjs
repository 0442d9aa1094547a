// usage: browser.mjs CHROMIUM SCENARIO URL ...
// With SCREENSHOTS set to a directory, it saves what it sees there.
import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { chromium } from "playwright-core";
import { checkGroup } from "./group_page.mjs";
import { checkChoices, checkWords } from "./page_choices.mjs";
import { delayScenarios } from "./page_delays.mjs";
import { hourOfLag, largeFleet } from "./large_fleet.mjs";

const [executablePath, scenario, url, ...rest] = process.argv.slice(2);
const browser = await chromium.launch({ executablePath, args: ["--disable-gpu", "--disable-quic"] });
const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
page.setDefaultTimeout(60_000);

const problems = [];
page.on("pageerror", (error) => problems.push(error.message));
page.on("dialog", () => problems.push("a name ran as a script"));
page.on("console", (message) => message.text().includes("Content Security") && problems.push(message.text()));

const names = () => page.locator("tbody td:first-child").allTextContents();
const paging = () => page.locator("#paging span").textContent();
const screenshot = (name) =>
  process.env.SCREENSHOTS && page.screenshot({ path: `${process.env.SCREENSHOTS}/${name}.png` });

const scenarios = {
  ...delayScenarios(page, url, screenshot),

  async realFleet(markupName) {
    const hosts = new Set();
    page.on("request", (request) => hosts.add(new URL(request.url()).host));
    await page.goto(url);
    await page.locator("#chart svg").waitFor();
    assert.deepEqual(await names(), [markupName, "relay"]);
    assert.equal(await page.locator("main img").count(), 0);
    assert.equal(await page.locator("#tree li li bdi").textContent(), "relay");
    assert.ok((await page.locator("#tree li li i").getAttribute("title")).startsWith(markupName));
    assert.deepEqual([...hosts], [new URL(url).host]);
    await screenshot("real");

    await page.route("**/v1/status", (route) => route.abort());
    await page.getByText("The node has not answered").waitFor();
    assert.equal((await names()).length, 2);
  },

  async group() {
    await checkGroup(page, url);
    await screenshot("group");
  },

  choices: () => checkChoices(page, url),
  words: () => checkWords(page, url),

  async namesakes(primaryPid, shipPid, deadPid, relayUrl) {
    const rows = (state) => page.locator(`tbody [data-state="${state}"]`);
    await page.goto(url);
    await rows("in_step").nth(3).waitFor();
    assert.equal(new Set(await names()).size, 4);
    assert.equal(await page.locator("#tree li li").count(), 2, "each relay is drawn");
    const isCut = (all) => all.some((each) => each.scrollWidth > each.clientWidth + 1);
    assert.equal(await page.locator("bdi").evaluateAll(isCut), false);
    await screenshot("namesakes");

    process.kill(Number(shipPid), "SIGSTOP");
    await rows("silent").waitFor();
    assert.match(await page.locator("tbody tr:first-child td").nth(2).textContent(), /^[\d.]+ s$/);
    await screenshot("silent");
    process.kill(Number(shipPid), "SIGCONT");
    await rows("in_step").nth(3).waitFor();

    process.kill(Number(deadPid), "SIGKILL");
    await rows("absent").waitFor();
    assert.equal((await names()).length, 4, "a live namesake does not hide it");

    process.kill(Number(primaryPid), "SIGSTOP");
    await page.getByText("The node has not answered").waitFor();
    assert.doesNotMatch(
      await page.locator("#notices").textContent(),
      /took too long/,
      "before the request ends",
    );
    assert.equal(await page.locator('.state[data-state="serving"]').count(), 0);
    assert.equal(await rows("unknown").count(), 3);
    await screenshot("hung");
    process.kill(Number(primaryPid), "SIGCONT");
    await rows("in_step").nth(2).waitFor();

    await page.goto(relayUrl);
    await page.locator("tbody td:nth-child(6)", { hasText: /^(1[2-9]|[2-5]\d) s$/ }).waitFor();
    assert.equal(await rows("absent").count(), 1, "a relay keeps its dead follower");
    await screenshot("relay");
  },

  async unknowns(loadingPid, primaryPid, passwordFile) {
    await page.goto(url);
    await page.locator('tbody [data-state="loading"]').waitFor();
    assert.equal(await page.locator("tbody td").nth(2).textContent(), "unknown");
    process.kill(Number(loadingPid), "SIGSTOP");
    await page.locator('tbody [data-state="silent"]').waitFor();
    process.kill(Number(loadingPid), "SIGCONT");

    writeFileSync(passwordFile, "another");
    process.kill(Number(primaryPid), "SIGHUP");
    await page.getByText("Reload the page to sign in").waitFor();
  },

  async realGroup(standbyUrl, primaryPid) {
    const conditions = () => page.locator("#group .state").allTextContents();
    await page.goto(standbyUrl);
    await page.getByText("standby, condition unknown").waitFor();
    assert.deepEqual((await conditions()).sort(), ["primary", "standby", "standby, condition unknown"]);

    await page.goto(url);
    await page.locator("#group .state").first().waitFor();
    process.kill(Number(primaryPid), "SIGSTOP");
    await page.getByText("The node has not answered").waitFor();
    assert.deepEqual(await conditions(), ["unknown", "unknown", "unknown"]);
    process.kill(Number(primaryPid), "SIGCONT");
  },

  async waitingPair(primaryPid) {
    await page.setViewportSize({ width: 1366, height: 650 });
    await page.goto(url);
    await page.locator('header [data-state="waiting"]').waitFor();
    await page.locator('tbody [data-state="offline"]').nth(2).waitFor();
    await page.getByText(/^silent for ([6-9]|\d\d)/).waitFor();
    assert.equal(await page.locator("header dd").first().textContent(), "primary");
    await page.getByText("primary, no majority").waitFor();
    await page.locator("#tree > ul > li:first-child i").nth(2).waitFor();
    assert.equal(await page.getByText("This is a standby").count(), 0);
    await screenshot("waiting");
    const table = await page.locator("#table").boundingBox();
    const section = await page.locator(".followers").boundingBox();
    assert.ok(table.y < 550 && section.height > 400, "the table begins in view, and has room");

    await page.locator("#notices").getByText("tidemark takeover").waitFor();
    process.kill(Number(primaryPid), "SIGSTOP");
    await page.getByText("The node has not answered").waitFor();
    assert.doesNotMatch(await page.locator("#notices").textContent(), /takeover/);
    process.kill(Number(primaryPid), "SIGCONT");
  },

  async silentFor(leastSeconds) {
    await page.goto(url);
    const words = await page.getByText("silent for").textContent();
    const [amount, unit] = words.split(" ").slice(-2);
    assert.ok(unit === "min" || (unit === "s" && Number(amount) >= Number(leastSeconds)), words);
  },

  async shipsThatAreGone() {
    await page.goto(url);
    const cell = async (name, column) => {
      const heads = await page.locator("th").allTextContents();
      return page
        .locator("tbody tr", { hasText: name })
        .locator("td")
        .nth(heads.indexOf(column))
        .textContent();
    };
    await page.locator('tbody [data-state="revoked"]').nth(1).waitFor();
    assert.deepEqual([await cell("stolen", "State"), await cell("sold", "State")], ["revoked", "revoked"]);
    const away = await Promise.all(["State", "Source", "Pace"].map((column) => cell("away", column)));
    assert.deepEqual(away, ["absent", "unknown", "unknown"]);
  },

  async absentFor(leastSeconds) {
    await page.goto(url);
    const lag = await page.locator('tr:has([data-state="absent"]) td').nth(2).textContent();
    assert.ok(lag.endsWith(" min") || (lag.endsWith(" s") && parseFloat(lag) >= Number(leastSeconds)), lag);
  },

  async largeFleet() {
    const status = await (await fetch(`${url}v1/status`)).json();
    const fleet = largeFleet(status);
    await page.route("**/v1/status", (route) => route.fulfill({ json: { ...status, fleet } }));
    await page.route("**/v1/lag", (route) => route.fulfill({ json: hourOfLag() }));
    await page.goto(url);
    await page.locator("tbody").waitFor();
    assert.equal(await page.locator("#tree i").count(), 1200);
    assert.equal(await paging(), "1–100 of 1,200");
    assert.deepEqual((await names()).slice(0, 2), [fleet[501].name, "ship-500"], "trouble comes first");
    assert.equal(await page.locator("#chart path").count(), 3);
    await screenshot("large");

    await page.getByLabel("Next page").click();
    assert.equal(await paging(), "101–200 of 1,200");
    await page.getByRole("button", { name: "transferring" }).click();
    assert.equal(
      await page.locator("tbody progress").count(),
      fleet.filter((row) => row.transfer.kind !== "none").length,
    );
    await page.getByLabel("Search").fill("SHIP-58");
    assert.deepEqual(await names(), ["ship-58", "ship-580"]);
    assert.match(await page.locator("tbody tr").first().textContent(), /40% delta, 1.5 GB of 3.7 GB/);
    await page.getByRole("button", { name: "ship-58", exact: true }).click();
    assert.equal(await page.locator("#chart path.one").count(), 1);
    await screenshot("search");

    fleet[58].transfer.permille = 990;
    await page.getByText("99% delta").waitFor();
    assert.equal(await page.evaluate(() => document.activeElement.textContent), "ship-58", "focus stays");

    await page.reload();
    await page.locator("#tree").getByRole("button", { name: "depot-leith-8" }).click();
    const fed = fleet.filter((row) => row.source === "depot-leith-8");
    assert.deepEqual(new Set(await names()), new Set(fed.map((row) => row.name)));
    const elsewhere = fleet.find((row) => row.name.startsWith("ship-") && !fed.includes(row)).name;
    await page.getByLabel("Search").fill(elsewhere.replace("-", " "));
    assert.deepEqual(await names(), [elsewhere]);
    await page.getByLabel("Search").fill("");

    await page.emulateMedia({ colorScheme: "dark" });
    await screenshot("dark");
    await page.setViewportSize({ width: 400, height: 900 });
    await page.waitForFunction(() => document.documentElement.scrollWidth <= innerWidth);
    await screenshot("narrow");
  },

  async otherOrigin(httpAddress, respAddress) {
    await page.goto(url);
    const outcomes = await page.evaluate(
      ([http, resp]) => {
        const body = JSON.stringify({ operations: [{ op: "del", key: "secret" }] });
        const attempts = [
          fetch(`http://${http}/v1/keys/secret`),
          fetch(`http://${http}/v1/status`),
          fetch(`http://${http}/v1/commit`, {
            method: "POST",
            body,
            headers: { "Content-Type": "application/json" },
          }),
          fetch(`http://${http}/v1/commit`, { method: "POST", body, mode: "no-cors" }),
          fetch(`http://${resp}/`, { method: "POST", body: "\r\nDEL secret\r\n", mode: "no-cors" }),
        ];
        return Promise.all(
          attempts.map((attempt) => attempt.then((response) => response.text()).catch(() => "")),
        );
      },
      [httpAddress, respAddress],
    );
    assert.deepEqual(outcomes, ["", "", "", "", ""]);
  },
};

try {
  await scenarios[scenario](...rest);
  assert.deepEqual(problems, []);
} finally {
  await browser.close();
}
