# K2194: `layout check` passed a file that could not be adopted

Status: fixed.

## Found by

A model that tested 0.9.0.

## How it showed

The file had the two lines of a layout that gained a field, and a stored record had both fields. The check found nothing, and the adoption refused that record.

## Cause

The tools judged declarations by a copy of the node's rules. The check audited the longest layout, where the node adopts by the first. The copy also took an added field with no size, and a declaration shorter than the first.

## Fix

The node and the tools call `judge_declaration`. The check starts from the stored layouts, and audits each pattern by the layout that its first line gives. `layout declare` judges all its lines against the cluster before it sends one.

## Test

`test_the_check_and_the_adoption_agree` in `test_layout_tools.py`. The fixtures of `named_rows_test.cpp` had layouts that no node takes, and now give their added fields a size.

## Cost

The check now fails for a layout that contradicts one in the backup.
