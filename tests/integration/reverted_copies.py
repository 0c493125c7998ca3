"""A crash after which one replica of node 0 is empty, one is reverted, and the third lags."""

import shutil

from local_cluster import wait_until


def replace_directory(directory, source=None):
    shutil.rmtree(directory)
    if source:
        shutil.copytree(source, directory)


def wait_until_synced(cluster):
    def is_synced():
        replicas = cluster.get_replicas(0)
        return len({each[key] for each in replicas for key in ("last_lsn", "persisted_lsn")}) == 1

    wait_until(is_synced, "the syncs of node 0")


def expect_wait_beside_a_reverted_copy(cluster):
    directories = [replica["data_directory"] for replica in cluster.get_replicas(0)]
    old_copy, current_copy = cluster.directory / "old", cluster.directory / "current"
    cluster.run("write", 0, 0, "1", "--timeout", "60s")
    cluster.stop("--node", 0, "--replica", 1)
    shutil.copytree(directories[1], old_copy)
    cluster.start()
    cluster.wait_until_healthy()
    cluster.run("write", 0, 0, "2", "--timeout", "60s")
    wait_until_synced(cluster)
    # A stopping manager stores the watermarks. No manager learns of the last update.
    for index in range(len(cluster.get_status()["managers"])):
        cluster.stop("--manager", index)
    cluster.stop("--kill", "--node", 0, "--replica", 2)
    cluster.run("write", 0, 0, "3", "--timeout", "60s")
    cluster.stop("--kill")
    shutil.copytree(directories[1], current_copy)
    replace_directory(directories[0])
    replace_directory(directories[1], old_copy)

    cluster.run("up", "--timeout", "100ms", check=False)

    def find_final_status():
        status = cluster.get_status()
        node = status["nodes"][0]
        is_complete = all(replica["role"] != "down" for replica in node["replicas"])
        return is_complete and (node["available"] or node["wait_kind"] == "old_copies") and status

    status = wait_until(find_final_status, "the result of the restart")
    assert not status["nodes"][0]["available"] and not status["nodes"][0]["resume_addresses"]
    problem = next(problem for problem in status["problems"] if problem["subject"] == "node 0")
    assert "watermark_lsn" in problem["cause"] and "minitx salvage" in problem["next_step"]
    assert cluster.run("read", 0, 0, 1, "--timeout", "300ms", check=False).returncode == 1

    cluster.stop("--kill", "--node", 0, "--replica", 1)
    replace_directory(directories[1], current_copy)
    cluster.start()
    assert cluster.run("read", 0, 0, 1, "--raw", "--timeout", "60s").stdout == "3"
