"""The path of cluster.toml names the file that the kernel would open."""

import sys

from local_cluster import REPOSITORY, run_minitx, run_program


def test_parent_of_a_symbolic_link_is_that_of_its_target(start_cluster):
    target, other = start_cluster(1, 1), start_cluster(1, 1)
    (target.directory / "bin").mkdir()
    (other.directory / "bin").symlink_to(target.directory / "bin")
    for offset, path in enumerate(["bin/../cluster.toml", "bin/./..", "bin//../"]):
        run_minitx("write", 0, offset, "x", "--cluster", f"{other.directory}/{path}")
    assert target.run("read", 0, 0, 3).stdout == "787878\n"
    assert other.run("read", 0, 0, 3).stdout == "000000\n"


def test_connect_from_a_removed_directory(start_cluster):
    directory = start_cluster(1, 1).directory / "removed"
    directory.mkdir()
    script = "import os, minitx; os.rmdir(os.getcwd()); minitx.connect('..', timeout=60)"
    run_program(sys.executable, "-c", script, directory=directory, PYTHONPATH=REPOSITORY / "python")
