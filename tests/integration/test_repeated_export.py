"""`minitx salvage export` after the cluster has served again."""


def test_repeated_export_refuses_a_source_that_has_served_since_its_summary(single_node):
    cluster = single_node
    cluster.run("write", 0, 0, "old")
    cluster.stop()
    summary_path, plan_path = cluster.directory / "summary", cluster.directory / "plan"
    cluster.run("salvage", "summarize", "--output", summary_path)
    cluster.run("salvage", "plan", summary_path, "--output", plan_path)
    export_step = ("salvage", "export", "--plan", plan_path, "--output",
                   cluster.directory / "salvaged")
    cluster.run(*export_step)

    cluster.start()
    cluster.run("write", 0, 0, "new")
    cluster.stop()
    result = cluster.run(*export_step, check=False)
    assert result.returncode == 1 and "has changed since its summary" in result.stderr
