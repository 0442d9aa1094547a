// @ts-check
// Lag over time. The scale is logarithmic, since lags run from milliseconds to days.
import { element } from "./dom.mjs";
import { duration } from "./format.mjs";

/** @typedef {{name: string, kind: string, points: [time: number, lag: number | null][]}} Series */

const HEIGHT = 170;
const MARGIN = { left: 52, right: 30, top: 8, bottom: 22 };
const LEVELS = [10, 100, 1e3, 10e3, 60e3, 600e3, 3600e3, 86400e3, 30 * 86400e3, 3650 * 86400e3];

/** @type {(lines: Series[], width: number, ifEmpty: string) => Element[]} */
export function chartView(lines, width, ifEmpty) {
  const points = lines.flatMap((line) => line.points);
  if (points.every(([, lag]) => lag === null)) return [element("p", { class: "empty" }, ifEmpty)];
  const end = Math.max(...points.map(([time]) => time));
  const start = Math.min(end - 60e3, ...points.map(([time]) => time));
  const highest = Math.max(1e3, ...points.map(([, lag]) => lag ?? 0));
  const top = LEVELS.find((level) => level >= highest) ?? highest;

  /** @type {(time: number) => number} */
  const x = (time) => MARGIN.left + ((time - start) / (end - start)) * (width - MARGIN.left - MARGIN.right);
  /** @type {(lag: number) => number} */
  const y = (lag) => {
    const part = Math.log(Math.max(lag, LEVELS[0]) / LEVELS[0]) / Math.log(top / LEVELS[0]);
    return MARGIN.top + (1 - part) * (HEIGHT - MARGIN.top - MARGIN.bottom);
  };

  const grid = LEVELS.filter((level) => level <= top).flatMap((level) => [
    element("line", { x1: x(start), x2: x(end), y1: y(level), y2: y(level) }),
    element("text", { x: MARGIN.left - 6, y: y(level) + 4, "text-anchor": "end" }, duration(level)),
  ]);
  const steps = Math.max(1, Math.floor(width / 220));
  const times = Array.from({ length: steps + 1 }, (_, step) => {
    const time = start + ((end - start) * step) / steps;
    return element(
      "text",
      { x: x(time), y: HEIGHT - 4, "text-anchor": "middle" },
      new Date(time).toLocaleTimeString("en-GB"),
    );
  });
  const paths = lines.map(({ kind, points }) => {
    const moves = points.map(([time, lag], index) => {
      if (lag === null) return "";
      const joined = index > 0 && points[index - 1][1] !== null;
      // The stroke of no length shows a lone sample as a dot.
      return `${joined ? "L" : "M"}${x(time).toFixed(1)} ${y(lag).toFixed(1)}h0`;
    });
    return element("path", { class: kind, d: moves.join("") });
  });
  const legend = lines.map(({ name, kind, points }) => {
    const lag = points.at(-1)?.[1] ?? null;
    return element(
      "span",
      { class: kind },
      element("bdi", {}, name),
      " ",
      element("b", {}, lag === null ? "–" : duration(lag)),
    );
  });
  return [
    element("div", { class: "legend" }, legend),
    element("svg", { width, height: HEIGHT, role: "img", "aria-label": "Lag over time" }, grid, times, paths),
  ];
}
