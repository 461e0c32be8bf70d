"""The installs from a git URL, as docs/guide/clients.md gives them."""
import os
import re
import shutil
import sys
from pathlib import Path

import pytest

from harness import run
from test_bindings import check_local_reads

ROOT = Path(__file__).parents[2]


@pytest.fixture(scope="module")
def guide(tmp_path_factory):
    """The guide's text, with the URL and commit of a repository that holds today's sources."""
    repository = tmp_path_factory.mktemp("repository")
    for folder in ("clients", "cmake", "include", "src"):
        shutil.copytree(ROOT / folder, repository / folder, ignore=shutil.ignore_patterns("__pycache__"))
    shutil.copy(ROOT / "CMakeLists.txt", repository)
    git = ("git", "-C", repository, "-c", "user.name=test", "-c", "user.email=test@localhost")
    for step in ("init", "add .", "commit --message sources"):
        run(*git, *step.split())
    commit = run(*git, "rev-parse", "HEAD").stdout.strip()
    text = (ROOT / "docs/guide/clients.md").read_text()
    return text.replace("URL", repository.as_uri()).replace("COMMIT", commit)


def test_pip_installs_the_python_library_from_git_and_from_its_wheel(guide, start_lab, tmp_path):
    def install(source, target):
        run(sys.executable, "-m", "pip", "install", "--no-index", "--no-build-isolation", "--cache-dir",
            tmp_path / "cache", "--target", target, source, env={**os.environ, "CMAKE_BUILD_TYPE": "None"})
        assert (target / "tidecast/py.typed").exists() and (target / "tidecast/_core.pyi").exists()
        return target

    from_git = install(re.search(r'pip install "(git\+.*)"', guide)[1], tmp_path / "git")
    [wheel] = tmp_path.glob("cache/**/tidecast-*-cp310-abi3-linux_x86_64.whl")
    lab = start_lab(6)
    for library in (from_git, install(wheel, tmp_path / "wheel")):
        check_local_reads(lab, library)


def test_cmake_fetches_and_builds_the_cpp_library(guide, tmp_path):
    fetch = re.search(r"include\(FetchContent\)[^`]*", guide)[0]
    (tmp_path / "CMakeLists.txt").write_text(
        f"cmake_minimum_required(VERSION 3.25)\nproject(desk CXX)\n{fetch}"
        "add_executable(desk desk.cpp)\ntarget_link_libraries(desk PRIVATE tidecast::tidecast)\n")
    (tmp_path / "desk.cpp").write_text(
        '#include <tidecast/client.hpp>\nint main() { tidecast::Write().put_default_int("limit", 0); }\n')
    run("cmake", "-G", "Ninja", "-S", tmp_path, "-B", tmp_path / "build", "-DCMAKE_BUILD_TYPE=None")
    run("cmake", "--build", tmp_path / "build", "--target", "desk", "--parallel", 3)
    run(tmp_path / "build/desk")
