# K2106: After a second Python interpreter imported the library, `write_all` dropped writes

Status: fixed.

## Found by

A model that tried public bug reports of other systems on 0.9.0.

## How it showed

With two applications under mod_wsgi, the first one's `write_all` ended after 8,192 of 20,000 writes with no error. Applied writes were not `Status.APPLIED`, and `except NotApplied` caught nothing. Removing the package from `sys.modules` and importing it again did the same. On a free-threaded Python the import crashed.

## Cause

The compiled module keeps the package's classes, its own types and three caches once in a process. CPython copies a module that is made in one step into each later interpreter, and the package there handed its own classes over in place of the first one's.

## Fix

The module is now made in two steps, so it is never copied, and a second execution raises `ImportError`. So does handing it other classes. The package refuses a free-threaded build, and a Python before 3.10, before it loads the module.

## Test

`test_clients_imports.py` fails without the fix. It only pretends to be the two refused Pythons, and no real free-threaded build or mod_wsgi was run.

## Cost

None on a call. A second application in one process now fails at its import, as it does with NumPy, and so does an embedding program that starts Python again.

## Other ways

Keeping all that state in the module would let every interpreter import it. Every conversion would then need the module, also under a signal handler that calls another copy. That is a feature, and was not built.
