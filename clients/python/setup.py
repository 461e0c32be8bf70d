"""Builds the compiled module with CMake, from the checkout around this folder."""
import os
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext


class BuildWithCMake(build_ext):
    def build_extension(self, extension: Extension) -> None:
        folder, jobs = self.build_temp, len(os.sched_getaffinity(0))
        subprocess.check_call(["cmake", "-S", ".", "-B", folder, f"-DPython3_EXECUTABLE={sys.executable}"])
        subprocess.check_call(["cmake", "--build", folder, f"-j{jobs}"])
        module = Path(self.build_lib, "tidecast", "_core.abi3.so")
        module.parent.mkdir(parents=True, exist_ok=True)
        module.write_bytes(Path(folder, "tidecast", module.name).read_bytes())


setup(ext_modules=[Extension("tidecast._core", [], py_limited_api=True)],
      cmdclass={"build_ext": BuildWithCMake}, options={"bdist_wheel": {"py_limited_api": "cp310"}})
