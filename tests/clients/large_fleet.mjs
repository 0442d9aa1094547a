// A made-up fleet of 1,200 followers, in the shapes of /v1/status and /v1/lag.

const PORTS = ["leith", "tromso", "lagos", "busan", "santos", "durban", "kochi", "callao"];
const IDLE = { kind: "none", target: 0, bytes_done: 0, bytes_total: 0, permille: 0 };
const NO_DELAY = {
  cause: "none",
  reason: "",
  bytes_per_second: 0,
  forecast: "unknown",
  time_left_ms: null,
  permille: 0,
  monthly_budget: 0,
};

export function largeFleet(primary) {
  const rows = [];
  for (let n = 0; n < 1200; n++) {
    const relays = n < 40;
    const parent = n < 8 ? undefined : rows[relays ? n % 8 : n % 40];
    const row = {
      id: String(n),
      name: relays ? `depot-${PORTS[n % 8]}-${n}` : `ship-${n}`,
      token: "join",
      source: parent?.name ?? primary.name,
      source_id: parent?.id ?? "primary",
      relay: relays ? `depot${n}.test:7380` : "",
      state: "in_step",
      depth: (parent?.depth ?? 0) + 1,
      version: 2_000_000_000 - n,
      lag_ms: 40 + ((n * 37) % 200),
      last_contact_ms: (n * 53) % 900,
      bytes_received: n * 7_654_321,
      pace_ms: 0,
      month_bytes: n * 3_654_321,
      free_disk_bytes: (20 + (n % 70)) * 1e9,
      software_version: primary.software_version,
      slice: relays ? null : `voyage-${n % 200}`,
      transfer: IDLE,
      delay: NO_DELAY,
    };
    if (!relays && n % 11 === 0)
      Object.assign(row, { state: "absent", lag_ms: n * 40e3, last_contact_ms: n * 40e3 });
    if (!relays && n % 29 === 0) {
      const permille = (n * 7) % 1000;
      const transfer = { kind: "delta", permille, bytes_done: permille * 3.7e6, bytes_total: 3.7e9 };
      Object.assign(row, { state: "catching_up", lag_ms: n * 20e3, transfer });
    }
    rows.push(row);
  }
  rows[500].state = "no_space";
  rows[501].state = "diverged";
  rows[501].name = `<script>alert(1)</script>\u202e${"long ".repeat(40)}`;
  // Two relays that each still name the other as their source.
  Object.assign(rows[1198], { relay: "a.test:1", source_id: "1199", state: "in_step" });
  Object.assign(rows[1199], { relay: "b.test:1", source_id: "1198", state: "in_step" });
  return rows;
}

export function hourOfLag() {
  return Array.from({ length: 720 }, (_, n) => ({
    time_ms: 1.8e12 + n * 5000,
    followers: 1100,
    median_ms: 90 + ((n * 13) % 20),
    p99_ms: n > 300 && n < 420 ? 2e7 : 240 + ((n * 29) % 90),
    worst_ms: n > 290 ? 2.3e7 : 500 + ((n * 31) % 400),
  }));
}
