# K2129: an import stored keys and text that a spreadsheet had changed

Status: fixed.

## Found by

A model that staged the suspected losses of 0.9.0.

## How it showed

An import took keys like `2027/03/01`, the text `1.23457E+11` in place of an id, and a rounded number of 16 digits beside an exact one.

## Cause

Only keys were checked, and not for dates with the year first. One exact number anywhere in the file vouched for all the others.

## Fix

Text is checked too, for the forms that people do not write. Keys are checked for two more forms of date. Rounding is judged for each column, and a column is refused if no fewer of its long numbers look rounded than exact. An export marks text as it marks keys, so that a spreadsheet leaves it alone.

## Test

`Rows.SoIsSuchTextThoughDatesAndDecimalsAreUsualThere`, and new cases in `Rows.KeysThatASpreadsheetHasDamagedAreRefusedUnlessMarked` and `NamedRows.ErrorsNameTheLineAndTheCause`.

## Cost

A sound column of 16-digit numbers is refused by chance: about 9% of the time with one number, 17% with two, 2% with three and under 0.1% with twelve. `--no-spreadsheet` turns these checks off.

## Tries and wrong guesses

A few rounded numbers among many exact ones cannot be found, since one sound number in ten ends in 0, and the two files are the same bytes. Refusing every such number would refuse every file of times in microseconds. Whole dates in text are ordinary data too. The guide now lists what is checked.
