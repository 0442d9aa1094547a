// The page's filters and its words, on answers that are made up.
import assert from "node:assert/strict";
import { largeFleet } from "./large_fleet.mjs";

async function madeUpStatus(page, url) {
  const status = await (await fetch(`${url}v1/status`)).json();
  status.fleet = largeFleet(status).slice(0, 3);
  ["depot-1", "depot-10", "hourly"].forEach((name, index) => (status.fleet[index].name = name));
  await page.route("**/v1/status", (route) => route.fulfill({ json: status }));
  return status;
}

export async function checkChoices(page, url) {
  const { fleet } = await madeUpStatus(page, url);
  const names = () => page.locator("tbody td:first-child").allTextContents();
  Object.assign(fleet[2], { pace_ms: 3600e3, lag_ms: 3000e3 });
  fleet[1].lag_ms = 900;
  await page.goto(url);
  assert.match(await page.locator('[data-branch="root"]').textContent(), /worst 900 ms$/);
  await page.getByRole("button", { name: "Lag" }).click();
  assert.deepEqual(await names(), ["depot-10", "depot-1", "hourly"]);

  await page.locator('#tree i[title^="depot-1:"]').click();
  assert.deepEqual(await names(), ["depot-1"]);
  await page.getByLabel("Search").fill("depot-");
  assert.equal((await names()).length, 2);
  await page.getByLabel("Search").fill("");

  const away = page.getByRole("button", { name: "Not connected" });
  fleet[0].state = "absent";
  await away.click();
  assert.deepEqual(await names(), ["depot-1"]);
  fleet[0].state = "in_step";
  await away.waitFor({ state: "detached" });
  fleet[1].state = "absent";
  assert.equal(await away.getAttribute("aria-pressed"), "false");
  assert.equal((await names()).length, 3);
}

export async function checkWords(page, url) {
  const status = await madeUpStatus(page, url);
  const chartSays = (words) => page.locator("#chart").getByText(words).waitFor();
  await page.goto(url);
  await chartSays("The first lags will show");
  status.fleet = [];
  await chartSays(/no connected follower since [\d:]+, when its record begins/);
  status.role = "standby";
  await chartSays("A standby feeds no follower");

  const failures = {
    "it cannot be reached": (route) => route.abort(),
    "buffers are full": (route) => route.fulfill({ status: 507, json: { message: "buffers are full" } }),
    "refused with status 502": (route) => route.fulfill({ status: 502, body: "<h1>Bad Gateway</h1>" }),
    "came from something else": (route) => route.fulfill({ body: "<h1>Sign in to the network</h1>" }),
  };
  for (const [words, failure] of Object.entries(failures)) {
    await page.route("**/v1/status", failure);
    assert.doesNotMatch(await page.locator("#notices").getByText(words).textContent(), /Error|[{<]/);
  }

  await page.goto(`${url}fleet`);
  assert.match(await page.locator("body").textContent(), /^Tidemark cannot show this page: no such path/);
}
