"""The load on the servers that are not programs of this folder.

Each generator yields the requests that load its data, then SETTLED once the server has run long enough to forget
the loading, then requests without end. Popularity follows Zipf's law, and drifts: a key starts as the hottest and cools with age.
"""
import itertools
import json
import random

SETTLED = object()
WORDS = [word for word in open("/usr/share/dict/words").read().split() if word.isascii() and word.isalpha()]


def skewed(count, shift=0):
    return (shift - int(count ** random.random())) * 7919 % count


def text(words):
    return " ".join(WORDS[skewed(len(WORDS))] for _ in range(words))


def serve(request, settle):
    for number in itertools.count():
        if number == settle:
            yield SETTLED
        yield request(number, random.randrange(100))


def redis():
    """Profiles as hashes, timelines as lists, and one ranking as a sorted set."""
    users = 60_000

    def request(number, kind):
        user = skewed(users, number // 100)
        if kind < 55:
            return f"HGETALL profile:{user}\r\n"
        if kind < 80:
            return f"LRANGE timeline:{user} 0 4\r\n"
        if kind < 92:
            return f'LPUSH timeline:{user} "{text(14)}"\r\nLTRIM timeline:{user} 0 7\r\n'
        return f"ZINCRBY ranking 1 {user}\r\n"

    for user in range(users):
        yield f'HSET profile:{user} name "{text(2)}" about "{text(random.randint(5, 50))}" token {random.randbytes(16).hex()}\r\n'
        yield f"RPUSH timeline:{user} " + " ".join(f'"{text(14)}"' for _ in range(random.randint(3, 8))) + "\r\n"
        yield f"ZADD ranking {random.randrange(1000)} {user}\r\n"
    yield from serve(request, 200_000)


def memcached():
    """Fragments of pages, of log-normal sizes: 92% gets and 8% sets."""
    keys = 130_000

    def store(key):
        value = json.dumps({"etag": random.randbytes(12).hex(), "html": text(min(int(random.lognormvariate(4, 0.8)), 900))})
        return f"set fragment:{key} 0 0 {len(value)}\r\n{value}\r\n"

    def request(number, kind):
        key = skewed(keys, number // 200)
        return store(key) if kind < 8 else f"get fragment:{key}\r\n"

    yield from map(store, range(keys))
    yield from serve(request, 300_000)


def insert(table, rows, make):
    for first in range(0, rows, 100):
        yield f"insert into {table} values " + ",".join(map(make, range(first, first + 100))) + ";\n"


def sqlite():
    """A mailbox with a full-text index: reads by id, lists by owner, searches and changes of flags."""
    mails, owners = 130_000, 10_000

    def request(number, kind):
        if kind < 60:
            return f"select * from mail where id = {skewed(mails, number // 100)};\n"
        if kind < 80:
            return f"select subject from mail where owner = {skewed(owners, number // 1000)} order by id desc limit 5;\n"
        if kind < 88:
            return f"select rowid from search where search match '\"{text(1)}\"' limit 10;\n"
        return f"update mail set flags = flags + 1 where id = {skewed(mails, number // 100)};\n"

    yield "create table mail(id integer primary key, owner, flags, subject, body); create index by_owner on mail(owner);\n"
    yield from insert("mail", mails, lambda id: f"({id},{random.randrange(owners)},0,'{text(6)}','{text(random.randint(20, 120))}')")
    yield "create virtual table search using fts5(subject, content=mail); insert into search(search) values('rebuild');\n"
    yield from serve(request, 100_000)


def mariadb():
    """A forum: reads of a post or a thread, votes and edits. A thread's posts lie together."""
    threads, length = 20_000, 16

    def request(number, kind):
        first = skewed(threads, number // 100) * length
        post = first + random.randrange(length)
        if kind < 50:
            return f"select * from posts where id = {post};\n"
        if kind < 80:
            return f"select author, left(body, 80) from posts where id between {first} and {first + length - 1};\n"
        if kind < 88:
            return f"select id from posts where author = {skewed(20_000)} limit 10;\n"
        if kind < 97:
            return f"update posts set votes = votes + 1 where id = {post};\n"
        return f"update posts set body = '{text(random.randint(10, 80))}' where id = {post};\n"

    yield "create database forum; use forum; create table posts(id int primary key, author int, votes int, body text, key(author));\n"
    yield from insert("posts", threads * length, lambda id: f"({id},{skewed(20_000)},0,'{text(random.randint(10, 80))}')")
    yield from serve(request, 30_000)


def postgres():
    """Orders, of which the newest are the hottest: reads, joins with the customer, and changes of status."""
    orders, customers = 300_000, 50_000

    def request(number, kind):
        order = orders - int(orders ** random.random() ** 0.5)
        if kind < 45:
            return f"select * from orders join customers on customers.id = customer where orders.id = {order};\n"
        if kind < 80:
            return f"select id, total from orders where customer = {skewed(customers, number // 100)} limit 4;\n"
        return f"update orders set status = status + 1 where id = {order};\n"

    yield "create table customers(id int primary key, address text);\n"
    yield "create table orders(id int primary key, customer int, status int, total numeric, items text) with (fillfactor = 90);\n"
    yield from insert("customers", customers, lambda id: f"({id},'{text(15)}')")
    yield from insert("orders", orders, lambda id: f"({id},{random.randrange(customers)},0,{random.randrange(99999) / 100},'{text(random.randint(5, 40))}')")
    yield "create index on orders(customer);\nvacuum analyze;\n"
    yield from serve(request, 40_000)
