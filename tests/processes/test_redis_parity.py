"""Sends the same seeded random commands to Harbor and to redis-server, and compares the replies."""

import hashlib
import random

import pytest

from harness.parity import Comparison, Server, redis_cluster

# Expiry times that no test outlives, or that have passed, so that no reply depends on the moment.
FAR = {"EX": [10**6, 10**7], "PX": [10**9, 10**10],
       "EXAT": [1, 4 * 10**9, 5 * 10**9], "PXAT": [1, 4 * 10**12 + 1, 5 * 10**12 + 499]}
BAD_TIMES = [0, -5, "soon", "1.5", 2**63 - 1, 2**63]
NUMBERS = [0, 1, -1, 2, 7, -3, 100, -100, 2**63 - 1, -2**63, 2**63, "01", "+1", " 1", "-0", "", "x"]
VALUES = NUMBERS + ["hello world", b"\x00\xff\r\n", "v" * 60]
FLOATS = [0.1, -0.1, "1e3", "2.5e-3", "-0.0", "0x10", "1e4932", "1e5000", "inf", "nan", "1 ", 3]
FIELDS = ["f", "g", "field", "", b"\x00", "f*"]
PATTERNS = ["*", "f*", "?", "[e-g]", "[^f]*", "f\\*", "*d", "[", "nothing"]
UNORDERED = {"HKEYS", "HVALS"}


def sorted_pairs(reply):
    kind, items = reply
    return kind, sorted(zip(items[::2], items[1::2]))


def comparable(command, reply):
    """Removes what Redis leaves open: the order of fields, and the time that has passed."""
    name = str(command[0]).upper()
    kind, body = reply
    if name in ("TTL", "PTTL") and kind == ":" and int(body) > 0:
        return kind, f"{float(body):.1e}"
    if name in ("EXPIRETIME", "PEXPIRETIME") and kind == ":" and body[:1] in b"123":
        return kind, len(body)
    if not isinstance(body, list):
        return reply
    if name == "HSCAN":
        return body[0], sorted_pairs(body[1])
    if name == "HGETALL":
        return sorted_pairs(reply)
    return (kind, sorted(body)) if name in UNORDERED else reply


class Generator:
    def __init__(self, seed, tag):
        self.random = random.Random(seed)
        self.pick = self.random.choice
        self.keys = [f"{{{tag}}}{name}" for name in "abcde"]

    def some(self, make, most=3):
        return [word for _ in range(self.random.randint(1, most)) for word in make()]

    def time(self, unit):
        return self.pick(BAD_TIMES if self.random.random() < 0.15 else FAR[unit])

    def set_option(self):
        word = self.pick(["NX", "XX", "GET", "get", "KEEPTTL", *FAR])
        return [word, self.time(word)] if word in FAR else [word]

    def expire(self, key):
        name, unit = self.pick([("EXPIRE", "EX"), ("PEXPIRE", "PX"), ("EXPIREAT", "EXAT"),
                                ("PEXPIREAT", "PXAT")])
        # Whether one relative time is later than another depends on when each was given.
        flags = ["NX", "XX", "zz"] + (["GT", "LT"] if unit.endswith("AT") else [])
        when = self.time(unit)
        return [name, key, 0 if when == 2**63 - 1 and unit == "PXAT" else when,
                *self.random.sample(flags, self.pick([0, 0, 1, 1, 2]))]

    def well_formed(self):
        pick = self.pick
        key, value, field, number = pick(self.keys), pick(VALUES), pick(FIELDS), pick(NUMBERS)
        keys = self.some(lambda: [pick(self.keys)])
        return pick([
            ["SET", key, value],
            ["SET", key, value, *self.some(self.set_option)],
            ["SETEX", key, self.time("EX"), value],
            ["PSETEX", key, self.time("PX"), value],
            [pick(["SETNX", "GETSET", "APPEND"]), key, value],
            [pick(["GET", "get", "GETDEL", "STRLEN", "INCR", "DECR"]), key],
            [pick(["INCRBY", "DECRBY"]), key, number],
            ["GETRANGE", key, number, pick(NUMBERS)],
            ["GETEX", key, *pick([[], ["PERSIST"], ["PERSIST", "EX", 5], self.set_option()])],
            ["SETRANGE", key, pick([0, 1, 5, 70, -1, "x"]), value],
            ["INCRBYFLOAT", key, pick(FLOATS + NUMBERS)],
            # Redis 7.0 leaves an empty hash behind when it refuses "inf".
            ["HINCRBYFLOAT", key, field, pick([x for x in FLOATS + NUMBERS if x != "inf"])],
            [pick(["RENAME", "RENAMENX"]), key, pick(self.keys)],
            [pick(["MSET", "MSETNX"]), *self.some(lambda: [pick(self.keys), pick(VALUES)])],
            [pick(["MGET", "EXISTS"]), *keys],
            [pick(["DEL", "UNLINK"]), *keys],
            [pick(["DEL", "UNLINK"]), *keys],
            [pick(["HSET", "HMSET"]), key, *self.some(lambda: [pick(FIELDS), pick(VALUES)])],
            ["HSET", key, field, value],
            ["HSETNX", key, field, value],
            ["HINCRBY", key, field, number],
            [pick(["HGET", "HEXISTS", "HSTRLEN"]), key, field],
            [pick(["HMGET", "HDEL"]), key, *self.some(lambda: [pick(FIELDS)])],
            [pick(["HGETALL", "HLEN", "HKEYS", "HVALS"]), key],
            ["HSCAN", key, pick([0, 0, 0, "x"]),
             *pick([[], ["MATCH", pick(PATTERNS)], ["COUNT", number], ["TYPE", "hash"]])],
            self.expire(key),
            [pick(["EVAL", "EVAL_RO"]), "return {redis.pcall(unpack(ARGV))}", 1, key,
             *pick([["GET", key], ["INCRBY", key, number], ["HMGET", key, field, "g"],
                    ["SET", key, value, "NX"], ["HSET", key, field, value], ["TYPE", key]])],
            [pick(["TYPE", "PERSIST", "TTL", "PTTL", "EXPIRETIME", "PEXPIRETIME"]), key],
            pick([["PING"], ["PING", value], ["ECHO", value], ["SELECT", number], ["UNWATCH"],
                  ["CLUSTER", "KEYSLOT", value], ["MGET", key, "elsewhere"]]),
        ])

    def command(self):
        command = self.well_formed()
        roll = self.random.random()
        if roll < 0.015 and len(command) > 1:
            return command[:-1]
        if roll < 0.03:
            return [*command, self.pick(self.keys)]
        return ["NOPE", *self.keys[:2]] if roll < 0.035 else command

    def pipeline(self, most):
        return self.some(lambda: [self.command()], most)

    def transaction(self):
        rare = self.pick([[]] * 12 + [[["MULTI"]], [["WATCH", self.keys[0]]]])
        return [["MULTI"], *self.pipeline(5), *rare, [self.pick(["EXEC"] * 9 + ["DISCARD"])]]


@pytest.fixture(scope="module")
def harbor_address(start_module_pair):
    pair = start_module_pair(dr=14, logs=1, link_rtt_ms=2)
    return pair.process(pair.status("primary")["logs"][0]["owner"])["client"]


@pytest.fixture(scope="module")
def redis_address(tmp_path_factory):
    with redis_cluster(tmp_path_factory.mktemp("redis")) as address:
        yield address


@pytest.mark.parametrize("protocol", [2, 3])
@pytest.mark.parametrize("seed", [1, 2, 3])
def test_random_commands_get_the_same_replies(harbor_address, redis_address, seed, protocol):
    both = Comparison(harbor_address, redis_address, protocol, comparable)
    make = Generator(seed * 10 + protocol, tag=f"{seed}-{protocol}")
    for _ in range(100):
        both.check([make.command()])
        both.check(make.pipeline(100) + make.transaction() + make.pipeline(10))
        both.check([["WATCH", *make.random.sample(make.keys, 2)]])
        both.check([make.pick([["SET", make.pick(make.keys), "x"], ["DEL", make.pick(make.keys)],
                               ["HSET", make.pick(make.keys), "f", "x"], ["PING"]])], connection=1)
        both.check(make.transaction())


@pytest.mark.parametrize("protocol", [2, 3])
def test_connection_commands_get_the_same_replies(harbor_address, redis_address, protocol):
    both = Comparison(harbor_address, redis_address, protocol, comparable)
    both.check([line.split(",") for line in (
        "EXEC", "DISCARD", "MULTI", "EXEC", "MULTI", "EXEC,now", "EXEC", "HELLO,4", "HELLO,x",
        "HELLO,2,NOPE", "AUTH,secret", "AUTH,default,any", "AUTH,ann,secret", "AUTH,a,b,c",
        "CLIENT", "CLIENT,nope", "CLIENT,GETNAME", "CLIENT,SETNAME,a b", "CLIENT,SETNAME,ann",
        "CLIENT,GETNAME", "CLUSTER,KEYSLOT", "READONLY", "READWRITE", "ASKING", "CONFIG,GET,nope",
        "CONFIG,GET,cluster-enabled", "COMMAND,INFO,nope", "COMMAND,GETKEYS,mset,a,1,b,2",
        "COMMAND,GETKEYS,nope,a", "COMMAND,GETKEYS,ping,a", "COMMAND,GETKEYS,get,a,b", "SCAN,x",
        "SCAN,0,COUNT,0", "SCAN,0,MATCH", "WAIT,0,x", "WAIT,0,-1", "WAIT,x,0", "MULTI", "WAIT,1,0",
        "EXEC", "MULTI", "SET,a,1", "SET,b,1", "EXEC", "MULTI", "RESET", "GET,missing", "QUIT")])


SCRIPTS = """
return
return {1, 2.9, -2.9, 'a', true, false, {{}, {ok = 'fine'}, {err = 'BAD thing'}}, nil, 'cut'}
return {KEYS, ARGV, #ARGV, _VERSION, _G.KEYS[1]}
return {{double = 1.5}, {map = {a = 1}}, {set = {a = true}}, 2^63, type}
redis.setresp(3) return {true, false, redis.call('GET', KEYS[1]) == nil}
redis.setresp(3) redis.call('HSET', '{s}h', 'f', 1) return redis.call('HGETALL', '{s}h')
redis.call('SET', '{s}n', 2^53 - 1) return redis.call('INCRBYFLOAT', '{s}n', 0.25)
return {redis.call('PING'), #redis.call('TIME'), redis.sha1hex(''), redis.replicate_commands()}
redis.log(redis.LOG_DEBUG, 'hello') return redis.status_reply('FINE')
return redis.error_reply('DECLINED no funds')
return redis.error_reply('declined')
return {err = 'declined'}
error('no')
error({err = 'CODE no'})
return redis.call('INCR', '{s}h')
return {pcall(redis.call, 'INCR', '{s}h')}
return {xpcall(function() return 1, 2 end, error)}
return {xpcall(function() error('a') end, function(e) return e .. '!' end)}
return redis.pcall('NOPE')
return redis.pcall('GET')
return redis.pcall('GET', {})
return redis.pcall()
return redis.pcall('MULTI')
leak = 1
redis.call = nil
return missing
return (
return cjson.encode(cjson.decode('[1, 2.5, null, {"a": "\\\\u00e9/"}, 1e100]'))
return cjson.decode('null') == cjson.null
return cmsgpack.pack(1, -200, 2^40, 1.5, 0.1, 1 / 0, 'a', true, nil, {}, {1, {2}}, {[2] = 'b'})
return cjson.encode({cmsgpack.unpack(cmsgpack.pack({a = {1, -2, 'x'}}, 0.25, ('y'):rep(40)))})
local t = {} t[1] = t return cmsgpack.pack(t, type)
local s = cmsgpack.pack(5, 6, 7) return {{cmsgpack.unpack_one(s, 2)}, {cmsgpack.unpack_limit(s, 2)}}
return {select(2, pcall(cmsgpack.unpack, '\\146\\1')), pcall(cmsgpack.unpack, '\\193')}
return {bit.band(12, 10), bit.bor(1, 2, 4), bit.bnot(0), bit.lshift(1, 31), bit.tohex(255, -4)}
return struct.pack('>bHi3<l!4xi c2c0s fd', -1, 258, -2, 2^40, 7, 'abc', 'de', 'f', 1.5, -0.1)
return {struct.unpack('>bHi3 Bc0 sx<d', struct.pack('>bHi3Bc0sx<d', -1, 258, -2, 1, 'a', 'b', 3))}
return {struct.size('!bdh'), (pcall(struct.size, 's')), (pcall(struct.unpack, 'i', 'ab'))}
return {string.format('%5.2f %s', 1 / 3, ('a b'):gsub('%s', '_')), math.random(3, 3)}
local t = {3, 1, 2} table.sort(t) table.insert(t, 1, table.remove(t)) return table.concat(t)
#!lua flags=no-writes,allow-stale\treturn redis.pcall('SET', KEYS[1], 1)
#!lua flags=nope\treturn 1
#!perl\treturn 1
""".strip().split("\n")


@pytest.mark.parametrize("protocol", [2, 3])
def test_scripts_get_the_same_replies(harbor_address, redis_address, protocol):
    both = Comparison(harbor_address, redis_address, protocol, comparable)
    for script in (line.replace("\t", "\n") for line in SCRIPTS):
        sha = hashlib.sha1(script.encode()).hexdigest()
        words = [1, "{s}", "x", ""]
        both.check([["SCRIPT", "FLUSH"], ["EVALSHA", sha, *words]])
        both.check([["EVAL", script, *words]])
        both.check([["EVALSHA", sha.upper(), *words], ["EVALSHA_RO", sha, *words],
                    ["SCRIPT", "FLUSH", "ASYNC"], ["SCRIPT", "LOAD", script],
                    ["SCRIPT", "EXISTS", sha, "0"]])
    both.check([line.split(",") for line in (
        "EVAL,return 1,0", "EVAL,return 1,2,a", "EVAL,return 1,-1", "EVAL,return 1,x", "EVAL,a",
        "EVAL,return 1,2,a,b", "COMMAND,GETKEYS,eval,return 1,2,a,b,c", "SCRIPT,FLUSH,now",
        "MULTI", "SCRIPT,LOAD,return 2", "EVAL,return 1,0", "EXEC")])


@pytest.mark.parametrize("request_bytes", [
    b"ECHO \"a\\x41\\n\\q\"\r\n", b"\r\n  ECHO   'it\\'s'\n", b"ECHO \"open\r\n",
    b"ECHO \"a\"b\r\n",
    b"*0\r\n*-1\r\nPING\r\n", b"*x\r\n", b"*1\r\n+PING\r\n", b"*1\r\n$-1\r\n", b"*1\r\n$x\r\n",
])
def test_inline_and_malformed_requests_get_the_same_replies(
        harbor_address, redis_address, request_bytes):
    servers = [Server(harbor_address), Server(redis_address)]
    for server in servers:
        server.socket.sendall(request_bytes)
    assert servers[0].read() == servers[1].read()
