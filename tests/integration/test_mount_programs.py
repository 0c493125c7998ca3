"""Real programs that share their files across two mounts."""

import contextlib
import filecmp
import os
import shutil
import sqlite3
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from local_cluster import REPOSITORY, kill_process, run_program, wait_until
from mounts import assert_clean, mount_file_system, mount_twice, requires_fuse, start_script

pytestmark = requires_fuse
GIT = ["git", "-c", "user.name=test", "-c", "user.email=test@example.org"]
SOURCE_DIRECTORY = REPOSITORY / "src" / "filesystem" / "fs"


def test_programs_run_while_a_primary_is_killed(start_cluster, tmp_path):
    cluster = start_cluster(replica_count=3, node_size="128MiB")
    source, root = tmp_path / "source", tmp_path / "mount"
    shutil.copytree(SOURCE_DIRECTORY, source)
    (source / "main.c").write_text('#include <stdio.h>\nint main() { puts("compiled"); }\n')
    for arguments in [["init"], ["add", "."], ["commit", "-m", "Add the sources"]]:
        run_program(*GIT, *arguments, directory=source)
    run_program("tar", "cf", "source.tar", "source", directory=tmp_path)

    with mount_file_system(cluster, root), ThreadPoolExecutor() as executor:
        dbench = executor.submit(run_program, "dbench", "-t", "3", "2", directory=root)
        run_program("tar", "xf", tmp_path / "source.tar", directory=root)
        wait_until((root / "clients").exists, "the start of dbench")
        kill_process(cluster.get_primary(0)["pid"])
        run_program("git", "clone", "source", "clone", directory=root)
        run_program("cc", "main.c", "-o", "main", directory=root / "clone")
        assert run_program("./main", directory=root / "clone") == "compiled\n"
        run_program("git", "fsck", "--strict", directory=root / "clone")
        names = [path.name for path in source.iterdir() if path.is_file()]
        assert filecmp.cmpfiles(source, root / "clone", names, shallow=False)[0] == names
        assert "Throughput" in dbench.result()
    assert_clean(cluster)


def test_git_commits_in_one_work_tree_from_two_mounts(mount_points):
    left, right = (root / "tree" for root in mount_points)
    shutil.copytree(SOURCE_DIRECTORY, left)
    run_program(*GIT, "init", directory=right)
    for index, tree in enumerate([left, right] * 2):
        (tree / "version").write_text(str(index))
        run_program(*GIT, "add", ".", directory=tree)
        run_program(*GIT, "commit", "-m", index, directory=tree)
    run_program(*GIT, "gc", directory=left)
    run_program(*GIT, "clone", "tree", "clone", directory=right.parent)
    run_program(*GIT, "fsck", "--strict", directory=left.parent / "clone")
    assert run_program(*GIT, "status", "--porcelain", directory=left) == ""
    assert run_program(*GIT, "log", "--format=%s", directory=left).split() == ["3", "2", "1", "0"]
    assert (left.parent / "clone/version").read_text() == "3"


def test_make_rebuilds_what_another_mount_has_changed(mount_points):
    (mount_points[0] / "Makefile").write_text("main: main.o\n")
    for index in range(4):
        editor, builder = mount_points[index % 2], mount_points[1 - index % 2]
        (editor / "main.c").write_text(f"int main() {{ return {index}; }}\n")
        run_program("make", directory=builder)
        run_program("make", "--question", directory=editor)
        assert subprocess.run([editor / "main"]).returncode == index


@pytest.mark.parametrize("options", [[], ["--inplace", "--no-whole-file"]], ids=str)
def test_rsync_updates_a_tree_from_two_mounts(mount_points, tmp_path, options):
    source = shutil.copytree(SOURCE_DIRECTORY, tmp_path / "source")
    (source / "data").touch()
    os.link(source / "data", source / "link")
    for index, size in enumerate([3 << 20, 5000, 1 << 20]):
        (source / "data").write_bytes(os.urandom(size))
        writer, reader = mount_points[index % 2], mount_points[1 - index % 2]
        run_program("rsync", "-aH", *options, source, writer)
        run_program("diff", "--recursive", source, reader / "source")
        assert run_program("rsync", "-aH", "--itemize-changes", source, reader) == ""


def test_sqlite_commits_from_two_mounts_while_primaries_are_killed(start_cluster, tmp_path):
    script = """
        import select, sqlite3, sys
        database = sqlite3.connect(sys.argv[1], timeout=120, isolation_level=None)
        while not select.select([sys.stdin], [], [], 0.01)[0]:
            database.execute("insert into numbers select max(value) + 1 from numbers")
            print("committed")
    """
    cluster = start_cluster(node_count=1, replica_count=3)
    with mount_twice(cluster, tmp_path, "--sync") as roots, contextlib.ExitStack() as stack:
        database = stack.enter_context(contextlib.closing(sqlite3.connect(roots[0] / "database")))
        database.executescript("create table numbers (value); insert into numbers values (0)")
        writers = [stack.enter_context(start_script(script, root / "database")) for root in roots]
        commit_count = 0
        for _ in range(2):
            kill_process(cluster.get_primary(0)["pid"])
            cluster.start()
            for writer in writers * 5:
                assert writer.stdout.readline() == "committed\n"
                commit_count += 1
        for writer in writers:
            writer.stdin.close()
            commit_count += len(writer.stdout.readlines())
            assert writer.wait(timeout=120) == 0
        rows = database.execute("select value from numbers order by value").fetchall()
        assert rows == [(value,) for value in range(commit_count + 1)]


def test_sqlite_has_a_write_ahead_log_only_with_exclusive_locking(file_paths):
    def execute_script(path, script):
        with contextlib.closing(sqlite3.connect(path)) as database:
            return database.executescript(script).execute("select * from numbers").fetchall()

    insertion = """
        pragma journal_mode = wal;
        create table if not exists numbers (value);
        insert into numbers select count(*) from numbers;
    """
    with pytest.raises(sqlite3.OperationalError, match="disk I/O error"):
        execute_script(file_paths[0], insertion)
    for path, expected in zip(file_paths, [[(0,)], [(0,), (1,)]]):
        assert execute_script(path, "pragma locking_mode = exclusive;" + insertion) == expected
