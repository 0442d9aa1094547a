// What the fleet page must show of a group, for browser.mjs.
import assert from "node:assert/strict";

export async function checkGroup(page, url) {
  const status = await (await fetch(`${url}v1/status`)).json();
  const member = (name, role, more) => ({ name, role, address: `${name}:7379`, seat: "confirmed", ...more });
  const heard = { reachable: true, version: 1_234_567, last_contact_ms: 3 };
  const members = [
    member("hq1", "primary", { ...heard, self: true }),
    member("<img src=x onerror=alert(1)>", "standby", heard),
    member("hq3", "standby", { ...heard, reachable: false, last_contact_ms: 120_000 }),
    member("hq4", "standby", { ...heard, seat: "pending" }),
    member("hq5", "standby", { seat: "away" }),
  ];
  const group = { name: "north", has_majority: true, waits_for: [], alone: false, etcd_trouble: "" };
  await page.goto(url);
  await page.locator("#node h1").waitFor();
  assert.ok(await page.locator("#group").isHidden());

  await page.route("**/v1/status", (route) =>
    route.fulfill({ json: { ...status, term: 7, group, members } }),
  );
  await page.getByText("Group north term 7").waitFor();
  const conditions = await page.locator("#group .state").allTextContents();
  assert.deepEqual(conditions, ["primary", "standby", "silent for 2 min", "joining", "away"]);
  assert.equal(await page.locator("#group img").count(), 0);

  Object.assign(group, { has_majority: false, etcd_trouble: "no answer in time" });
  await page.getByText("primary, no majority").waitFor();
  await page.getByText("No takeover is possible").waitFor();
  assert.equal(await page.locator('#group [data-state="in_step"]').count(), 0);

  group.waits_for = ["hq4"];
  await page.getByText("Commits wait for hq4.").waitFor();
  await page.getByText("waited for").waitFor();
  Object.assign(group, { has_majority: true, waits_for: [], alone: true });
  await page.getByText("The primary commits alone").waitFor();
}
