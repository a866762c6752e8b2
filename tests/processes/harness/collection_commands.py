"""Seeded random commands on lists, sets, sorted sets and streams, whose replies Redis decides."""

import random

WORDS = ["a", "b", "c", "d", "e", "ab", "", "1", "-7", b"\x00\xff\r\n", "m" * 70, *"fghijkl"]
INDEXES = [0, 0, 1, 2, 3, 5, 9, 100, -1, -1, -2, -3, -6, -100]
BAD_NUMBERS = ["x", "", "1.5", 2**63]
SCORES = [0, 1, 1, 2, 3, -1, 2.5, 0.25, "1e3", 2**40, "inf", "-inf"]
SIDES = ["LEFT", "right"]
GROUPS = ["g", "g", "g", "other"]
CONSUMERS = ["ann", "bob", ""]


class CollectionCommands:
    def __init__(self, seed, tag):
        self.random = random.Random(seed)
        self.pick = self.random.choice
        self._keys = {kind: [f"{{{tag}}}{kind}{n}" for n in range(2 if kind == "x" else 3)]
                      for kind in "lszx"}
        self.keys = [key for keys in self._keys.values() for key in keys]
        # Its scores are all 0, since Redis leaves other ranges by member open.
        self._lex = f"{{{tag}}}lex"
        self._ms = 1

    def rarely(self, usual, rare, chance=0.03):
        return self.pick(rare if self.random.random() < chance else usual)

    def key(self, kind):
        return self.rarely(self._keys[kind], self.keys, 0.02)

    def some(self, make, most=3):
        return [word for _ in range(self.random.randint(1, most)) for word in make()]

    def maybe(self, *words, chance=0.4):
        return list(words) if self.random.random() < chance else []

    def words(self, most=4):
        return self.some(lambda: [self.pick(WORDS)], most)

    def index(self):
        return self.rarely(INDEXES, [*BAD_NUMBERS, 2**63 - 1, -2**63 + 1])

    def count(self):
        return self.rarely([1, 1, 2, 3, 6], [0, -1, *BAD_NUMBERS], 0.1)

    def counted(self, kinds):
        keys = self.some(lambda: [self.key(self.pick(kinds))])
        return [self.rarely([len(keys)], [0, 9, "x"]), *keys]

    def on_list(self):
        pick, key, word = self.pick, self.key("l"), self.pick(WORDS)
        return pick([
            *[[pick(["LPUSH", "RPUSH"]), key, *self.words(7)]] * 3,
            [pick(["LPUSHX", "RPUSHX"]), key, *self.words()],
            [pick(["LPOP", "RPOP"]), key, *self.maybe(self.count())],
            ["LMPOP", *self.counted("l"), pick(SIDES), *self.maybe("COUNT", self.count())],
            ["LMOVE", key, self.key("l"), pick(SIDES), self.rarely(SIDES, ["up"])],
            ["RPOPLPUSH", key, self.key("l")],
            pick([["LLEN", key], ["LRANGE", key, 0, -1]]),
            ["LRANGE", key, self.index(), self.index()],
            ["LINDEX", key, self.index()],
            ["LSET", key, self.index(), word],
            ["LTRIM", key, *self.rarely([[1, -1], [0, -2], [2, 30]],
                                        [[self.index(), self.index()]], 0.1)],
            *[["LREM", key, self.index(), word]] * 2,
            *[["LINSERT", key, self.rarely(["BEFORE", "after"], ["x"]), pick(WORDS), word]] * 2,
            ["LPOS", key, word, *self.maybe("RANK", self.index()),
             *self.maybe("COUNT", self.count()), *self.maybe("MAXLEN", self.index())],
        ])

    def on_set(self):
        pick, key = self.pick, self.key("s")
        keys = self.some(lambda: [self.key("s")])
        return pick([
            *[["SADD", key, *self.words(6)]] * 3,
            [pick(["SREM", "SREM", "SMISMEMBER"]), key, *self.words()],
            ["SISMEMBER", key, pick(WORDS)],
            ["SMOVE", key, self.key("s"), pick(WORDS)],
            [pick(["SCARD", "SMEMBERS"]), key],
            [self.rarely(["SRANDMEMBER"], ["SPOP"], 0.2), key, pick([0, 1000, "x"])],
            [pick(["SINTER", "SUNION", "SDIFF"]), *keys],
            [pick(["SINTERSTORE", "SUNIONSTORE", "SDIFFSTORE"]), key, *keys],
            ["SINTERCARD", *self.counted("s"), *self.maybe("LIMIT", self.count())],
            ["SSCAN", key, 0, *self.maybe("MATCH", "[a-c]*"), "COUNT", 1000],
        ])

    def score(self):
        return self.rarely(SCORES, ["nan", "x", "", " 1", "1e400"], 0.01)

    def score_limits(self, descending):
        ends = sorted([self.pick(SCORES), self.pick(SCORES)], key=float, reverse=descending)
        return [self.rarely([end, f"({end}"], ["x", "nan", "(", 2]) for end in ends]

    def member_limits(self):
        return [self.rarely(["-", "+", *(f"{side}{word}" for side in "[(" for word in "acek")],
                            ["a", "", "-a", "["]) for _ in range(2)]

    def on_range(self):
        pick, key, lex = self.pick, self.key("z"), self._lex
        rev = self.maybe("REV")
        scores = self.maybe("WITHSCORES")
        limit = self.maybe("LIMIT", self.rarely([0, 1, 2], [-1, "x"]), self.count())
        ranks = [self.index(), self.index()]
        by_score = self.score_limits(bool(rev))
        by_member = self.member_limits()
        chosen = pick([[key, *ranks, *rev], [key, *by_score, "BYSCORE", *rev, *limit],
                       [lex, *by_member, *rev, "BYLEX", *limit], [key, *ranks, *limit]])
        return pick([
            *[["ZRANGE", *chosen, *scores]] * 2,
            ["ZRANGESTORE", self._keys["z"][-1], *chosen],
            ["ZREVRANGE", key, *ranks, *scores],
            ["ZREVRANGEBYSCORE" if rev else "ZRANGEBYSCORE", key, *by_score, *scores, *limit],
            ["ZREVRANGEBYLEX" if rev else "ZRANGEBYLEX", lex, *by_member, *limit],
            pick([["ZCOUNT", key, *by_score], ["ZLEXCOUNT", lex, *by_member]]),
            pick([["ZREMRANGEBYRANK", key, *ranks], ["ZREMRANGEBYSCORE", key, *by_score],
                  ["ZREMRANGEBYLEX", lex, *by_member]]),
            ["ZADD", lex, *self.some(lambda: [0, pick(WORDS)])],
        ])

    def on_sorted_set(self):
        pick, key, word = self.pick, self.key("z"), self.pick(WORDS)
        flags = self.random.sample(["NX", "XX", "GT", "lt", "CH", "INCR"], pick([1, 1, 2]))
        operands = self.counted("zzzs")
        joining = [*self.maybe("WEIGHTS", *(pick([1, 2, -1, 0.5]) for _ in operands[1:])),
                   "AGGREGATE", pick(["MIN", "max"] + ["SUM"] * 3 * (len(operands) < 4))]
        return pick([
            *[["ZADD", key, *self.some(lambda: [self.score(), pick(WORDS)], 7)]] * 4,
            *[["ZADD", key, *flags, *self.some(lambda: [self.score(), pick(WORDS)], 2)]] * 2,
            ["ZINCRBY", key, self.rarely(SCORES, [0.1, 1e-7], 0.2), word],
            [pick(["ZREM", "ZMSCORE"]), key, *self.words()],
            *[[pick(["ZSCORE", "ZRANK", "ZREVRANK"]), key, word]] * 2,
            pick([["ZCARD", key], ["ZRANDMEMBER", key, pick([0, 1000, "x"])],
                  ["ZSCAN", key, 0, *self.maybe("MATCH", "?"), "COUNT", 1000]]),
            [pick(["ZPOPMIN", "ZPOPMAX"]), key, *self.maybe(self.count())],
            ["ZMPOP", *self.counted("z"), pick(["MIN", "max"]), *self.maybe("COUNT", self.count())],
            [*pick([["ZUNION", *operands, *joining], ["ZINTER", *operands, *joining],
                    ["ZDIFF", *operands]]), *self.maybe("WITHSCORES", chance=0.7)],
            pick([["ZUNIONSTORE", key, *operands, *joining], ["ZDIFFSTORE", key, *operands],
                  ["ZINTERSTORE", key, *operands, *joining],
                  ["ZINTERCARD", *operands, *self.maybe("LIMIT", self.count())]]),
        ])

    def message_id(self):
        ms = max(0, self._ms - self.random.randrange(12))
        return self.rarely([ms, f"{ms}-0", f"{ms}-0", f"{ms}-1"], ["x", "1-", "-", 0])

    def id_range(self):
        return [self.pick([end, end, self.message_id(), f"({self.message_id()}"]) for end in "-+"]

    def on_stream(self):
        pick, key = self.pick, self.key("x")
        self._ms += self.random.random() < 0.3
        new_id = self.rarely([f"{self._ms}-*"], [self.message_id()], 0.2)
        trim = pick([["MAXLEN", *self.maybe("="), self.rarely([5, 9, 20], [0, -1, "x"])],
                     ["MINID", max(0, self._ms - pick([3, 8, 20]))]])
        ends, count = self.id_range(), self.maybe("COUNT", self.count())
        return pick([
            *[["XADD", key, *self.maybe("NOMKSTREAM", chance=0.1), *self.maybe(*trim, chance=0.2),
               new_id, *self.some(lambda: [pick(WORDS), pick(WORDS)])]] * 5,
            pick([["XLEN", key], ["XTRIM", key, *trim, *self.maybe("LIMIT", 1, chance=0.05)]]),
            ["XDEL", key, *self.some(lambda: [self.message_id()], 2)],
            pick([["XRANGE", key, *ends, *count], ["XREVRANGE", key, *ends[::-1], *count]]),
            ["XREAD", *count, "STREAMS", *pick([
                [key, self.message_id()],
                [key, self.key("x"), pick(["$", 0]), self.message_id()]])],
            self.rarely([["XINFO", "STREAM", key, *self.maybe("FULL", *count)]],
                        [["XSETID", key, pick([self._ms, "x"]), *self.maybe("ENTRIESADDED", 500)]],
                        0.1),
        ])

    def on_group(self):
        pick, key = self.pick, self.key("x")
        group, consumer = self.pick(GROUPS), self.pick(CONSUMERS)
        place = [pick([0, "$", self.message_id()]), *self.maybe("ENTRIESREAD", 3, chance=0.1)]
        ids = self.some(lambda: [self.message_id()])
        count = self.maybe("COUNT", self.count())
        return pick([
            ["XGROUP", "CREATE", key, group, *place, *self.maybe("MKSTREAM")],
            ["XGROUP", *pick([["SETID", key, group, *place], ["DESTROY", key, "other"],
                              ["CREATECONSUMER", key, group, consumer],
                              ["DELCONSUMER", key, group, consumer]])],
            *[["XREADGROUP", "GROUP", group, consumer, *count, *self.maybe("NOACK", chance=0.1),
               "STREAMS", *pick([[key, ">"], [key, ">"], [key, 0], [key, self.message_id()],
                                 [key, self.key("x"), ">", ">"]])]] * 3,
            ["XACK", key, group, *ids],
            ["XPENDING", key, group,
             *self.maybe(*self.maybe("IDLE", pick([0, 10**7])), *self.id_range(), self.count(),
                         *self.maybe(consumer), chance=0.6)],
            ["XCLAIM", key, group, consumer, pick([0, 0, 10**7]), *ids, *self.maybe("FORCE"),
             *self.maybe("JUSTID"), *self.maybe("RETRYCOUNT", 5), *self.maybe("IDLE", 10**8),
             *self.maybe("LASTID", self.message_id(), chance=0.1)],
            ["XAUTOCLAIM", key, group, consumer, pick([0, 10**7]), self.id_range()[0], *count,
             *self.maybe("JUSTID")],
            pick([["XINFO", "GROUPS", key], ["XINFO", "CONSUMERS", key, group]]),
        ])

    def on_any(self):
        kind = self.pick("lszx")
        key = self.key(kind)
        return self.pick([["TYPE", key], ["EXISTS", key], ["EXPIREAT", key, 4 * 10**9],
                          ["PERSIST", key], ["RENAME", key, self.key(kind)], ["DEL", key],
                          ["GET", key], ["HGET", key, "f"]])

    def well_formed(self):
        return self.rarely([self.on_list, self.on_set, self.on_sorted_set, self.on_range,
                            self.on_stream, self.on_group], [self.on_any], 0.05)()

    def command(self):
        command = self.well_formed()
        in_script = ["EVAL", f"redis.setresp({self.pick('23')}) return redis.pcall(unpack(ARGV))",
                     1, self.keys[0], *command]
        # Without its count, a draw would be random.
        short = command[:1 if command[0] in ("SPOP", "SRANDMEMBER", "ZRANDMEMBER") else -1]
        return self.rarely([command], [short, [*command, self.keys[0]], in_script], 0.06)

    def blocking(self):
        """One that would wait, but for the transaction that it is in."""
        pick, timeout = self.pick, self.rarely([0, 1.5], [-1, "x"], 0.1)
        return pick([
            [pick(["BLPOP", "BRPOP"]), self.key("l"), self.key("l"), timeout],
            ["BLMOVE", self.key("l"), self.key("l"), pick(SIDES), pick(SIDES), timeout],
            ["BRPOPLPUSH", self.key("l"), self.key("l"), timeout],
            ["BLMPOP", timeout, 1, self.key("l"), pick(SIDES), "COUNT", 50],
            [pick(["BZPOPMIN", "BZPOPMAX"]), self.key("z"), self.key("z"), timeout],
            ["BZMPOP", timeout, 1, self.key("z"), "MAX", "COUNT", 50],
            ["XREAD", "BLOCK", timeout, "STREAMS", self.key("x"), "$"],
        ])

    def pipeline(self, size):
        transaction = [["MULTI"], self.well_formed(), self.blocking(), self.well_formed(), ["EXEC"]]
        return [self.command() for _ in range(size)] + transaction

    def reads_of_everything(self):
        return [command for key in [*self.keys, self._lex] for command in (
            ["LRANGE", key, 0, -1], ["SMEMBERS", key], ["ZRANGE", key, 0, -1, "WITHSCORES"],
            ["XINFO", "STREAM", key, "FULL", "COUNT", 0])]
