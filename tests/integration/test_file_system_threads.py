"""FileSystem::wait from several threads."""

from local_cluster import BUILD_DIRECTORY, REPOSITORY, run_program


def test_threads_share_a_client_without_a_background_thread(start_cluster, tmp_path):
    cluster = start_cluster(node_count=1, replica_count=1)
    source_file = REPOSITORY / "tests/integration/installed_client/polling_threads.cc"
    program, library_directory = tmp_path / "program", BUILD_DIRECTORY / "lib"
    run_program(
        "g++", "-std=c++20", source_file, "-o", program, f"-I{REPOSITORY / 'include'}",
        f"-L{library_directory}", "-lminitx", timeout=600,
    )
    assert run_program(program, cluster.cluster_file, LD_LIBRARY_PATH=library_directory) == "2000\n"
