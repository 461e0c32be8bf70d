#!/usr/bin/python3
"""Counts the instructions that each stage runs for a `trading` write or check, and holds them to budgets.

Callgrind counts them in path_benchmark. It shows every program the same processor, so the counts depend on
the code, the compiler and the libraries, but not on the machine or its load.
"""
import argparse
import math
import re
import subprocess
import sys
import tomllib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BUDGETS = Path(__file__).resolve().with_suffix(".toml")
BATCHES = (1, 24)
KEYS, WRITES = 20_000, 24_000
ALLOWANCE = 1.05
# A call of a stage, and on the second line after it the instructions that the call ran.
STAGE_CALL = re.compile(r"^cfn=[^<\n]*Path::stage_(\w+)\([^{\n]*\ncalls=.*\n\S+ (\d+)", re.MULTILINE)


def count(build: Path, batch: int, *kind: str) -> dict[str, int]:
    profile = build / "-".join(["instructions", *kind, f"{batch}.out"])
    run = subprocess.run(["valgrind", "--quiet", "--tool=callgrind", f"--callgrind-out-file={profile}",
                          "--compress-strings=no", build / "path_benchmark",
                          "trading", str(batch), str(KEYS), str(WRITES), *kind],
                         stdout=subprocess.PIPE, text=True, check=True)
    assert f" {WRITES} writes" in run.stdout, run.stdout
    totals: Counter[str] = Counter()
    for stage, instructions in STAGE_CALL.findall(profile.read_text()):
        totals[stage] += int(instructions)
    return {stage: round(total / WRITES) for stage, total in totals.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=BUDGETS.parents[1] / "build")
    parser.add_argument("--update", action="store_true", help="set the budgets 5%% above the present counts")
    options = parser.parse_args()
    with ThreadPoolExecutor() as pool:
        binary = pool.map(lambda batch: count(options.build.resolve(), batch), BATCHES)
        plain = pool.map(lambda batch: count(options.build.resolve(), batch, "resp"), BATCHES)
        counts = [each | {"parse_resp_and_draft": other["parse_and_draft"]}
                  for each, other in zip(binary, plain, strict=True)]

    text = BUDGETS.read_text()
    if any(each.keys() != tomllib.loads(text).keys() for each in counts):
        sys.exit(f"{BUDGETS} must list exactly the stages that path_benchmark ran: {', '.join(counts[0])}")
    if options.update:
        for stage in counts[0]:
            budgets = [math.ceil(each[stage] * ALLOWANCE) for each in counts]
            text = re.sub(f"(?m)^{stage} = .*", f"{stage} = {budgets}", text)
        BUDGETS.write_text(text)

    over = []
    print(f"{'instructions (budget)':22}", *(f"{f'batch of {batch}':>16}" for batch in BATCHES))
    for stage, budgets in tomllib.loads(text).items():
        print(f"{stage:22}", *(f"{f'{each[stage]} ({most})':>16}" for each, most in zip(counts, budgets)))
        over += [f"{stage} runs {each[stage]} instructions in a batch of {batch}, and its budget is {most}."
                 for batch, each, most in zip(BATCHES, counts, budgets, strict=True) if each[stage] > most]
    if over:
        sys.exit("\n".join([
            "", *over, "To find the functions that grew, run this here and on the last commit that passed:",
            f"    callgrind_annotate --auto=no --inclusive=yes {options.build}/instructions-BATCH.out",
            "Win the instructions back. If a guarantee needs them, time the change on a cluster, record its",
            "cost in journal/, and run benchmarks/instructions.py --update in the same commit."]))


if __name__ == "__main__":
    main()
