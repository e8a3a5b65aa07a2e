"""Starts clusters with many partitions on a few cores."""


def create_dense_cluster(cluster_class, installation, directory, node_count, partition_count, store_heap="1g"):
    """Starts node_count nodes with in-process workers and without the optimizing compiler, so that they fit on a few cores."""
    cluster = cluster_class(
        installation, directory, node_count, store_heap + " -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"
    )
    cluster.node_options = ["--in-process-worker"]
    return cluster.create_cluster(partition_count)
