"""Finds the relative links in Markdown files that lead nowhere."""
import re
from functools import cache
from itertools import pairwise
from urllib.parse import unquote, urlsplit

from markdown_it import MarkdownIt


@cache
def tokens(page):
    return MarkdownIt().enable("table").parse(page.read_text())


def anchors(page):
    """The names that GitHub gives the page's headings."""
    names = []
    for opening, heading in pairwise(tokens(page)):
        if opening.type == "heading_open":
            text = "".join(part.content for part in heading.children)
            names.append(re.sub(r"[^\w -]", "", text.lower()).replace(" ", "-"))
    return {f"{name}-{n}" if n else name for name in names for n in range(names.count(name))}


def links(page):
    for block in tokens(page):
        for part in block.children or []:
            if target := part.attrGet("href") or part.attrGet("src"):
                yield target


def leads_somewhere(link, page, root):
    address = urlsplit(link)
    if address.scheme:
        return True
    target = (page.parent / unquote(address.path)).resolve() if address.path else page
    if not target.is_relative_to(root) or not target.exists():
        return False
    return not address.fragment or (target.suffix == ".md" and unquote(address.fragment) in anchors(target))


def broken_links(root, pages):
    """A line for each link that leaves `root`, or names a file or a heading that does not exist."""
    return [f"{page.relative_to(root)}: {link}" for page in pages for link in links(page)
            if not leads_somewhere(link, page.resolve(), root.resolve())]
