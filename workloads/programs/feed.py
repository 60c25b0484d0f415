"""A social feed in CPython: 90% of requests merge the latest posts of those whom a user follows, and 10% post."""
import itertools
import json
import random

USERS, SETTLE = 40_000, 30_000
WORDS = open("/usr/share/dict/words").read().split()
random.seed(1)


def skewed(count, shift=0):
    return (shift - int(count ** random.random())) * 7919 % count


def post(time):
    return {"time": time, "text": " ".join(WORDS[skewed(len(WORDS))] for _ in range(random.randint(4, 24))), "likes": []}


class User:
    def __init__(self, number):
        self.name = f"user-{number}"
        self.follows = [skewed(USERS) for _ in range(random.randint(2, 8))]
        self.posts = [post(-age) for age in range(random.randint(1, 10))]


users = [User(number) for number in range(USERS)]
for request in itertools.count():
    if request == SETTLE:
        open("settled", "w").close()
    user = users[skewed(USERS, request // 50)]
    if random.random() < 0.1:
        user.posts = [post(request)] + user.posts[:9]
    else:
        posts = [one for other in user.follows for one in users[other].posts[:2]]
        json.dumps(sorted(posts, key=lambda one: -one["time"])[:5])
