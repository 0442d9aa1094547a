"""Draws the README's plot from the comparison in docs/performance.md. Run it when that table changes."""

import re
from html import escape
from pathlib import Path
from typing import Iterator

DOCS = Path(__file__).resolve().parent.parent / "docs"
NAMES_WIDTH = 220
PANEL_WIDTH = 290
LONGEST_BAR = 220
ROW_HEIGHT = 32
BAR_HEIGHT = 20


def first_table(page: str) -> list[list[str]]:
    heading, _, *rows = page[page.index("\n|") + 1 :].split("\n\n")[0].splitlines()
    return [[cell.strip() for cell in line.strip("|").split("|")] for line in [heading, *rows]]


def middle(row: int) -> int:
    return 26 + row * ROW_HEIGHT


def text(x: float, row: int, words: str, anchor: str = "start") -> str:
    weight = "bold" if row <= 1 else "normal"
    place = f'x="{x:.0f}" y="{middle(row) + 5}" text-anchor="{anchor}"'
    return f'<text {place} font-weight="{weight}">{escape(words)}</text>'


def panel(left: int, title: str, cells: list[str]) -> Iterator[str]:
    medians = [re.sub(r" \(.*", "", cell) for cell in cells]
    values = [float(median.replace(",", "")) for median in medians]
    yield text(left, 0, title)
    for row, (median, value) in enumerate(zip(medians, values), start=1):
        width = LONGEST_BAR * value / max(values)
        colour = "#0969da" if row == 1 else "#afb8c1"
        top = middle(row) - BAR_HEIGHT // 2
        yield f'<rect x="{left}" y="{top}" width="{width:.1f}" height="{BAR_HEIGHT}" fill="{colour}"/>'
        yield text(left + width + 8, row, median)


def plot(table: list[list[str]]) -> Iterator[str]:
    names, *columns = zip(*table)
    size = f'width="{NAMES_WIDTH + PANEL_WIDTH * len(columns)}" height="{middle(len(table))}"'
    yield f'<svg xmlns="http://www.w3.org/2000/svg" {size} font-family="sans-serif" font-size="14">'
    # A ground of its own keeps the text legible on a dark page.
    yield '<rect width="100%" height="100%" rx="6" fill="white"/>'
    for row, name in enumerate(names[1:], start=1):
        yield text(NAMES_WIDTH - 12, row, name, anchor="end")
    for index, (title, *cells) in enumerate(columns):
        yield from panel(NAMES_WIDTH + index * PANEL_WIDTH, title, cells)
    yield "</svg>\n"


if __name__ == "__main__":
    figures = first_table((DOCS / "performance.md").read_text().split("## Beside other systems")[1])
    (DOCS / "images/back-in-step.svg").write_text("\n".join(plot(figures)))
