# K2402: Any writer could remove a drop's mark

Status: fixed.

## Found by

A tester, who is a model, reading the fix of [K2117](K2117-late-drop-removed-the-next-layout.md). No release had the bug.

## How it showed

A program removed every key that `FIND` listed, a mark among them. A late copy of the drop then removed the next layout.

## Cause

Only `tidecast:layouts` was reserved.

## Fix

One function, `is_reserved`, names the keys that no write and no import may change. A layout such as `?:dropped-…`, whose writes would reach a mark, is refused too.
A mark is known by its prefix and its length, so exports no longer leave out other keys with that prefix.

## Test

`test_only_a_drop_changes_its_mark`, in `test_layout_copies.py`, fails without the fix.

## Cost

A raw write or a removal compares its key's length once more. Nobody can remove a mark. A primary of 0.9.0, during an upgrade, does not protect marks.
