"""What the tests share: a cluster, its clients and its guests."""
