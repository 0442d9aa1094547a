// What the page says of followers that are behind or lost, for browser.mjs.
import assert from "node:assert/strict";
import { largeFleet } from "./large_fleet.mjs";

export function delayScenarios(page, url, screenshot) {
  const row = (name) => page.locator("tbody tr", { has: page.getByRole("button", { name, exact: true }) });
  const names = () => page.locator("tbody td:first-child").allTextContents();
  const forecast = /its link is the limit\d+% · \d+ kB\/s · about [\d.]+ (s|min) left/;

  return {
    async lostShip(pid) {
      await page.goto(url);
      const relay = page.locator("#tree").getByRole("button", { name: "depot" });
      await relay.filter({ hasText: "depot2" }).click();
      process.kill(Number(pid), "SIGKILL");
      await relay.getByText("1 + 1 away").waitFor();
      assert.equal(await relay.getAttribute("aria-pressed"), "true");
      assert.deepEqual(await names(), ["dead", "stolen"]);
      assert.equal(await row("dead").locator(".state").textContent(), "absent");
    },

    async revokedShip() {
      await page.goto(url);
      await row("stolen").getByText("revoked").waitFor();
      assert.equal(await row("dead").locator(".state").textContent(), "absent");
    },

    async whyBehind(shipUrl) {
      await page.goto(url);
      await row("aurora").getByText(forecast).waitFor();
      await page.locator("#tree").getByRole("button", { name: "Not connected" }).waitFor();
      await screenshot("behind");
      await page.getByRole("button", { name: "budget spent" }).click();
      assert.deepEqual(await names(), ["spent"]);
      assert.match(await row("spent").textContent(), /its monthly budget is spent.*\d kB of 30 kB/);

      await page.goto(shipUrl);
      await page.locator("header").getByText(forecast).waitFor();
    },

    async hidesNothing() {
      const status = await (await fetch(`${url}v1/status`)).json();
      const fleet = largeFleet(status).slice(0, 3);
      const reason = "its link cannot keep up";
      Object.assign(fleet[0], {
        name: "<b>north-atlantic-container-line-reefer-vessel-aurora</b>",
        state: "catching_up",
        lag_ms: 336_000,
        delay: { ...fleet[0].delay, cause: "link", reason, forecast: "never", bytes_per_second: 16_000 },
      });
      await page.route("**/v1/status", (route) => route.fulfill({ json: { ...status, fleet } }));
      await page.goto(url);
      await page.getByRole("button", { name: "in step" }).click();
      await page.getByLabel("Search").fill("aurora");
      await page.getByText("Hidden by the filter “in step”: 1").waitFor();
      await page.getByRole("button", { name: "Show them" }).click();
      assert.deepEqual(await names(), [fleet[0].name]);
      await page.getByText(`${reason}16 kB/s`).waitFor();
      await page.getByLabel("Search").fill("");

      const cutOff = (cells) =>
        cells
          .filter(
            (cell) =>
              cell.getBoundingClientRect().right > cell.closest("#table").getBoundingClientRect().right,
          )
          .map((cell) => cell.textContent);
      for (const width of [430, 390, 360, 320]) {
        await page.setViewportSize({ width, height: 1200 });
        assert.deepEqual(await page.locator("td").evaluateAll(cutOff), []);
      }
      assert.ok(await page.getByRole("cell", { name: "5.6 min" }).isVisible());
      await screenshot("phone");
    },
  };
}
