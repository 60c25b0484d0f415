"""etcd's members and their supervisor, and an etcd that the operator runs."""
